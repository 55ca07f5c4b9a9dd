//go:build knownbugs

package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAnInsertAfterARestoreOfRowsDoesNotCountAsTheBackups(t *testing.T) {
	w, run := startLibrary(t)
	w.exec(addToLibrary("kept"))
	run(`pg_dump --data-only -t book -t book_id_seq -f dump "$APP"`)
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(books, nil)
	w.exec(addToLibrary("lost"))
	u.agree(shown, "SELECT * FROM book ORDER BY id")
	online.Store(false)
	w.Nodes[0].Kill()
	u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live }) // a write that was sent would end as unknown
	kept, lost := u.write(client.Delete("book", client.Values{"id": 1})), u.write(client.Delete("book", client.Values{"id": 2}))
	run(`psql "$APP" -v ON_ERROR_STOP=1 -c 'TRUNCATE book CASCADE' -f dump`)
	w.exec("INSERT INTO book (title) VALUES ('new')")
	w.resume("--rows-only", "--wait=0")
	w.restart(w.Nodes[0])
	online.Store(true)
	if w.must(kept.Wait(w.ctx())); lost.Wait(w.ctx()) == nil && w.value("SELECT count(*) FROM book") == "0" {
		t.Error("a queued write has deleted a new row")
	}
}
