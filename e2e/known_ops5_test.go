//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAnInsertBetweenARestoreOfFilesAndResumeTakesNoLostID(t *testing.T) {
	w := start(t, serialLines, devcluster.Options{})
	restore := w.snapshotDisks()
	w.exec("INSERT INTO line DEFAULT VALUES")
	lost := w.value("SELECT id FROM line")
	u := w.connect(1, client.Options{})
	lines := u.complete(`{"from": "line"}`, nil)
	u.agree(lines, "TABLE line")

	restore()
	u.agree(lines, "TABLE line")
	insert, _ := client.InsertNew("line", "id", client.Values{"n": 1})
	write := u.write(insert)
	w.until("it is settled or waits", func() bool { return u.Snapshot().Pending == 0 || w.stat("write_retries") > 5 })
	w.resume()
	w.must(write.Wait(w.ctx()))
	if u.untilVisible(); w.value("SELECT id FROM line") == lost {
		t.Errorf("a client's insert has taken the lost id %s", lost)
	}
}
