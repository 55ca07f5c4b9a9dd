package engine

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// timedSocket notes when each patch came.
type timedSocket struct {
	busy    atomic.Bool
	patches chan time.Time
}

func (s *timedSocket) Busy() bool             { return s.busy.Load() }
func (s *timedSocket) Send(protocol.Message)  {}
func (s *timedSocket) SendPatch([]byte, bool) { s.patches <- time.Now() }

func (s *timedSocket) expectSoon(t *testing.T, what string) {
	t.Helper()
	began := time.Now()
	select {
	case at := <-s.patches:
		if took := at.Sub(began); took > time.Second {
			t.Errorf("%s came after %v, on a node with nothing else to do", what, took)
		} else {
			t.Logf("%s came after %v", what, took)
		}
	case <-time.After(50 * time.Minute):
		t.Errorf("%s had not come after 50 minutes, on a node with nothing else to do", what)
	}
}

// No tick comes in these tests, as while Postgres, the tailer or the log is down. The node is to go on serving.
func TestAnswersAndPatchesComeWithoutTicks(t *testing.T) {
	run := func(name string, body func(*testing.T, *Engine, *timedSocket, func(), func(id uint32))) {
		t.Run(name, func(t *testing.T) {
			epoch, commit := newCounter(t)
			synctest.Test(t, func(t *testing.T) {
				e, socket := begin(t, Config{Workers: 1}, epoch, commit()), &timedSocket{patches: make(chan time.Time, 8)}
				g := join(t, e, 1, counterQuery(0, 0), socket)
				<-socket.patches
				time.Sleep(2 * time.Minute)
				body(t, e, socket, func() { e.Tick(commit()) }, func(id uint32) { g.Open(counterQuery(id, int(id))) })
			})
		})
	}
	run("control: two queries a second apart", func(t *testing.T, _ *Engine, s *timedSocket, _ func(), open func(uint32)) {
		open(1)
		s.expectSoon(t, "the first answer")
		time.Sleep(time.Second)
		open(2)
		s.expectSoon(t, "the second answer")
	})
	run("a query that follows from an answer", func(t *testing.T, _ *Engine, s *timedSocket, _ func(), open func(uint32)) {
		open(1)
		s.expectSoon(t, "the first answer")
		time.Sleep(2 * time.Millisecond)
		open(2)
		s.expectSoon(t, "the second answer")
	})
	run("a socket that was busy for a moment", func(t *testing.T, _ *Engine, s *timedSocket, commit func(), _ func(uint32)) {
		s.busy.Store(true)
		commit()
		time.Sleep(100 * time.Millisecond)
		s.busy.Store(false)
		s.expectSoon(t, "the last commit")
	})
}
