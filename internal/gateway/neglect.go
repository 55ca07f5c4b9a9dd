package gateway

import (
	"sync/atomic"
	"time"
)

const (
	// A process that has had this much of a core, over about this long, is at work.
	leastEffort = 1.0 / 3
	effortSpan  = time.Second

	// One that is not is starved, if it has lately been kept from running for this long more than a few times.
	stall       = 100 * time.Millisecond
	fewStalls   = 2
	stallCounts = 5 * time.Second // for how long each
)

var errStarved = overloaded(overloadRetry, "this node gets too little processor time to serve its clients")

// neglected reports whether the node must not vouch for this socket: it is late with a drop, or has yet to hear what
// may be a close, and is not even at work. If that lasts it is frozen, starved or stuck, and beats are all that it can
// still do. Without them the client goes elsewhere, which ends the closed query too.
//
// A node that is at work keeps its clients, however late: in an overload, a migration or a huge transaction they would
// only come back and add to the work.
func (c *session) neglected() bool {
	if c.server.outbox.effort.atWork.Load() || !c.joined.Load() || !c.input.unheard() && !c.group.Overdue() {
		return false
	}
	c.server.counters.withheld.Add(1)
	return true
}

// mayWrite is asked only on a starved node, where any goroutine can stand still for seconds while others go on. So the
// patches of a socket that it neglects are held like its beats, and by the very goroutine that would write them.
func (s *socket) mayWrite() bool {
	neglected := s.neglected != nil && s.neglected()
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.queued == nil || s.writing || s.flushed != nil:
		return true
	case s.queued.since == 0:
		s.queued.since = time.Since(processStart)
	case time.Since(processStart)-s.queued.since > s.outbox.mostHeld:
		s.queued = nil
		s.closeLocked(errStarved)
		return true
	}
	s.held.Store(neglected)
	return !neglected
}

// offerAgain gives the senders the frames that mayWrite has held.
func (s *socket) offerAgain() {
	if s.held.Load() && s.held.Swap(false) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.queued != nil && !s.writing {
			s.outbox.push(s, s.urgency)
		}
	}
}

// effort follows how much the process runs. Only the patrol may call its methods.
type effort struct {
	atWork, starved atomic.Bool

	cores float64 // a running mean
	at    time.Time
	used  time.Duration

	woke        time.Time
	stallsCount time.Time // until when
}

func (e *effort) look(now time.Time, used time.Duration) {
	passed := now.Sub(e.at)
	e.cores += (float64(used-e.used) - e.cores*float64(passed)) / float64(max(passed, effortSpan))
	e.at, e.used = now, used
	e.atWork.Store(e.cores >= leastEffort)
}

// wake is called far more often than once in a stall, as long as the process runs.
func (e *effort) wake(now time.Time) {
	counted := max(e.stallsCount.Sub(now), 0)
	if !e.woke.IsZero() && now.Sub(e.woke) > stall {
		counted = min(counted+stallCounts, 2*fewStalls*stallCounts)
	}
	e.woke, e.stallsCount = now, now.Add(counted)
	if starved := counted > fewStalls*stallCounts && !e.atWork.Load(); starved != e.starved.Load() {
		e.starved.Store(starved)
	}
}
