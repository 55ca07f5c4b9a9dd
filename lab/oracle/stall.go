package oracle

import (
	"slices"
	"time"
)

// Stall is how the nodes stand still after a commit, for longer than a grace period.
type Stall struct {
	Partway bool `json:"partway,omitempty"` // they do not get the last piece of the commit
	Shut    bool `json:"shut,omitempty"`    // they hydrate no view, and if it is also rough they repair none
	Rough   bool `json:"rough,omitempty"`   // it begins in the midst of other work
}

// stalls makes some commits of a case stall, and most of its migrations.
func (g *generator) stalls() {
	for i := range g.c.Steps {
		if s := &g.c.Steps[i]; s.Do == doCommit && (g.chance(5) || s.Migration != nil && g.chance(40)) {
			s.Stall = &Stall{Partway: g.chance(30), Shut: g.chance(70), Rough: g.chance(50)}
		}
	}
}

// stall makes a commit, and has clients close queries before and after it. Each must be dropped on time.
func (w *world) stall(step Step) {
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
	w.pass(grace)
	for range 3 { // for the hold and the gap
		w.work(func() {})
		w.pass(time.Duration(w.Knobs.GapMS) * time.Millisecond)
	}
	w.work(func() {})
	for _, c := range owed {
		for id := range c.closedAt {
			if c.synced[id] != nil {
				fail("late drop", "client %d still has query %d after its grace period", c.number, id)
			}
		}
	}
	w.counts["stalls"]++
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
