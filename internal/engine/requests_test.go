package engine

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/gateway"
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/protocol"
)

// listener hands on the states in each patch.
type listener struct {
	patches chan []protocol.QueryState
}

func (listener) Busy() bool            { return false }
func (listener) Send(protocol.Message) {}

func (l listener) SendPatch(frame []byte, _ bool) {
	var p protocol.Patch
	if p.Decode(frame) == nil {
		l.patches <- p.Queries
	}
}

func joinCrowd(e *Engine, crowd int) ([]gateway.Group, []listener) {
	groups, sockets := make([]gateway.Group, crowd), make([]listener, crowd)
	for i := range crowd {
		sockets[i].patches = make(chan []protocol.QueryState, 8)
		groups[i], _ = e.Join(gateway.Arrival{
			Epoch: "test", Client: fmt.Sprint(i), User: fmt.Sprint(i), Queries: counterQuery(0, 0),
			Socket: sockets[i], Record: func(*group.Record) {}, Loaded: func() {},
		})
		<-sockets[i].patches
	}
	return groups, sockets
}

func TestACloseWaitsBehindNoOpenAndNoTick(t *testing.T) {
	const crowd, grace = 2 * eventQueue, time.Hour
	epoch, commit := newCounter(t)
	var stall atomic.Bool
	stalled, resume := make(chan struct{}), make(chan struct{})
	e := New(Config{
		Gap: time.Nanosecond, Grace: grace,
		Applied: func(time.Time) {
			if stall.Swap(false) {
				close(stalled)
				<-resume
			}
		},
	})
	first := commit()
	e.Begin(epoch, store.Tick{Version: first.Version, Snapshot: first.Snapshot})
	defer e.End(nil)
	groups, sockets := joinCrowd(e, crowd)

	stall.Store(true)
	e.Tick(commit())
	<-stalled
	read := make(chan struct{})
	go func() {
		defer close(read)
		for i, g := range groups {
			g.Open(counterQuery(1, 1+i))
			g.Close([]uint32{0}, time.Now().Add(-grace))
		}
	}()
	select {
	case <-read:
	case <-time.After(30 * time.Second):
		t.Error("sockets were not read while the loop was in a tick")
	}
	if !groups[0].Overdue() {
		t.Error("a drop that the loop has not even heard of is not overdue")
	}
	close(resume)
	<-read
	for i, socket := range sockets {
		if states := <-socket.patches; !slices.Contains(states, protocol.QueryState{ID: 0, State: protocol.Dropped}) {
			t.Fatalf("client %d was sent a patch for a query whose grace was over, with the states %v", i, states)
		}
	}
	e.Stats()
	if groups[0].Overdue() { // which waits for the loop
		t.Error("a drop that was sent is overdue")
	}
}

func TestALoopThatIsBehindSaysSoAndStillOpensViews(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	epoch, commit := newCounter(t)
	var slow atomic.Bool
	e := New(Config{Gap: time.Hour, Applied: func(time.Time) {
		if slow.Load() {
			time.Sleep(longestRun) // which is the tick's work
		}
	}})
	first := commit()
	e.Begin(epoch, store.Tick{Version: first.Version, Snapshot: first.Snapshot})
	defer e.End(nil)
	defer slow.Store(false)
	groups, _ := joinCrowd(e, 4*tickQueue*openingsAhead)

	slow.Store(true)
	for i := range tickQueue {
		tick := commit()
		tick.Time = time.Unix(int64(1+i), 0)
		e.Tick(tick)
	}
	for i, g := range groups {
		g.Open(counterQuery(1, 1+i))
	}
	opened, overloaded := false, false
	for state := e.State(); !opened && state.Version < first.Version+tickQueue-1; state = e.State() {
		opened = state.Opening == 0 && e.Stats()["views"] > int64(len(groups))
		overloaded = overloaded || state.Overloaded
		runtime.Gosched()
	}
	if !opened || !overloaded {
		t.Errorf("all views opened while ticks waited: %v; it said that it was overloaded: %v", opened, overloaded)
	}
}
