//go:build knownbugs

package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAnInsertDuringTheRestoreOfOneSchemaDoesNotCountAsTheDumps(t *testing.T) {
	w, run := startLibrary(t)
	run(`pg_dump -Fc -f dump "$APP" -n public`)
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(books, nil)
	w.exec(addToLibrary("lost"))
	u.agree(shown, "SELECT * FROM book")
	online.Store(false)
	w.Nodes[0].Kill()
	u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live }) // a write that was sent would end as unknown
	write := u.write(client.Delete("book", client.Values{"id": 1}))
	run(freeSlots + afresh + `psql "$APP" -c 'DROP SCHEMA public'; pg_restore -d "$APP" --section pre-data --section data dump;
		psql "$APP" -c 'INSERT INTO book DEFAULT VALUES'; pg_restore -d "$APP" --section post-data dump || true`)
	w.resume("--wait=0")
	w.restart(w.Nodes[0])
	if online.Store(true); write.Wait(w.ctx()) == nil {
		t.Error("a queued write has deleted a new row")
	}
}
