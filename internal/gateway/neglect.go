package gateway

import (
	"sync/atomic"
	"time"
)

// A process that has had this much of a core, over about this long, is at work.
const (
	leastEffort = 1.0 / 3
	effortSpan  = time.Second
)

// neglected reports whether the node must not vouch for this socket: it is late with a drop, and is not even at work.
// Then it is frozen, starved or stuck, and beats are all that it can still do. Without them the client goes elsewhere,
// which ends the closed query too.
//
// A node that is at work keeps its clients, however late: in an overload, a migration or a huge transaction they would
// only come back and add to the work.
func (c *session) neglected() bool {
	if c.server.effort.atWork.Load() || !c.joined.Load() || !c.group.Overdue() {
		return false
	}
	c.server.counters.withheld.Add(1)
	return true
}

// effort follows how much the process runs. Only the patrol may look.
type effort struct {
	atWork atomic.Bool

	cores float64 // a running mean
	at    time.Time
	used  time.Duration
}

func (e *effort) look(now time.Time, used time.Duration) {
	passed := now.Sub(e.at)
	e.cores += (float64(used-e.used) - e.cores*float64(passed)) / float64(max(passed, effortSpan))
	e.at, e.used = now, used
	e.atWork.Store(e.cores >= leastEffort)
}
