//go:build knownbugs

package e2e

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// The last release installs its own functions of the ledger whenever it starts, and a node looks at them only as it starts.
func TestANodePutsBackTheFunctionsThatTheLastReleaseHasReplaced(t *testing.T) {
	w := start(t, bank, devcluster.Options{})
	w.exec("COMMENT ON FUNCTION levada.claim(text) IS 'the last release'")
	time.Sleep(20 * time.Second)
	if w.value("SELECT obj_description('levada.claim'::regproc, 'pg_proc')") == "the last release" {
		t.Error("the last release's functions are still installed")
	}
}
