package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

// wantFreshKeys restores one backup some times. Before each restore, the app adds a line that is lost.
func wantFreshKeys(t *testing.T, a app, restores int, flags ...string) {
	t.Parallel()
	w := start(t, a, devcluster.Options{})
	restore, given := w.snapshotDisks(), map[string]bool{}
	for done := range restores + 1 {
		if done > 0 {
			restore()
			w.resume(flags...)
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
	wantFreshKeys(t, openTables(ddl, "line"), 2, "--skip-ids=s=10")
}

func TestASecondRestoreOfOneBackupGivesNoLostIDAgain(t *testing.T) { wantFreshKeys(t, serialLines, 3) }

func TestWritesWaitIfALaterNodeKnowsOfASkipThatARestoreHasUndone(t *testing.T) {
	t.Parallel()
	bin := postgresWithPgDump(t)
	w := start(t, serialLines, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	run := w.mustRunPrograms(bin)
	run(dumpWith)
	w.resume()
	u := w.connect(1, client.Options{})
	w.must(u.insertLine().Wait(w.ctx()))
	u.untilVisible()
	lost := w.value("SELECT id FROM line")
	u.Close()
	w.must(w.Nodes[0].Stop())
	run(inPlace)
	w.levada("resume", "--whole", "--upstream", w.Upstream).want(0, "No node has said")
	w.restart(w.Nodes[0])
	u = w.connect(1, client.Options{})
	u.complete(`{"from": "line"}`, nil)
	write := u.insertLine()
	w.untilResumeIsAskedFor()
	w.resume()
	w.must(write.Wait(w.ctx()))
	if u.untilVisible(); w.value("SELECT id FROM line") == lost {
		t.Errorf("a client's insert has taken the lost id %s", lost)
	}
}
