package follow

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// openLarge leaves a transaction open that has added so many rows. It counts them only as it commits, so that small commits
// go on meanwhile.
func (w *world) openLarge(rows int) (end func(commit bool) (count int64)) {
	conn := pgtest.Connect(w.t, w.url)
	exec := func(sql string) {
		_, err := conn.Exec(w.t.Context(), sql)
		must(w.t, err)
	}
	exec(fmt.Sprintf("begin; insert into item select -i, 0, md5(i::text) from generate_series(1, %d) i", rows))
	return func(commit bool) int64 {
		if commit {
			exec(fmt.Sprintf("update item set n = n + %d where id = 0; commit", rows))
		} else {
			exec("rollback")
		}
		return w.grow(1)
	}
}

func (n *node) wantCount(count int64) {
	n.t.Helper()
	if s := n.awaitCount(count); s.count != count {
		n.t.Errorf("%d rows of %d", s.count, count)
	}
}

func ownWorld(t *testing.T) *world {
	t.Parallel()
	return startWorld(t, pgtest.Server(t, localpg.Options{}).URL("postgres"), 1)
}

func TestSmallCommitsPassAnOpenTransaction(t *testing.T) {
	w := ownWorld(t)
	n := w.current()
	end := w.openLarge(50_000)
	n.wantCount(w.grow(1))
	n.wantCount(end(false))
	end = w.openLarge(200_000)
	n.wantCount(w.grow(1)) // it changes the row that the large one goes on to lock
	n.wantCount(end(true))
	n = w.restart(n)
	n.wantCount(w.grow(1))
	n.want(0, 0, 0)
}

func TestNodesThatJoinOrRestartDuringATransactionGetIt(t *testing.T) {
	w := ownWorld(t)
	restarted, steady := w.current(), w.current()
	end := w.openLarge(50_000)
	steady.awaitCount(w.grow(1))
	restarted = w.restart(restarted)
	restarted.awaitCount(w.grow(1))
	joined := w.current()
	count := end(true)
	for _, n := range []*node{restarted, steady, joined} {
		n.wantCount(count)
	}
	joined.want(0, 0, 1)
}

func TestAnOpenTransactionOutlivesItsTailer(t *testing.T) {
	w := ownWorld(t)
	n := w.current()
	end := w.openLarge(50_000)
	n.awaitCount(w.grow(1))
	w.tailers[0].kill()
	w.addTailer()
	n.awaitCount(w.grow(1))
	n.wantCount(end(true))
	n.want(0, 1, 0)
}

// Whether or not the stream has all the parts by then, and the node all the pieces.
func TestALargeCommitOutlivesItsTailer(t *testing.T) {
	w := ownWorld(t)
	w.addTailer()
	n := w.current()
	count := w.openLarge(300_000)(true)
	w.tailers[0].kill()
	n.awaitCount(count)
	n.awaitCount(w.grow(1))
	n.want(0, 1, 0)
}
