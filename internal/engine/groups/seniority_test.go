package groups

import (
	"slices"
	"testing"
	"time"
)

// stream is the gateway of a full node: it lets a new user in whenever one of its turns is free. Each has one scanAll.
type stream struct {
	*node
	loading []*device
}

// until returns how long it takes for a device to get its first patch, but gives up after a minute.
func (s *stream) until(d *device) time.Duration {
	const turns = 96
	began := s.now()
	for ; d.patches == 0 && s.now() < began+time.Minute; s.runFor(time.Millisecond) {
		s.loading = slices.DeleteFunc(s.loading, func(d *device) bool {
			if d.patches > 0 {
				d.group.Leave()
			}
			return d.patches > 0
		})
		for len(slices.DeleteFunc(slices.Clone(s.loading), func(d *device) bool { return d.loaded > 0 })) < turns {
			s.loading = append(s.loading, s.scan(1000+s.clients, 1))
		}
	}
	return s.now() - began
}

// An ordinary load is 3 ms of work here, and the large one has 20 times as much.
func TestLaterArrivalsDoNotProlongALargeLoad(t *testing.T) {
	for name, attackers := range map[string]int{"alone": 0, "behind users who ask for far more": 20} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, slowReads(100))
			n.notices(75)
			for person := range attackers {
				n.scan(person, 500)
			}
			s := stream{node: n}
			atMost(t, "the wait", s.until(n.scan(999, 20)), 2500*time.Millisecond)
		})
	}
}
