package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/protocol"
)

func TestAStarvedNodeVouchesForNoSocketThatItOwesADrop(t *testing.T) {
	var atWork atomic.Bool
	r := newRig(t, func(cfg *Config) {
		cfg.Beat = 20 * time.Millisecond
		cfg.timeUsed = func() time.Duration {
			if atWork.Load() {
				return time.Since(processStart) + time.Hour
			}
			return 0
		}
	})
	connect := func(user int) (*peer, *joined) { // a beat may come before the welcome
		p := r.greet(helloOf(user))
		g := receive(t, r.joins)
		g.Loaded()
		return p, g
	}
	// beatsBefore marks the present moment on a socket, and reads up to there.
	beatsBefore := func(p *peer, g *joined) (beats int) {
		for g.Socket.Send(&protocol.NeedKeys{}); ; {
			switch p.message().(type) {
			case *protocol.Beat:
				beats++
			case *protocol.NeedKeys:
				return beats
			}
		}
	}
	owed, owedGroup := connect(1)
	other, otherGroup := connect(2)
	owedGroup.overdue.Store(true)
	eventually(t, func() bool { return r.Stats()["beats_withheld"] > 0 }, func() any { return r.Stats() })
	beatsBefore(owed, owedGroup)
	beatsBefore(other, otherGroup)
	for range 5 {
		expect[*protocol.Beat](other)
	}
	if n := beatsBefore(owed, owedGroup); n > 0 {
		t.Errorf("a socket that was owed a drop had %d beats", n)
	}

	owedGroup.overdue.Store(false)
	expect[*protocol.Beat](owed)
	owedGroup.overdue.Store(true)
	atWork.Store(true)
	for range 5 {
		expect[*protocol.Beat](owed)
	}
}

func TestEffortFollowsAFreezeAtOnce(t *testing.T) {
	var e effort
	now, used := time.Now(), time.Duration(0)
	run := func(steps int, step time.Duration, cores float64) bool {
		for range steps {
			now, used = now.Add(step), used+time.Duration(cores*float64(step))
			e.look(now, used)
		}
		return e.atWork.Load()
	}
	if !run(8, longestRound, 0.5) || !run(8, longestRound, 8) || run(1, effortSpan, 0.01) || run(20, longestRound, 0.2) {
		t.Errorf("at %.2f cores, at work is %v", e.cores, e.atWork.Load())
	}
}
