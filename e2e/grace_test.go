package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// Promise 12. The client may have one query open, and never has more.
func TestAClosedQueryKeepsItsGracePeriodOnAFullBudget(t *testing.T) {
	t.Parallel()
	w := start(t, bank.with("budget", `{"queries": 1}`), devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.complete(teamNotes, u.team()).Close()
	u.complete(myTally, nil)
	w.must(u.CatchUp(w.ctx()))
	if _, deletes := u.received(); deletes > 0 {
		t.Errorf("the %d rows of a closed query left before its grace period was over", deletes)
	}
}
