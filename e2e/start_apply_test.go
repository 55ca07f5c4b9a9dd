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
		applies        []app
		file           app
	}{
		"a cluster's node goes on alone":             {logServers: 1, applies: []app{tightBank}, file: bank},
		"it does so with an empty folder":            {logServers: 1, wiped: true, applies: []app{tightBank}, file: bank},
		"it does so with a new file, after no apply": {logServers: 1, applied: true, file: withPin(tightBank)},
		"the old file has changed elsewhere":         {applies: []app{tightBank}, file: withPin(bank)},
		"the file was applied, and then replaced":    {applies: []app{withPin(bank), tightBank}, file: withPin(bank)},
		"the file was applied, and then taken back":  {applies: []app{withPin(bank), bank}, file: withPin(bank)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{LogServers: c.logServers})
			for _, a := range c.applies {
				w.apply(a)
			}
			const stored = "SELECT jsonb_object_agg(name, note->'wanted') FROM levada.synced"
			before := w.value(stored)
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
			if applied := w.value(stored) != before; applied != c.applied {
				t.Errorf("the file was applied: %v", applied)
			}
			inForce := c.file
			if !c.applied {
				inForce = c.applies[len(c.applies)-1]
			}
			w.settled()
			u := w.connect(1, client.Options{})
			if rows := u.complete(teamNotes, u.team()).Result().Rows; (len(rows) == 3) != (inForce != bank) {
				t.Errorf("the user reads %d notes", len(rows))
			}
			const hasPin = "SELECT note->'wanted'->'columns' ? 'pin' FROM levada.synced WHERE name = 'account'"
			if synced := w.value(hasPin) == "true"; synced != c.applied {
				t.Errorf("the pin is synced: %v", synced)
			}
		})
	}
}
