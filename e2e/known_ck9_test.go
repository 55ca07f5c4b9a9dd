//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAWriteThatOnlyWaitedIsSavedToATableThatTheDumpLacks(t *testing.T) {
	t.Parallel()
	w, run := startLibrary(t)
	w.exec("CREATE TABLE audit (n int);" + auditBooks)
	u := w.connect(1, client.Options{})
	w.must(insertBook(u).Wait(w.ctx()))
	run(`pg_dump -Fc -f dump "$APP" -T audit`)
	run(inPlace)
	write := insertBook(u)
	w.untilTried(write)
	w.resume()
	if err := write.Wait(w.ctx()); err != nil {
		t.Errorf("a write that had only waited was dropped: %v", err)
	}
}
