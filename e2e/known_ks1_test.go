//go:build knownbugs

package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAQueuedWriteReachesARowThatOnlyTheSecondTailerDelivered(t *testing.T) {
	w := start(t, lending, devcluster.Options{LogServers: 1, Tailers: 2})
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(books, nil)
	w.until("there is a second tailer", func() bool { return w.value("SELECT count(*) FROM pg_replication_slots WHERE active") == "2" })
	w.Holder().Pause()
	w.exec("INSERT INTO book DEFAULT VALUES")
	u.agree(shown, "SELECT * FROM book")
	online.Store(false)
	for _, p := range append(w.Tailers, w.Nodes...) {
		p.Kill()
	}
	edit := u.write(client.Update("book", client.Values{"id": 1, "title": "edited"}))
	w.must(w.Postgres.Restart(w.ctx()))
	w.db.Reset()
	w.exec("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	w.restart(w.Tailers[0])
	w.restart(w.Nodes[0])
	online.Store(true)
	w.must(edit.Wait(w.ctx()))
}
