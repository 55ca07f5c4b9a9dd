package engine

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/session/gateway"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/protocol"
)

// listener hands each patch to a function.
type listener func(protocol.Patch)

func (listener) Busy() bool            { return false }
func (listener) Send(protocol.Message) {}

func (l listener) SendPatch(frame []byte, _ bool) {
	var p protocol.Patch
	if p.Decode(frame) == nil {
		l(p)
	}
}

// slowSnapshot calls a function before each use of the copy.
type slowSnapshot struct {
	store.Snapshot
	wait func()
}

func (s slowSnapshot) Reader() store.Reader {
	s.wait()
	return s.Snapshot.Reader()
}

func slow(t store.Tick, wait func()) store.Tick {
	t.Snapshot = slowSnapshot{t.Snapshot, wait}
	return t
}

func TestACloseWaitsBehindNoOpenAndNoTick(t *testing.T) {
	const crowd, grace = 2000, time.Hour
	epoch, commit := newCounter(t)
	synctest.Test(t, func(t *testing.T) {
		e := begin(t, Config{Delay: time.Nanosecond, Grace: grace, Workers: 1}, epoch, commit())
		groups, patches := make([]gateway.Group, crowd), make([]chan protocol.Patch, crowd)
		for i := range crowd {
			patches[i] = make(chan protocol.Patch, 8)
			groups[i] = join(t, e, i, counterQuery(0, 0), listener(func(p protocol.Patch) { patches[i] <- p }))
			<-patches[i]
		}
		time.Sleep(2 * grace)

		resume := make(chan struct{})
		e.Tick(slow(commit(), func() { <-resume })) // which stops the only worker
		synctest.Wait()
		for i, g := range groups {
			g.Open(counterQuery(1, 1+i))
			g.Close([]uint32{0}, time.Now().Add(-grace))
		}
		if !groups[0].Overdue(0) {
			t.Error("a drop that no worker can send is not overdue")
		}
		close(resume)
		for i := range crowd {
			if p := <-patches[i]; !slices.Contains(p.Queries, protocol.QueryState{ID: 0, State: protocol.Dropped}) {
				t.Fatalf("client %d was sent a patch for a query whose grace was over, with the states %v", i, p.Queries)
			}
		}
		if synctest.Wait(); groups[0].Overdue(0) {
			t.Error("a drop that was sent is overdue")
		}
	})
}

func TestANodeThatIsBehindSaysSoAndStillOpensViews(t *testing.T) {
	epoch, commit := newCounter(t)
	synctest.Test(t, func(t *testing.T) {
		e := begin(t, Config{Delay: time.Nanosecond, Workers: 1}, epoch, commit())
		var answered, isSlow atomic.Bool
		asker := join(t, e, -1, nil, listener(func(p protocol.Patch) {
			if slices.Contains(p.Queries, protocol.QueryState{ID: 1, State: protocol.Complete}) {
				answered.Store(true)
			}
		}))
		for i := range 200 { // so a tick's patches take the worker 4 s
			join(t, e, i, counterQuery(0, 0), listener(func(protocol.Patch) {
				if isSlow.Load() {
					time.Sleep(20 * time.Millisecond)
				}
			}))
		}
		time.Sleep(time.Minute)
		if e.State().Late > time.Second {
			t.Error("an idle node says that it is overloaded")
		}

		isSlow.Store(true)
		overloaded := false
		for second := range 30 {
			if e.Tick(commit()); second == 5 {
				asker.Open(counterQuery(1, 1))
			}
			time.Sleep(time.Second)
			overloaded = overloaded || e.State().Late > time.Second
			if e.State().Stuck {
				t.Fatal("a node that gets its work done says that it is stuck")
			}
		}
		if !answered.Load() || !overloaded {
			t.Errorf("a query was answered while patches waited: %v; it said that it was overloaded: %v", answered.Load(), overloaded)
		}
		isSlow.Store(false)
		if time.Sleep(time.Minute); e.State().Late > time.Second {
			t.Error("it says so after it has caught up")
		}
	})
}

func TestANodeWhoseWorkersOrTicksHaveStoppedIsStuck(t *testing.T) {
	epoch, commit := newCounter(t)
	synctest.Test(t, func(t *testing.T) {
		e := begin(t, Config{Delay: time.Nanosecond, Workers: 1}, epoch, commit())
		var hangs atomic.Bool
		freed := make(chan struct{})
		for i := range 2 {
			join(t, e, i, counterQuery(0, 0), listener(func(protocol.Patch) {
				if hangs.Load() {
					<-freed
				}
			}))
		}
		stuckAfterTicks := func() bool {
			for range 5 {
				e.Tick(commit())
				time.Sleep(time.Second)
			}
			return e.State().Stuck
		}
		if stuckAfterTicks() {
			t.Error("a node that is well says that it is stuck")
		}
		if hangs.Store(true); !stuckAfterTicks() {
			t.Error("its only worker hangs, and it does not say so")
		}
		if close(freed); stuckAfterTicks() {
			t.Error("it says so after the worker has gone on")
		}
		if time.Sleep(2 * stuckAfter); !e.State().Stuck {
			t.Error("it gets no ticks, and does not say so")
		}
	})
}
