package follow

import (
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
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

// ration is a way from a tailer to Postgres that is cut after some bytes.
type ration struct{ left atomic.Int64 }

func (r *ration) carry(near net.Conn, address string) {
	defer near.Close()
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	go func() { io.Copy(far, near); far.Close() }()
	for buffer := make([]byte, 32<<10); ; {
		n, err := far.Read(buffer)
		if err != nil || r.left.Add(-int64(n)) < 0 {
			return
		}
		near.Write(buffer[:n]) // if the node has gone, so will the server
	}
}

// breakOff leaves a node inside a large commit, of which its tailer can get only a part.
func breakOff(t *testing.T) (w *world, n *node, r *ration, count int64) {
	t.Parallel()
	postgres := pgtest.Server(t, localpg.Options{})
	w, r = installedWorld(t, postgres.URL("postgres")), new(ration)
	w.servers, w.urls = startLogServers(t, 1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	r.left.Store(math.MaxInt64)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go r.carry(near, fmt.Sprint("127.0.0.1:", postgres.Port()))
		}
	}()
	w.tailers = []*process{startProcess(t, role{Upstream: fmt.Sprintf("postgres://postgres@%s/postgres", listener.Addr()), Log: w.urls})}
	n = w.current()
	r.left.Store(10 << 20)
	count = w.grow(300_000)
	await(t, "the node to be inside the commit", func() bool { return n.state().inside && r.left.Load() < 0 })
	return w, n, r, count
}

func TestACommitThatBreaksOffIsUndoneAndComesAgain(t *testing.T) {
	w, n, r, count := breakOff(t)
	r.left.Store(math.MaxInt64)
	if n.wantCount(count); n.state().undone != 1 {
		t.Errorf("it was undone %d times", n.state().undone)
	}
	n.want(0, 1, 0)
	n = w.restart(n)
	n.wantCount(w.grow(1))
	n.want(0, 0, 0)
}

func TestACommitThatBreaksOffWithItsSlotComesByMending(t *testing.T) {
	w, n, _, _ := breakOff(t)
	count := w.loseSlot(dropSlot)
	w.addTailer()
	if n.wantRepaired(count, n.state().epoch); n.state().undone != 1 {
		t.Errorf("it was undone %d times", n.state().undone)
	}
}

func TestANodeThatStopsInsideACommitStartsFromBeforeIt(t *testing.T) {
	w, n, r, count := breakOff(t)
	n = w.restart(n)
	r.left.Store(math.MaxInt64)
	n.wantCount(count)
	n.want(0, 0, 0)
}

func TestANodeInsideACommitGivesTheVersionBeforeIt(t *testing.T) {
	w := ownWorld(t)
	n := w.current()
	inside, fetched := make(chan struct{}), make(chan struct{})
	n.inPiece.Store(new(sync.OnceFunc(func() { close(inside); <-fetched })))
	count := w.grow(100_000)
	<-inside
	joined := w.node()
	joined.wantCount(count)
	close(fetched)
	joined.want(0, 0, 1)
	n.wantCount(count)
}
