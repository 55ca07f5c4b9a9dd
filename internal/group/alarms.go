package group

import (
	"container/heap"
	"iter"
	"time"
)

// alarms is a heap. An alarm that an earlier one of its group has replaced stays in it, and is to be ignored.
type alarms []alarm

type alarm struct {
	at    time.Duration
	group *Group
}

// set adds an alarm, unless the group's earliest is no later.
func (a *alarms) set(g *Group, earliest *time.Duration, at time.Duration) {
	if at = max(at, 1); *earliest == 0 || at < *earliest {
		*earliest, *a = at, append(*a, alarm{at, g})
		heap.Fix(a, len(*a)-1)
	}
}

// due takes out the alarms whose time has come.
func (a *alarms) due(now time.Duration) iter.Seq[alarm] {
	return func(yield func(alarm) bool) {
		for len(*a) > 0 && (*a)[0].at <= now {
			first := (*a)[0]
			heap.Pop(a)
			if !yield(first) {
				return
			}
		}
	}
}

func (a alarms) next(latest time.Duration) time.Duration {
	if len(a) == 0 {
		return latest
	}
	return min(a[0].at, latest)
}

// Alarms go in and out in place, since each would be allocated to pass through an interface.

func (a alarms) Len() int           { return len(a) }
func (a alarms) Less(i, j int) bool { return a[i].at < a[j].at }
func (a alarms) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *alarms) Push(any)          { panic("alarms are added by set") }

func (a *alarms) Pop() any {
	last := len(*a) - 1
	(*a)[last], *a = alarm{}, (*a)[:last]
	return nil
}
