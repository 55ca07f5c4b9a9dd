//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// wantFreshKeys restores one backup some times. Before each restore, the app adds a line that is lost.
func wantFreshKeys(t *testing.T, a app, restores int) {
	w := start(t, a, devcluster.Options{})
	restore, given := w.snapshotDisks(), map[string]bool{}
	for done := range restores + 1 {
		if done > 0 {
			restore()
			w.resume()
		}
		w.exec("INSERT INTO line DEFAULT VALUES")
		key := w.value("SELECT id FROM line")
		if given[key] {
			t.Fatalf("after restore %d, the lost key %s is given again", done, key)
		}
		given[key] = true
		u := w.connect(1, client.Options{})
		u.agree(u.open(`{"from": "line"}`, nil), "TABLE line")
		u.Close()
	}
}

func TestAComputedKeyIsNotGivenAgainAfterARestore(t *testing.T) {
	const ddl = "CREATE SEQUENCE s; CREATE TABLE line (id text PRIMARY KEY DEFAULT 'INV-' || nextval('s'))"
	wantFreshKeys(t, openTables(ddl, "line"), 1)
}

func TestASecondRestoreOfOneBackupGivesNoLostIDAgain(t *testing.T) { wantFreshKeys(t, serialLines, 2) }
