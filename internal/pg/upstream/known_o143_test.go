//go:build knownbugs

package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAMigrationAfterADumpsSettingsIsNoRestore(t *testing.T) {
	f := followWritten(t)
	f.goOn(pgtest.Connect(t, f.url), dumpHeader+"; drop table event_1")
	if ask[bool](f, writesWaitSQL) {
		t.Fatal("the migration was taken for a restore")
	}
}
