package gateway

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/net/egress"
	"github.com/levada-sync/levada/protocol"
)

// quickBeats gives a node that is at work only while it is told to be.
func quickBeats(atWork *atomic.Bool) func(*Config) {
	return func(cfg *Config) {
		cfg.Beat = 20 * time.Millisecond
		cfg.timeUsed = func() time.Duration {
			if atWork.Load() {
				return uptime() + time.Hour
			}
			return 0
		}
	}
}

// hearer is a client that has joined, perhaps with beats before its welcome.
type hearer struct {
	*peer
	*joined
}

func (r *rig) hearer(user int) hearer {
	h := hearer{r.greet(helloOf(user)), receive(r.t, r.joins)}
	h.Loaded()
	return h
}

// beatsSoFar marks the present moment on the socket, and reads up to there.
func (h hearer) beatsSoFar() (beats int) {
	for h.Socket.Send(&protocol.NeedContent{}); ; {
		switch h.message().(type) {
		case *protocol.Beat:
			beats++
		case *protocol.NeedContent:
			return beats
		}
	}
}

func (h hearer) expectBeats() {
	h.beatsSoFar()
	for range 5 {
		expect[*protocol.Beat](h.peer)
	}
}

// expectSilence tells the time by another client's beats.
func (h hearer) expectSilence(other hearer) {
	other.expectBeats()
	h.beatsSoFar()
	other.expectBeats()
	if h.beatsSoFar() > 0 {
		h.t.Error("a socket that the node does not serve had a beat")
	}
}

func TestAStarvedNodeVouchesForNoSocketThatItOwesADrop(t *testing.T) {
	var atWork atomic.Bool
	simulated(t, func(t *testing.T, r *rig) {
		owed, other := r.hearer(1), r.hearer(2)
		owed.expectBeats()
		owed.overdue.Store(true)
		owed.expectSilence(other)
		owed.overdue.Store(false)
		owed.expectBeats()
		owed.overdue.Store(true)
		atWork.Store(true)
		owed.expectBeats()
	}, quickBeats(&atWork))
}

func TestAStarvedNodeVouchesForNoSocketThatItHasYetToHear(t *testing.T) {
	everyWay(t, func(t *testing.T, r *rig) {
		unheard, flooder := r.hearer(1), r.hearer(2)
		r.pools.reading.borrow(3600)
		flooder.sendBytes(bytes.Repeat(frameOf(&protocol.Open{Queries: make([]protocol.Query, 100)}), 100))
		r.await("throttled_messages", 1)
		unheard.mu.Lock()
		unheard.stuck = true
		unheard.mu.Unlock()
		unheard.send(&protocol.Token{Token: helloOf(1).Token})
		unheard.awaitCalls(t, 1)
		unheard.expectSilence(flooder)
	}, quickBeats(new(atomic.Bool)))
}

// On a busy machine, a message can wait for the engine's lock just when a heartbeat is due.
func TestAMomentsLatenessCostsAnActiveClientNoHeartbeat(t *testing.T) {
	simulated(t, func(t *testing.T, r *rig) {
		h, plan := r.hearer(1), r.heartbeats
		h.expectBeats() // so the heartbeat loop knows of the socket
		h.Socket.SendPatch([]byte("patch"), false)
		for h.frame().Header.OpCode != ws.OpBinary {
		}
		began, due := time.Now(), plan.quick
		time.Sleep(due / 2)
		h.overdue.Store(true)
		time.AfterFunc(due, func() { h.overdue.Store(false) })
		if expect[*protocol.Beat](h.peer); time.Since(began) > due {
			t.Errorf("the heartbeat that was due after %v came after %v", due, time.Since(began))
		}
	}, func(cfg *Config) { cfg.Beat, cfg.timeUsed = 3*time.Second, func() time.Duration { return 0 } })
}

func starved(t *testing.T, test func(*testing.T, *rig)) {
	simulated(t, func(t *testing.T, r *rig) {
		eventually(t, r.cpu.starved.Load, func() any { return "not starved" })
		test(t, r)
	}, func(cfg *Config) { // a heartbeat loop that comes so late is a stall each time
		cfg.timeUsed = func() time.Duration { <-time.After(2 * stall); return 0 }
		cfg.Beat = time.Second
	})
}

// A group sends nothing to a busy socket, so the drop could never come, and the hold would end in a close.
func TestAHeldSocketTakesTheDropThatItIsHeldFor(t *testing.T) {
	starved(t, func(t *testing.T, r *rig) {
		h := r.hearer(1)
		h.overdue.Store(true)
		h.Socket.SendPatch(make([]byte, 2*egress.BusyBytes), false)
		eventually(t, func() bool { return !h.Socket.Busy() }, func() any { return "busy" })
	})
}

func TestAStarvedNodeHoldsPatchesTooAndThenLetsTheClientGo(t *testing.T) {
	starved(t, func(t *testing.T, r *rig) {
		h := r.hearer(1)
		s := h.Socket.(*socket)
		delayPatch := func() {
			h.beatsSoFar()
			h.overdue.Store(true)
			// A sender that looked just before may still let a frame through.
			eventually(t, func() bool { s.Send(&protocol.NeedContent{}); return s.Delayed() }, func() any { return "no hold" })
			s.SendPatch([]byte("patch"), false)
			eventually(t, s.Delayed, func() any { return "not held" })
		}
		delayPatch()
		for h.overdue.Store(false); h.frame().Header.OpCode != ws.OpBinary; {
		}
		delayPatch()
		h.expectError(protocol.Overloaded) // which fails at a patch
	})
}

func TestOnlyStallsThatRecurShowANodeToBeStarved(t *testing.T) {
	var e cpuMonitor
	now := time.Now()
	after := func(steps int, step time.Duration) bool {
		for range steps {
			now = now.Add(step)
			e.noteWake(now)
		}
		return e.starved.Load()
	}
	if after(100, stall/4) || after(1, time.Minute) || !after(4, time.Second) || after(1000, stall/4) {
		t.Errorf("starved is %v", e.starved.Load())
	}
	e.atWork.Store(true)
	if after(10, time.Second) {
		t.Error("a node that is at work is starved")
	}
}

func TestEffortFollowsAFreezeAtOnce(t *testing.T) {
	var e cpuMonitor
	now, used := time.Now(), time.Duration(0)
	run := func(steps int, step time.Duration, cores float64) bool {
		for range steps {
			now, used = now.Add(step), used+time.Duration(cores*float64(step))
			e.noteUsage(now, used)
		}
		return e.atWork.Load()
	}
	if !run(8, longestRound, 0.5) || !run(8, longestRound, 8) || run(1, usageSpan, 0.01) || run(20, longestRound, 0.2) {
		t.Errorf("at %.2f cores, at work is %v", e.cores, e.atWork.Load())
	}
}
