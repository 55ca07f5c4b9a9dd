//go:build knownbugs

package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAQueuedWriteReachesNoRowOfALaterBackup(t *testing.T) {
	w, _ := startLibrary(t)
	restoreEarlier := w.snapshotDisks()
	w.exec("INSERT INTO book (title) VALUES ('of the later backup')")
	w.untilWitnessed("book", 1)
	restoreLater := w.snapshotDisks()
	w.Nodes[0].Kill()
	restoreEarlier()
	w.exec("INSERT INTO book (title) VALUES ('new')")
	w.restart(w.Nodes[0])
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	u.agree(u.complete(books, nil), "SELECT * FROM book")
	online.Store(false)
	w.Nodes[0].Kill()
	u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
	queued := u.write(client.Delete("book", client.Values{"id": 1}))
	restoreLater()
	w.restart(w.Nodes[0])
	online.Store(true)
	if queued.Wait(w.ctx()) == nil && w.value("SELECT count(*) FROM book") == "0" {
		t.Error("a queued write has deleted a row that its device never saw")
	}
}
