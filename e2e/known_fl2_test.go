//go:build knownbugs

package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAQueuedWriteReachesNoNewRowByAKeyWhoseNumberHasMoved(t *testing.T) {
	w := start(t, openTables(`CREATE SEQUENCE s; CREATE TABLE task (id text PRIMARY KEY DEFAULT 'INV-2027-' || nextval('s'));
		INSERT INTO task SELECT 'INV-' || nextval('s') || '-2026' FROM generate_series(1, 300)`, "task"), devcluster.Options{})
	w.exec("INSERT INTO task DEFAULT VALUES")
	w.untilWitnessed("task", 301)
	deleteALostTask(t, w)
}

// deleteALostTask queues the delete of a row that a restore of files loses, and gives its key to a new row.
func deleteALostTask(t *testing.T, w *world) {
	restore := w.snapshotDisks()
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(`{"from": "task"}`, nil)
	insert := func() (id string) {
		w.must(w.db.QueryRow(w.ctx(), "INSERT INTO task DEFAULT VALUES RETURNING id").Scan(&id))
		return id
	}
	lost := insert()
	u.agree(shown, `SELECT * FROM task ORDER BY id COLLATE "C"`)
	online.Store(false)
	w.Nodes[0].Kill()
	u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
	write := u.write(client.Delete("task", client.Values{"id": lost}))
	restore()
	if again := insert(); again != lost {
		t.Fatalf("the new row is %s, and the lost one was %s", again, lost)
	}
	w.restart(w.Nodes[0])
	if online.Store(true); write.Wait(w.ctx()) == nil {
		t.Error("a queued write has deleted a new row")
	}
}
