package e2e

import (
	"slices"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAStartNeverUndoesAnApply(t *testing.T) {
	t.Parallel()
	withPin := func(a app) app { return a.but(bankColumns, `"columns": ["id", "team", "balance", "pin"]`) }
	for name, c := range map[string]struct {
		logServers     int
		wiped, applied bool
		file           app
	}{
		"a cluster's node goes on alone":           {logServers: 1, file: bank},
		"it does so with an empty folder":          {logServers: 1, wiped: true, file: bank},
		"it does so with a file that goes further": {logServers: 1, applied: true, file: withPin(tightBank)},
		"the old file has changed elsewhere":       {file: withPin(bank)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{LogServers: c.logServers})
			w.apply(tightBank)
			node := w.Nodes[0]
			w.must(node.Stop())
			if i := slices.Index(node.Args, "--log"); i >= 0 {
				node.Args = slices.Delete(node.Args, i, i+2)
			}
			if c.wiped {
				w.must(node.Wipe())
			}
			w.writeFile(c.file)
			w.restart(node)
			w.settled()
			u := w.connect(1, client.Options{})
			if rows := u.complete(teamNotes, u.team()).Result().Rows; len(rows) != 3 {
				t.Errorf("the user reads %d notes", len(rows))
			}
			const hasPin = "SELECT note->'wanted'->'columns' ? 'pin' FROM levada.synced WHERE name = 'account'"
			if applied := w.value(hasPin) == "true"; applied != c.applied {
				t.Errorf("the file was applied: %v", applied)
			}
		})
	}
}
