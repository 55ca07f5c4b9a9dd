//go:build cgo && knownbugs

package test

import "testing"

func TestLivePagesMissNoRowThatAnInsertHasMoved(t *testing.T) {
	w := notes(t)
	w.exec("INSERT INTO note (body) SELECT n FROM generate_series(3, 6) n")
	a := w.launch().open(nil)
	first := a.openPagedNotes(nil)
	second := a.openPagedNotes(a.complete(first)[2])
	a.complete(second)
	w.exec("INSERT INTO note VALUES (0, 'new')")
	a.catchUp()
	w.expect("the live pages", a.column(first, "id")+" "+a.column(second, "id"), "0 1 2 3 4 5 6")
}
