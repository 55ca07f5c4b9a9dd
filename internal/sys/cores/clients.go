package cores

import (
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

// Clients make most of a node's garbage, and memory that is spare can buy cores. So the node lends some to the garbage: a little
// for each client, and much beside a crowd of arrivals, from which a collection would take all its time for about a second.
// See journal/2561-crowd-mode.md and journal/2563-longer-delays-under-load.md.

var (
	clients      atomic.Int64
	crowdedUntil atomic.Int64  // an uptime
	lent         atomic.Uint64 // bytes, as of the last setPace, without a crowd's
	lentToCommit atomic.Uint64 // likewise, beyond those
)

// Serving says how many clients the node has.
func Serving(n int) { clients.Store(int64(n)) }

// Crowded says that a crowd of clients waits for the cores. Chores are put off until a little after the last call, since the
// end of a crowd brings the patches of every client that was delayed for it.
func Crowded() {
	const moment = 2 * time.Second
	now := clock.Uptime()
	if before := time.Duration(crowdedUntil.Swap(int64(now + moment))); before <= now && spaced.Load() {
		go setPace() // which stops the world, and the caller's heartbeats must not wait for that
	}
	Rush()
}

func isCrowded() bool { return clock.Uptime() < time.Duration(crowdedUntil.Load()) }

// loan returns how much more garbage is allowed. The node's copy leaves an eighth of the spare memory unused.
func loan(live, clients uint64, crowded bool, spare func() int64) uint64 {
	const forClient = 12 << 10 // about half of what one keeps live
	wanted := clients * forClient
	if crowded {
		wanted += 3 * live // a fifth as many clients again make about twice the live heap
	}
	if wanted == 0 {
		return 0
	}
	return min(wanted, uint64(max(spare(), 0))/8)
}
