package egress

import "github.com/levada-sync/levada/internal/sys/clock"

// mayWrite is asked only on a starved node, where any goroutine can stand still for seconds while others go on. A patch
// counts as a heartbeat, so an unserved socket's patches are delayed too, and by the very goroutine that would write them.
// A socket whose frames have waited too long is closed.
func (s *Socket) mayWrite() bool {
	unserved := s.owner.Unserved()
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.queued == nil || s.writing || s.flushed != nil:
		return true
	case s.since == 0:
		s.since = clock.Uptime()
	case clock.Uptime()-s.since > s.outbox.cfg.MostDelayed:
		s.dropQueued()
		s.closeLocked(s.outbox.cfg.ErrStarved)
		return true
	}
	s.delayed.Store(unserved)
	return !unserved
}

// OfferAgain gives the senders the frames that mayWrite has delayed.
func (s *Socket) OfferAgain() {
	if s.delayed.Load() && s.delayed.Swap(false) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.queued != nil && !s.writing {
			s.outbox.push(s, s.priority)
		}
	}
}

// Delayed reports whether a starved node is delaying the socket's frames.
func (s *Socket) Delayed() bool { return s.delayed.Load() }
