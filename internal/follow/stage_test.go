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

// wantStaged waits for a count, and checks that the node got there by so many staged commits, and no tick inside a commit.
func (n *node) wantStaged(count, commits int64) {
	n.t.Helper()
	if s := n.awaitCount(count); s.count != count || s.pieces > 0 || n.stagedCommits.Load() != commits {
		n.t.Errorf("%d rows of %d, after %d pieces and %d staged commits", s.count, count, s.pieces, n.stagedCommits.Load())
	}
}

func ownWorld(t *testing.T) *world {
	t.Parallel()
	return startWorld(t, pgtest.Server(t, localpg.Options{}).URL("postgres"), 1)
}

func TestSmallCommitsPassAnOpenTransactionWhichThenIsOneTick(t *testing.T) {
	w := ownWorld(t)
	n := w.current()
	end := w.openLarge(50_000)
	n.wantStaged(w.grow(1), 0)
	n.wantStaged(end(false), 0)
	end = w.openLarge(200_000)
	n.wantStaged(w.grow(1), 0) // it changes the row that the large one goes on to lock
	n.wantStaged(end(true), 1)
	n = w.restart(n)
	n.wantStaged(w.grow(1), 0)
	n.want(0, 0, 0)
}

func TestNodesThatJoinOrRestartDuringATransactionStageIt(t *testing.T) {
	w := ownWorld(t)
	restarted, steady := w.current(), w.current()
	end := w.openLarge(50_000)
	steady.awaitCount(w.grow(1))
	restarted = w.restart(restarted)
	restarted.awaitCount(w.grow(1))
	joined := w.current()
	count := end(true)
	for _, n := range []*node{restarted, steady, joined} {
		n.wantStaged(count, 1)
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
	n.wantStaged(end(true), 1)
	n.want(0, 1, 0)
}

// Whether or not the stream has all the parts by then, and the node all the pieces.
func TestAStagedCommitOutlivesItsTailer(t *testing.T) {
	w := ownWorld(t)
	w.addTailer()
	n := w.current()
	count := w.openLarge(300_000)(true)
	w.tailers[0].kill()
	n.awaitCount(count)
	n.awaitCount(w.grow(1))
	n.want(0, 1, 0)
}
