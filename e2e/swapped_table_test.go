package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// filing has a synced table that clients do not write, so the seal lets it be replaced.
var filing = app{
	ddl: `CREATE TABLE folder (id serial PRIMARY KEY); INSERT INTO folder DEFAULT VALUES;
		CREATE TABLE sheet (id int PRIMARY KEY, folder int REFERENCES folder)`,
	config: `{"tables": {"folder": {"columns": ["id"]}, "sheet": {"columns": ["id", "folder"]}},
		"queries": {"folders": {"from": "folder"}}, "rules": {"folder": {"read": true}, "sheet": ` + anybody + `}}`,
}

// replaceFolders leaves a new table with only the first folder, in the order of pg_restore. It then adds a second folder.
func (w *world) replaceFolders() {
	w.exec("DROP TABLE folder CASCADE; CREATE TABLE folder (id serial); INSERT INTO folder DEFAULT VALUES; ALTER TABLE folder ADD PRIMARY KEY (id)")
	w.exec("ALTER TABLE sheet ADD FOREIGN KEY (folder) REFERENCES folder; INSERT INTO folder DEFAULT VALUES")
	w.until("the record has followed", func() bool {
		return w.value("SELECT count(*) FROM levada.reached WHERE relation = 'folder'::regclass AND highest >= 2") == "1"
	})
}

// fileInSecondFolder returns the outcome of a write that names folder 2, and is queued across some steps.
func (w *world) fileInSecondFolder(steps func()) error {
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	u.agree(u.complete(`{"from": "folder"}`, nil), "SELECT * FROM folder ORDER BY id")
	w.untilWitnessed("folder", 2)
	online.Store(false)
	w.must(w.Nodes[0].Stop())
	u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
	queued := u.write(client.Insert("sheet", client.Values{"id": 1, "folder": 2}))
	w.restart(w.Nodes[0])
	steps()
	online.Store(true)
	return queued.Wait(w.ctx())
}

func TestAResumeDoubtsNoRowThatCameAfterAMigrationHadSwappedItsTable(t *testing.T) {
	t.Parallel()
	w := start(t, filing, devcluster.Options{})
	w.untilWitnessed("folder", 1)
	w.replaceFolders()
	w.resume("--migrated")
	w.must(w.fileInSecondFolder(func() { w.resume() }))
}
