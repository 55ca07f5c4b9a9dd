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
	runs   []*Run        // at most one for each core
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
	r := t.run
	if r == nil || t.class != Long || now-r.began < min(poolAfter, cmp.Or(deadline/16, poolAfter)) || r.ran < r.leadsUntil {
		return t
	}
	if r.gaveTurn = !r.gaveTurn; !r.gaveTurn {
		return t
	}
	l.runs = slices.DeleteFunc(l.runs, func(leader *Run) bool { return leader.ran >= leader.leadsUntil })
	for _, leader := range l.runs {
		if leader.task.state == paused {
			return leader.task
		}
	}
	l.chosen++
	r.leadsUntil, l.runs = r.ran+max(shortestLead, 2*l.needed)<<bits.TrailingZeros(l.chosen), append(l.runs, r)
	return t
}

// remove takes a run that has ended.
func (l *leaders) remove(r *Run) {
	if r.leadsUntil == 0 {
		return
	}
	if l.runs = slices.DeleteFunc(l.runs, func(leader *Run) bool { return leader == r }); !r.cancelled {
		l.needed = r.ran
	}
}
