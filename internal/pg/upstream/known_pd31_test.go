//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestACrashAroundAPolledMigrationKeepsTheEpoch(t *testing.T) {
	server := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, server.URL("postgres"), "create database app")
	f := followUntriggered(t, server.URL("app"))
	f.tail.Close()
	f.exec(nextStep)
	server.Kill()
	f.must(server.Restart(f.ctx))
	f.wantSameEpoch()
}
