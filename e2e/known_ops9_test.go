//go:build knownbugs

package e2e

import "testing"

func TestAQueuedEditReachesNoNewRowAfterRowsAreRestoredWithoutAPause(t *testing.T) {
	w, run := startLibrary(t)
	run(`pg_dump -Fc -f dump --data-only -t book -t book_id_seq "$APP"`)
	w.exec("INSERT INTO book (title) VALUES ('lost')")
	d := w.device(1)
	d.leave()
	d.retitle(1, "edited")
	run(`psql "$APP" -c 'TRUNCATE book CASCADE' && pg_restore -d "$APP" dump`)
	w.exec("INSERT INTO book (title) VALUES ('new')")
	w.settled()

	d.setOffline(false)
	w.until("it is settled or waits", func() bool { return d.Snapshot().Pending == 0 || w.stat("write_retries") > 5 })
	d.untilVisible()
	if w.value(titlesSQL) != "new" {
		t.Error("the edit of a lost row has reached a new one")
	}
}
