package e2e

import (
	"slices"
	"testing"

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
		})
	}
}
