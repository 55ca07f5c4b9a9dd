package sched

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

// leaders lets a crowd of costly tasks finish one at a time.
//
// Users who are deep in debt take equal turns, so a thousand of their tasks would all end together, after a thousand times
// the cost of one. If that is beyond their deadline, none ever ends. So a task that has lasted for poolAfter gives every other
// one of its turns to a leader, which is one of those tasks. Other tasks have as many turns as they had.
//
// Whichever task has the turn when no leader is waiting becomes one. The oldest would not do, since it is about to be
// cancelled, nor would the newest, since anybody can keep asking.
type leaders struct {
	fibers []*Fiber      // at most one for each core
	chosen uint          // how many there have been
	needed time.Duration // the work of the last one that finished
}

const (
	// poolAfter is a sixteenth of the Queue's Deadline, if that is less.
	poolAfter = 2 * time.Second
	// A leader leads for twice the work that the last one needed, or for shortestLead, times 1, 2, 1, 4, 1, 2, 1, 8 and so on.
	// A task of any cost then has its chance, and one that never ends takes little.
	shortestLead = 250 * time.Millisecond
)

// turn returns the task that is to have the turn of another.
func (l *leaders) turn(t *Task, now, deadline time.Duration) *Task {
	f := t.fiber
	if f == nil || t.class != Long || now-f.began < min(poolAfter, cmp.Or(deadline/16, poolAfter)) || f.ran < f.leadsUntil {
		return t
	}
	if f.gaveTurn = !f.gaveTurn; !f.gaveTurn {
		return t
	}
	l.fibers = slices.DeleteFunc(l.fibers, func(leader *Fiber) bool { return leader.ran >= leader.leadsUntil })
	for _, leader := range l.fibers {
		if leader.task.state == paused {
			return leader.task
		}
	}
	l.chosen++
	f.leadsUntil, l.fibers = f.ran+max(shortestLead, 2*l.needed)<<bits.TrailingZeros(l.chosen), append(l.fibers, f)
	return t
}

// remove takes a fiber that has ended.
func (l *leaders) remove(f *Fiber) {
	if f.leadsUntil == 0 {
		return
	}
	if l.fibers = slices.DeleteFunc(l.fibers, func(leader *Fiber) bool { return leader == f }); !f.cancelled {
		l.needed = f.ran
	}
}
