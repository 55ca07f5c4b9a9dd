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

func TestAFormFromBeforeARestoreIsHeld(t *testing.T) {
	t.Parallel()
	w, _ := startLibrary(t)
	d := w.loseBooks()
	one := func() client.Row {
		q, err := d.Open(`{"from": "book", "where": ["id", "=", 50]}`, nil)
		w.must(err)
		result, err := q.Wait(w.ctx(), func(r client.Result) bool { return len(r.Rows) > 0 })
		w.must(err)
		return result.Rows[0]
	}
	save := func(form client.Row) client.Op {
		return client.Update("book", client.Values{"id": 50, "title": "edited"}).IfUnchanged("id").Seen(form)
	}
	form := one()
	d.setOffline(false)
	d.sync()
	later := one()
	_ = d.write(save(form)).Wait(w.ctx())
	d.keeps("h")
	d.save(save(later))
}
