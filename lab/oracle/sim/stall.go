package sim

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// stall makes a commit, and has clients close queries before and after it. Each must be dropped on time.
func (w *world) stall(step cases.Step) {
	if !step.Stall.Rough {
		w.calm()
	}
	w.closeSome()
	w.stalled = step.Stall
	defer func() { w.stalled = nil }()
	w.commit(step, nil)
	w.work(func() {})
	w.closeSome()
	w.work(func() {})
	// A client closes nothing before its first patch.
	owed := slices.DeleteFunc(slices.Clone(w.clients), func(c *simClient) bool { return !c.core.Status().Live })
	w.pass(cases.Grace)
	for range 3 { // for the hold and the gap
		w.work(func() {})
		w.pass(time.Duration(w.Knobs.GapMS) * time.Millisecond)
	}
	w.work(func() {})
	for _, c := range owed {
		for id := range c.closedAt {
			if c.synced[id] != nil {
				cases.Fail("late drop", "client %d still has query %d after its grace period", c.number, id)
			}
		}
	}
	w.Counts["stalls"]++
}

func (w *world) closeSome() {
	for _, c := range w.clients {
		if len(c.open) > 1 && w.rand.IntN(3) == 0 {
			c.closeQuery(w.rand.IntN(len(c.open)))
		}
	}
}

// available returns how much of its log a node may apply.
func (n *simNode) available() int {
	if n.stalled != nil && n.stalled.Partway {
		return max(len(n.log)-1, 0)
	}
	return len(n.log)
}
