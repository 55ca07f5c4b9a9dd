package gateway

import (
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/session/admit"
)

const (
	// A process counts as at work if it has used minWorkingCores of a core, on average over about usageSpan.
	minWorkingCores = 1.0 / 3
	usageSpan       = time.Second

	// A process that is not at work counts as starved if it has lately been kept from running for longer than stall,
	// more than fewStalls times.
	stall       = 100 * time.Millisecond
	fewStalls   = 2
	stallCounts = 5 * time.Second // how long each stall is remembered
)

var errStarved = admit.Overloaded(5*time.Second, "this node gets too little processor time to serve its clients")

// isUnserved reports whether the node must withhold this socket's heartbeats, because they would be a lie.
//
// A client takes a heartbeat to mean that the node is serving it. But a node that gets almost no processor time can
// still send heartbeats while it fails to drop a closed query, or to read the message that closes one. If it is late
// with either, and is not even at work, it stays silent. The client then goes to another node, which ends the closed
// query too.
//
// A node that is at work keeps its clients, however late it is. In an overload, a migration or a huge transaction they
// would only come back and add to the work.
//
// Nor does a moment's lateness count. An active client waits only three rounds for a heartbeat that is due, and on a busy
// machine a message can wait that long for the engine's lock.
func (c *session) isUnserved() bool {
	if c.lateness() <= c.server.heartbeats.mayBeLate {
		return false
	}
	c.server.counters.withheld.Add(1)
	return true
}

// mayCountAsUnserved reports whether the node's last good look at the socket will be too old for a heartbeat that is due at
// some uptime, and comes a round late.
func (c *session) mayCountAsUnserved(due time.Duration) bool {
	plan := &c.server.heartbeats
	return !c.server.cpu.atWork.Load() && due+plan.round-time.Duration(c.servedAt.Load()) > plan.mayBeLate
}

// lateness returns for how long at most the node has owed the client a drop or a hearing, going by its last look at which it
// owed neither. It returns 0 on a node that is at work.
func (c *session) lateness() time.Duration {
	if c.server.cpu.atWork.Load() || !c.joined.Load() {
		return 0
	}
	now := uptime() // before the look, in case the goroutine then stands still
	if !c.reader.input.unheard() && !c.group.Overdue() {
		c.servedAt.Store(int64(now))
		return 0
	}
	return uptime() - time.Duration(c.servedAt.Load())
}

// cpuMonitor tells whether the process is at work, and whether it is starved. Only the heartbeat loop may call its
// methods, but any goroutine may read those two answers.
type cpuMonitor struct {
	atWork, starved atomic.Bool

	cores float64 // a running mean
	at    time.Time
	used  time.Duration

	woke        time.Time
	stallsCount time.Time // until when
}

func (e *cpuMonitor) noteUsage(now time.Time, used time.Duration) {
	passed := now.Sub(e.at)
	e.cores += (float64(used-e.used) - e.cores*float64(passed)) / float64(max(passed, usageSpan))
	e.at, e.used = now, used
	e.atWork.Store(e.cores >= minWorkingCores)
}

// noteWake must be called far more often than once in a stall, so that a long gap between two calls shows one.
func (e *cpuMonitor) noteWake(now time.Time) {
	counted := max(e.stallsCount.Sub(now), 0)
	if !e.woke.IsZero() && now.Sub(e.woke) > stall {
		counted = min(counted+stallCounts, 2*fewStalls*stallCounts)
	}
	e.woke, e.stallsCount = now, now.Add(counted)
	if starved := counted > fewStalls*stallCounts && !e.atWork.Load(); starved != e.starved.Load() {
		e.starved.Store(starved)
	}
}
