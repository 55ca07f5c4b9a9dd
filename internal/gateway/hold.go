package gateway

import "time"

const (
	// Between these shares of the link's time, the hold grows to crowdedHold, which leaves room for bursts.
	roomy, crowded = 0.25, 0.45
	crowdedHold    = 80 * time.Millisecond
	// From busy until the link is nearly used up, it grows by shortHold more.
	busy, short = 0.65, 0.95
	shortHold   = 300 * time.Millisecond
	// While so many clients wait to be loaded, the cores that frames would take are better spent on them.
	stormLength, stormHold = 512, 200 * time.Millisecond
)

// Hold returns how long a change should wait for others to share its frame. That trades delay for fewer frames, but
// only as they get scarce, and most while a burst needs them.
func (s *Server) Hold() time.Duration {
	hold := holdFor(s.outbox.pace.crowding(time.Now()), s.outbox.bursting.Load())
	if s.admission.waiting.Load() > stormLength {
		return max(hold, stormHold)
	}
	return hold
}

// Crowded reports whether the node has little of its link to spare.
func (s *Server) Crowded() bool { return s.outbox.pace.crowding(time.Now()) > busy }

func holdFor(used float64, bursting bool) time.Duration {
	part := func(of time.Duration, from, to float64) time.Duration {
		return time.Duration(min(max((used-from)/(to-from), 0), 1) * float64(of))
	}
	hold := part(crowdedHold, roomy, crowded)
	if bursting {
		hold *= 2
	}
	return hold + part(shortHold, busy, short)
}
