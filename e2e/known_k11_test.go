//go:build knownbugs

package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// Promise 12, without its exception. The client may have one query open, and never has more.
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

// Promise 13, without its exception. The device has been offline since before the migration.
func TestAPendingWriteThatNamesANewColumnIsShown(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	notes := u.complete(teamNotes, u.team())
	online.Store(false)
	w.Nodes[0].Kill()
	w.exec("ALTER TABLE note ADD colour text")
	u.write(client.Insert("note", client.Values{"id": 1000, "team": 1, "body": "control"}))
	u.write(client.Insert("note", client.Values{"id": 1001, "team": 1, "body": "new", "colour": "red"}))
	u.await("both writes are pending", func(s *client.Snapshot) bool { return s.Pending == 2 })
	if shown := len(notes.Result().Rows) - 100; shown != 2 {
		t.Errorf("%d of 2 pending inserts are shown", shown)
	}
}
