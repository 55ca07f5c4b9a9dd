//go:build knownbugs

package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAQueuedWriteReachesABackupsRowThatWasNotYetSynced(t *testing.T) {
	w, _ := startLibrary(t)
	w.Nodes[0].Kill()
	w.exec(addToLibrary("kept"))
	restore := w.snapshotDisks()
	w.restart(w.Nodes[0])
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(books, nil)
	w.exec(addToLibrary("lost"))
	u.agree(shown, "SELECT * FROM book ORDER BY id")
	online.Store(false)
	w.Nodes[0].Kill()
	u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live })
	edit := u.write(client.Update("book", client.Values{"id": 1, "title": "edited"}))
	restore()
	w.exec("UPDATE book SET title = title")
	w.restart(w.Nodes[0])
	online.Store(true)
	if err := edit.Wait(w.ctx()); err != nil {
		t.Errorf("a write to a row of the backup was rejected: %v", err)
	}
}
