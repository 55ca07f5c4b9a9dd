//go:build knownbugs

package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAQueuedWriteReachesNoRowThatAStandbyWasNotAwaitedFor(t *testing.T) {
	w, moveName := startAtMovableName(t, lending)
	const add = "INSERT INTO book (title) SELECT '' FROM generate_series(1, 50)" // a promotion skips up to 32 ids
	w.levada("standbys", "--upstream", w.Upstream, "--never", "next").want(0)
	w.exec("INSERT INTO book DEFAULT VALUES")
	w.untilWitnessed("book", 1)
	next := pgtest.Standby(t, w.Postgres, "next", localpg.Options{})
	w.must(next.Promote(w.ctx()))
	w.exec(add)
	w.untilWitnessed("book", 51)
	for _, n := range w.Nodes {
		n.Kill()
	}
	w.Postgres.Shutdown()
	w.must(next.Exec(w.ctx(), "app", add))
	moveName(next)
	w.restart(w.Nodes[0])
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	u.complete(books, nil)
	online.Store(false)
	w.Nodes[0].Kill()
	kept, lost := u.write(client.Delete("book", client.Values{"id": 1})), u.write(client.Delete("book", client.Values{"id": 50}))

	next.Kill()
	w.must(w.Postgres.Restart(w.ctx()))
	w.db.Reset()
	moveName(w.Postgres)
	w.resume("--wait=0")
	w.restart(w.Nodes[0])
	online.Store(true)
	if w.must(kept.Wait(w.ctx())); lost.Wait(w.ctx()) == nil && w.value("SELECT count(*) FROM book WHERE id = 50") == "0" {
		t.Error("a queued write has deleted a row that its device never saw")
	}
}
