//go:build knownbugs

package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAnInsertDuringTheRestoreOfOneSchemaDoesNotCountAsTheDumps(t *testing.T) {
	w, run := startLibrary(t)
	run(`pg_dump -Fc -f dump "$APP" -n public`)
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	shown := u.complete(books, nil)
	w.exec(addToLibrary("lost"))
	u.agree(shown, "SELECT * FROM book")
	online.Store(false)
	w.Nodes[0].Kill()
	u.await("it is offline", func(s *client.Snapshot) bool { return !s.Live }) // a write that was sent would end as unknown
	write := u.write(client.Delete("book", client.Values{"id": 1}))
	run(freeSlots + afresh + `psql "$APP" -c 'DROP SCHEMA public'; pg_restore -d "$APP" --section pre-data --section data dump;
		psql "$APP" -c 'INSERT INTO book DEFAULT VALUES'; pg_restore -d "$APP" --section post-data dump || true`)
	w.resume("--wait=0")
	w.restart(w.Nodes[0])
	if online.Store(true); write.Wait(w.ctx()) == nil {
		t.Error("a queued write has deleted a new row")
	}
}

func TestAnInsertAfterTheRestoreOfAnUnsyncedTableDoesNotCountAsTheDumps(t *testing.T) {
	w := start(t, ordering, devcluster.Options{})
	addAccount := func() {
		w.exec("INSERT INTO account DEFAULT VALUES")
		w.until("the record has followed", func() bool {
			w.exec("UPDATE line SET account = 1")
			return w.value("SELECT count(*) FROM levada.reached WHERE relation = 'account'::regclass AND highest = 2") == "1"
		})
	}
	addAccount()
	err := w.chargeSecondAccount(func() {
		w.exec(`DROP TABLE account CASCADE; CREATE TABLE account (id serial); INSERT INTO account DEFAULT VALUES`)
		w.exec(`ALTER TABLE account ADD PRIMARY KEY (id); ALTER TABLE line ADD FOREIGN KEY (account) REFERENCES account`)
		addAccount()
		w.resume()
	})
	if err == nil {
		t.Error("a queued write has referred to a new row")
	}
}
