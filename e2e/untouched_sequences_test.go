package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

var serialLines = openTables("CREATE SEQUENCE s; CREATE TABLE line (id int PRIMARY KEY DEFAULT nextval('s'), n int)", "line")

func TestALockedSequenceHoldsUpNoNodeAfterARestartOfPostgres(t *testing.T) {
	t.Parallel()
	w := start(t, serialLines, devcluster.Options{LogServers: 1, Nodes: 2})
	w.exec("INSERT INTO line DEFAULT VALUES")
	w.settled()
	for _, node := range w.Nodes {
		w.must(node.Stop())
	}
	w.lose("copy")
	w.must(w.Postgres.Restart(w.ctx()))
	w.db.Reset()
	w.must(w.Nodes[1].Start())
	w.must(w.Nodes[1].WaitReady(w.ctx()))
	job, err := w.db.Begin(w.ctx())
	w.must(err)
	defer func() { _ = job.Rollback(w.ctx()) }()
	_, err = job.Exec(w.ctx(), "ALTER SEQUENCE s CACHE 1")
	w.must(err)

	w.restart(w.Nodes[0]) // with a copy from the other
	w.must(w.Nodes[1].Stop())
	w.must(w.Nodes[0].Stop())
	w.restart(w.Nodes[0]) // with no tailer but its own
	u := w.connect(1, client.Options{})
	lines := u.complete(`{"from": "line"}`, nil)
	u.save(client.Update("line", client.Values{"id": 1, "n": 1}))
	u.agree(lines, "TABLE line")
}

func TestNoNodeMovesASequenceAfterARestore(t *testing.T) {
	t.Parallel()
	w := start(t, serialLines, devcluster.Options{})
	restore := w.snapshotDisks()
	const migrate = "ALTER TABLE line ALTER id SET DEFAULT 20270000 + nextval('s');"
	w.exec(migrate + "INSERT INTO line DEFAULT VALUES")
	u := w.connect(1, client.Options{})
	lines := u.complete(`{"from": "line"}`, nil)
	u.agree(lines, "TABLE line")
	restore()
	u.agree(lines, "TABLE line")
	w.exec(migrate + "INSERT INTO line DEFAULT VALUES")
	if next := w.value("SELECT max(id) FROM line"); next != "20270001" {
		t.Errorf("the next key is %s", next)
	}
}

// A tick would wait for such a file while the disk hangs. The copy and the log are written in the background.
func TestANewIDMakesANodeWriteNoFileOfItsOwn(t *testing.T) {
	t.Parallel()
	w := start(t, serialLines, devcluster.Options{})
	u := w.connect(1, client.Options{})
	lines := u.complete(`{"from": "line"}`, nil)
	files := func() (contents []string) {
		entries, err := os.ReadDir(w.Nodes[0].Data)
		w.must(err)
		for _, entry := range slices.DeleteFunc(entries, os.DirEntry.IsDir) {
			text, err := os.ReadFile(filepath.Join(w.Nodes[0].Data, entry.Name()))
			w.must(err)
			contents = append(contents, entry.Name()+": "+string(text))
		}
		return contents
	}
	before := files()
	w.exec("SELECT setval('s', 1000000); INSERT INTO line DEFAULT VALUES")
	u.agree(lines, "TABLE line")
	if after := files(); len(before) == 0 || !slices.Equal(before, after) {
		t.Errorf("its files were %q, and are %q", before, after)
	}
}
