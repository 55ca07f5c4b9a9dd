//go:build knownbugs

package e2e

import "testing"

func TestARepeatByHTTPIsNotAppliedAgainAfterARestoreWithoutTheKeys(t *testing.T) {
	const add = `{"ops": [{"insert": "book", "row": {"title": "once"}}]}`
	w, run := startLibrary(t)
	c := w.caller(1, 0)
	c.want(c.post("/write", "key", add), 200, "")
	run(`pg_dump -Fc -f dump "$APP" --exclude-table-data levada.keyed`)
	w.pause()
	run(inPlace)
	w.resume("--rows-only")
	var repeat reply
	w.until("the repeat is settled", func() bool { repeat = c.post("/write", "key", add); return repeat.status < 500 })
	var books int
	if w.must(w.db.QueryRow(w.ctx(), "SELECT count(*) FROM book").Scan(&books)); books != 1 {
		t.Errorf("the repeat was applied again, and got %d", repeat.status)
	}
}
