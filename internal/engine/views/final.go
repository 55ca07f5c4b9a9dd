package views

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/ivm/byrow"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// A repair through several ticks needs each row's net change, for which it reads the row from the copy again (ivm/merge.go). But a
// large commit's ticks seldom change a row twice, and the later ticks can tell that far sooner than the copy.

// mostLaterTicks is how many ticks can be asked about a row in the time that reading it takes.
var mostLaterTicks = threshold.New("ticks that are asked about a row", 24, 1, 3)

// setFinalAside moves those changes of the step's input that need no merging to Input.Final. It takes the hits that gave them.
func (s *step) setFinalAside(hits []hit) {
	if s.in.Earlier == 0 || s.listed != nil || mostLaterTicks.ExceededBy(int(s.tick.number-s.from.number)) {
		return
	}
	again, known := s.changedAgain(hits)
	if !known {
		return
	}
	changes := s.in.Changes
	s.in.Changes, s.in.Earlier = changes[:0], 0
	for _, h := range hits {
		if h.change < 0 {
			continue
		} else if c := &h.tick.Changes[h.change]; again == nil || !again[h.tick.byRow.Name(int(h.change))] {
			s.in.Final = append(s.in.Final, c)
		} else if s.in.Changes = append(s.in.Changes, c); h.tick != s.tick {
			s.in.Earlier++
		}
	}
	clear(changes[len(s.in.Changes):])
}

// changedAgain returns the rows of some hits that a later tick of the step may have changed.
func (s *step) changedAgain(hits []hit) (again map[byrow.Name]bool, known bool) {
	later := make([]*tick, 0, 32)
	for t := s.from; ; t = t.next.Load() {
		if t == nil || t.byRow == nil || t.truncates(s.view.plan) { // it is nil once the view has been restarted
			return nil, false
		} else if later = append(later, t); t == s.tick {
			break
		}
	}
	for _, h := range hits {
		if later = later[h.tick.number+1-later[0].number:]; len(later) == 0 {
			break
		} else if h.change < 0 {
			continue
		}
		name := h.tick.byRow.Name(int(h.change))
		s.fiber.Spent(time.Duration(len(later)) * seekPrice)
		if slices.ContainsFunc(later, func(t *tick) bool { return t.byRow.MayChange(name) }) {
			if again == nil {
				again = map[byrow.Name]bool{}
			}
			again[name] = true
		}
	}
	return again, true
}
