package groups

import (
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// stream is the gateway of a full node: it lets a new user in whenever one of its turns is free. Each has one scanAll.
type stream struct {
	*node
	loading []*device
}

// until returns how long it takes for something to be done, but gives up after a minute.
func (s *stream) until(done func() bool) time.Duration {
	const turns = 96
	began := s.now()
	for ; !done() && s.now() < began+time.Minute; s.runFor(time.Millisecond) {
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
			atMost(t, "the wait", s.until(n.scan(999, 20).answered(0)), 2500*time.Millisecond)
		})
	}
}

func TestArrivalsDoNotProlongTheCostlyWorkOfAConnectedClient(t *testing.T) {
	n := newNode(t, slowReads(100))
	n.notices(75)
	n.insert("member", 1, func(int) []int { return []int{2, 1} })
	n.insert("task", 300, func(i int) []int { return []int{i, 1 + i%2, i} })
	d := n.connect(1)
	d.open(preload, 1)
	n.wait(time.Minute)
	s := stream{node: n}
	s.until(n.scan(999, 2).answered(0))

	atMost(t, "a costly open", s.until(d.answered(d.open(preload, 2))), 4*time.Second)
	n.advance(n.op(row.Insert, "member", 1, 1))
	atMost(t, "a grant of access", s.until(d.isCurrent), 4*time.Second)
	n.expect("its rows", d.rows(), 300)
}
