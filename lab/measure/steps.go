package measure

import (
	"slices"
	"time"
)

// leastStep is the jump of a remote clock that is taken for a step. A Clock follows smaller ones.
const leastStep = 250 * time.Millisecond

// Steady keeps a Clock by a remote one that may be stepped. The Clock runs on evenly through a step, as a node's timers
// and a user's patience do, and the remote's timestamps are converted instead. One goroutine at a time may use it.
type Steady struct {
	Clock *Clock

	spans     []span
	read      Time // the latest reading
	stamped   Time // the latest timestamp converted
	stampedBy Time // and how far ahead it was
}

// span is a time in which the remote may have been so far ahead of the Clock. The last has no end.
type span struct{ ahead, from, to Time }

// Adjust takes a remote time that was read between two local times, and returns the step that it shows, or 0.
func (s *Steady) Adjust(asked, answered time.Time, remote Time) (step time.Duration) {
	if s.spans == nil {
		s.spans = []span{{}}
	} else {
		last, half := &s.spans[len(s.spans)-1], answered.Sub(asked)/2
		ahead := remote - s.Clock.At(asked.Add(half))
		if by := time.Duration(ahead-last.ahead) * time.Microsecond; by.Abs() > leastStep+half+s.Clock.Doubt() {
			step, last.to = by, s.Clock.At(answered)
			s.spans = append(s.spans, span{ahead: ahead, from: s.read})
		}
	}
	s.Clock.Adjust(asked, answered, remote-s.spans[len(s.spans)-1].ahead, 0)
	s.read = s.Clock.At(asked)
	return step
}

// Convert takes the remote's timestamps in the order in which it made them. If one fits no known span, there may be a
// step that no reading has shown: it is then converted like the one before, and is worth a reading and a second try.
func (s *Steady) Convert(stamp Time, now time.Time) (_ Time, fits bool) {
	for i, span := range slices.Backward(s.spans) {
		if i == len(s.spans)-1 {
			span.to = s.Clock.At(now)
		}
		if t := stamp - span.ahead; t.Add(leastStep) >= max(span.from, s.stamped) && t <= span.to.Add(leastStep) {
			s.stamped, s.stampedBy = max(s.stamped, t), span.ahead
			return t, true
		}
	}
	return stamp - s.stampedBy, false
}
