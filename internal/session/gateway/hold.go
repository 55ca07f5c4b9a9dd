package gateway

import "time"

// While so many clients wait to be loaded, the cores that frames would take are better spent on them.
const stormLength, stormHold = 512, 200 * time.Millisecond

// Hold returns how long a change should wait for others to share its frame.
func (s *Server) Hold() time.Duration {
	hold := s.outbox.Hold()
	if s.admission.Competing() > stormLength {
		return max(hold, stormHold)
	}
	return hold
}

// Crowded reports whether the node has little of its link to spare.
func (s *Server) Crowded() bool { return s.outbox.Crowded() }
