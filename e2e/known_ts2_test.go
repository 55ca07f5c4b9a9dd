//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

func TestGoingBackToTheOriginalsURLDoesNotBringBackItsRules(t *testing.T) {
	bin := postgresWithPgDump(t)
	w := start(t, bank, devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	w.restoreBeside(w.mustRunPrograms(bin))
	u := w.connect(1, client.Options{})
	notes := u.complete(teamNotes, u.team())
	w.apply(tightBank)
	u.agree(notes, tightNotes)
	w.must(w.Nodes[0].Stop())
	w.writeFile(bank)
	w.Nodes[0].Args = append(w.Nodes[0].Args, "--upstream", w.Postgres.URL("other"))
	w.restart(w.Nodes[0])
	const expectClosed = "SELECT 1 / count(*) FROM levada.synced WHERE name = 'note' AND note->'wanted' ? 'closed'"
	if err := w.Postgres.Exec(w.ctx(), "other", expectClosed); err != nil {
		t.Errorf("the original's rules are in force again: %v", err)
	}
}
