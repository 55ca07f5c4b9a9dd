package cores

import (
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

// Clients make most of a node's garbage, and memory that is spare can buy cores. So the node lends some to the garbage: a little
// for each client, and much for each of a crowd of arrivals, from which a collection would take all its time for about a second.
// See journal/2561-crowd-mode.md and journal/2921-what-a-crowd-is-lent.md.

var (
	clients      atomic.Int64
	crowdedUntil atomic.Int64  // an uptime
	waiting      atomic.Int64  // of the crowd, at the last look
	lentFor      atomic.Int64  // how many of a crowd the present pace allows for
	lent         atomic.Uint64 // bytes, as of the last setPace, without a crowd's
	lentToCommit atomic.Uint64 // likewise, beyond those
)

// Serving says how many clients the node has.
func Serving(n int) { clients.Store(int64(n)) }

// Crowded says that a crowd of clients waits for the cores. Chores are put off until a little after the last call, since the
// end of a crowd brings the patches of every client that was delayed for it.
// One goroutine calls it, with how many are waiting.
func Crowded(crowd int) {
	const moment = 2 * time.Second
	crowdedUntil.Store(int64(clock.Uptime() + moment))
	if waiting.Store(int64(crowd)); int64(crowd) > lentFor.Load() && spaced.Load() {
		lentFor.Store(crowdAllowed())
		go setPace() // which stops the world, and the caller's heartbeats must not wait for that
	}
	Rush()
}

func isCrowded() bool { return clock.Uptime() < time.Duration(crowdedUntil.Load()) }

// crowdAllowed returns for how many of a crowd to lend. It leaves room for a line to grow, since each new pace stops the world.
func crowdAllowed() int64 {
	if !isCrowded() {
		return 0
	}
	return waiting.Load() * 5 / 4
}

// loan returns how much more garbage is allowed. The node's copy leaves an eighth of the spare memory unused.
func loan(live, clients, crowd uint64, spare func() int64) uint64 {
	const (
		forClient  = 12 << 10  // about half of what one keeps live
		forArrival = 100 << 10 // about the garbage of a resume
	)
	wanted := clients*forClient + min(crowd*forArrival, 3*live)
	if wanted == 0 {
		return 0
	}
	return min(wanted, uint64(max(spare(), 0))/8)
}
