//go:build knownbugs

package e2e

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAQueuedWriteStoresNoLostIDInAnUndeclaredColumn(t *testing.T) {
	w, _ := startLibrary(t)
	restore := w.snapshotDisks()
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(books, nil)
	w.exec(addToLibrary("lost"))
	u.agree(shown, "SELECT * FROM book")
	online.Store(false)
	w.Nodes[0].Kill()
	mutator := u.runSQL("INSERT INTO remark (about) VALUES ($1)", 1)
	op := u.write(client.Insert("loan", client.Values{"title": "1"}))
	restore()
	w.must(os.RemoveAll(w.Nodes[0].Data))
	w.restart(w.Nodes[0])
	online.Store(true)
	opErr, mutatorErr := op.Wait(w.ctx()), mutator.Wait(w.ctx())
	w.exec(addToLibrary("new"))
	if w.value("SELECT count(*) FROM loan JOIN book ON book.id::text = loan.title") != "0" {
		t.Errorf("a loan of a lost book is now about a new one, and its row operation ended with %v", opErr)
	}
	if w.value("SELECT count(*) FROM remark JOIN book ON id = about") != "0" {
		t.Errorf("a remark on a lost book is now about a new one, and its mutator ended with %v", mutatorErr)
	}
}
