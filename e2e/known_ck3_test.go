//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
)

func TestAWriteOutwaitsTheRestoreOfADumpWithoutAnUnsyncedTable(t *testing.T) {
	w, run := startLibrary(t)
	u := w.connect(1, client.Options{})
	u.complete(books, nil)
	w.exec("CREATE TABLE audit (n int)")
	run(`pg_dump -Fc -f dump "$APP" -T audit`)
	run(inPlace)

	write := u.runSQL("INSERT INTO shelf DEFAULT VALUES", 0)
	w.resume()
	if err := write.Wait(w.ctx()); err != nil {
		t.Errorf("a write that had only waited was dropped: %v", err)
	}
}
