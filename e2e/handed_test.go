package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAWriteOnLostRowsThatTheAppStillHasIsHeld(t *testing.T) {
	t.Parallel()
	w, _ := startLibrary(t)
	d := w.loseBooks()
	d.setOffline(false)
	w.must(d.CatchUp(w.ctx())) // so the replica has the new books, and the app has yet to read them
	_ = d.retitle(50, "edited").Wait(w.ctx())
	d.keeps("h")
	w.expect(titlesSQL, "kept new")
	d.sync()
	d.save(client.Update("book", client.Values{"id": 50, "title": "seen"}))
	w.must(d.retry())
}
