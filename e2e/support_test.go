package e2e

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestSupportLearnsWhoseWritesFailedButNotTheirValues(t *testing.T) {
	t.Parallel()
	w := start(t, declaringNotes(bank, teamNotes), devcluster.Options{Nodes: 2, LogServers: 1, Tailers: 1})
	u := w.connect(17, client.Options{Addrs: w.Addrs()[1:], Storage: client.File(w.TempDir() + "/state")})
	u.complete(teamNotes, u.team())
	for _, op := range []client.Op{
		client.Insert("note", note(1001, 2, "confidential")),
		client.Update("note", client.Values{"id": "confidential", "body": "x"}),
		client.Insert("confidential", nil),
	} {
		if u.write(op).Wait(w.ctx()) == nil {
			t.Fatal("a bad write was saved")
		}
	}
	w.pause()
	held := u.write(client.Update("note", client.Values{"id": 1, "body": "confidential"}))
	w.resume("--rows-only")
	_ = held.Wait(w.ctx())

	lines := []string{
		`user=17 write="insert note" code=forbidden`, `user=17 write="update note" code=bad_write`,
		`user=17 write="insert an unknown table" code=bad_write`, `user=17 write="update note" code=held`,
	}
	for _, line := range lines {
		w.until("the node has logged "+line, func() bool { return strings.Contains(w.Nodes[1].Output(), line) })
	}
	var status string
	w.until("the other node shows them", func() bool {
		status, _ = w.get(w.Nodes[0].Admin, "/status")
		return strings.Count(status, `"user":"17"`) == len(lines)
	})
	if all := status + w.Nodes[1].Output(); strings.Contains(all, "confidential") {
		t.Errorf("a value is in:\n%s", all)
	}
}

func TestExplainAndWatchTakeTheNamesOfDeclaredQueries(t *testing.T) {
	t.Parallel()
	w := start(t, declaringNotes(bank, teamNotes), devcluster.Options{})
	explain := func(args ...string) outcome { // which has no file, as on an operator's machine
		return w.levada(append([]string{"explain", "--config=", "--admin", w.Nodes[0].Admin}, args...)...)
	}
	explain("notes", "team=1").want(0, "Declared as notes(team).", "to send 100")
	explain(teamNotes, "team=1").want(0, "Declared as notes(team).")
	explain("notes").want(1, `give the param "team"`)
	explain("nots").want(1, `no query is declared as "nots"`, "one of: notes")
	w.levada("watch", "--addrs", w.Addrs()[0], "--once", "--json", "notes", "team=1").want(0, `"note 397"`)
	w.levada("watch", "--addrs", w.Addrs()[0], "nots").want(1, "a declared query: notes")
}
