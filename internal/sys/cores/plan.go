package cores

import (
	"math"
	"time"
)

const (
	// Work that has waited this long for a core brings them all, until none has for a calm. A busy node's ticks are as
	// far apart, and their work comes all at once.
	longestWait = 25 * time.Millisecond
	calm        = 80 * time.Millisecond

	// The same work takes less time on fewer cores, so one is worth trying for a little more than one's worth.
	workPerCore = 1.05
	busySpan    = 2 * time.Second

	// A number of cores that keeps work waiting more often than this, beyond a few times, is not tried for a while.
	waitEvery    = time.Second
	waitsAllowed = 3
	notTried     = 10 * time.Second
	// Waits that mostSpare cores beyond the work do not end have another cause, such as a machine that is full. More cores
	// would only add to that. See journal/2920-a-node-on-a-full-machine.md.
	mostSpare = 1
)

// plan decides how many cores to use. It has no clock of its own.
type plan struct {
	most, now int
	least     int           // fewer were not enough
	leastEnds time.Duration // when one fewer is tried again
	calmAt    time.Duration
	waitsPaid time.Duration // when the waits so far will have been forgiven

	busy     float64 // cores, as a running mean
	at, used time.Duration
}

func newPlan(most int) *plan { return &plan{most: most, now: most, least: 1, busy: float64(most)} }

func (p *plan) rush(now time.Duration) int {
	p.now, p.calmAt = p.most, now+calm
	return p.now
}

// look takes how long work has just had to wait, and the processor time that has been used in all.
func (p *plan) look(now, waited, used time.Duration) int {
	passed := now - p.at
	p.busy += (float64(used-p.used) - p.busy*float64(passed)) / float64(max(passed, busySpan))
	p.at, p.used = now, used
	if now >= p.leastEnds && p.least > 1 {
		p.least, p.leastEnds = p.least-1, now+notTried
	}
	needed := max(int(math.Ceil(p.busy/workPerCore)), 1)
	p.least = min(p.least, needed+mostSpare)
	switch enough := max(needed, p.least); {
	case waited > longestWait:
		p.blame(now)
		return p.rush(now)
	case now >= p.calmAt && (p.now == p.most || enough < p.now):
		p.now = min(enough, p.most)
	}
	return p.now
}

func (p *plan) blame(now time.Duration) {
	if p.now == p.most {
		return
	}
	if p.waitsPaid = max(p.waitsPaid, now) + waitEvery; p.waitsPaid > now+waitsAllowed*waitEvery {
		p.least, p.leastEnds, p.waitsPaid = p.now+1, now+notTried, now+(waitsAllowed-1)*waitEvery
	}
}
