package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestLargeCommitsLeaveNoFilesOpen(t *testing.T) {
	t.Parallel()
	const commits = 150
	w := start(t, openTables(`CREATE TABLE doc (id int PRIMARY KEY, body text); INSERT INTO doc VALUES (1, '');
		ALTER TABLE doc ALTER body SET STORAGE EXTERNAL`, "doc"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	docs := u.complete(`{"from": "doc"}`, nil)
	open := func() int {
		files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", w.Nodes[0].PID()))
		w.must(err)
		return len(files)
	}
	before := open()
	for i := range commits {
		w.exec(fmt.Sprintf("UPDATE doc SET body = repeat('x', 300000) || %d", i))
	}
	u.agree(docs, "SELECT * FROM doc")
	if after := open(); after > before+commits/3 {
		t.Errorf("%d commits took the node from %d open files to %d", commits, before, after)
	}
}
