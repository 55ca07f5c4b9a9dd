//go:build knownbugs

package tail_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// Postgres crashes between the earlier release's stop and the upgrade, and loses nothing.
func TestAnUpgradeAfterACrashVouchesForWhatTheEarlierReleaseDelivered(t *testing.T) {
	f, server := harness.FollowServer(t, localpg.Options{})
	f.Exec("delete from t")
	f.CatchUp()
	run, _ := asVersion31(f)
	seen := basis{formerLine(run, run), f.Version}
	server.Kill()
	f.Must(server.Restart(f.Ctx))
	f.Install()
	if f.Retail(tail.Options{}); !has(f, seen) {
		t.Error("a commit that the crash has kept counts as lost")
	}
}
