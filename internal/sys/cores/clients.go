package cores

import (
	"context"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/slab"
)

// Clients make most of a node's garbage, and memory that is spare can buy cores. So the node lends some to the
// garbage: for each client, and for each of a crowd of arrivals, from which a collection would take about a second.
// See journal/2921-what-a-crowd-is-lent.md and journal/3580-collecting-less-often.md.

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

// holdings is what a loan goes by, in bytes.
type holdings struct {
	clients        uint64 // a count
	live, slabs    uint64
	room, unmapped int64 // see mapped.Spare
}

func presentHoldings() holdings {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	const leastHeap = 4 << 20 // the runtime's own, which it scales by the percentage
	h := holdings{clients: uint64(clients.Load()), live: max(live[0].Value.Uint64(), leastHeap), slabs: uint64(slab.Taken())}
	if h.clients > 0 || isCrowded() {
		h.room, h.unmapped = mapped.Spare()
	}
	return h
}

// share is how much of some spare memory a loan may take. The node's copy leaves as much unused.
func share(spare int64) uint64 { return uint64(max(spare, 0)) / 8 }

// loan returns how much more garbage is allowed. A small one is worth some pages of a copy. A large one is not, and
// only fills what the clients leave of their allowance.
func (h holdings) loan(crowd uint64) uint64 {
	const (
		forClient  = 12 << 10  // about half of what one keeps live
		forArrival = 100 << 10 // about the garbage of a resume
		allowance  = 140 << 10 // of the 200 KB that an operator gives a client; the rest is for peaks
		mostEach   = 64 << 10  // since an app with small clients may have large peaks
	)
	small := min(h.clients*forClient+min(crowd*forArrival, 3*h.live), share(h.room))
	allowed, taken := h.clients*allowance, h.live+garbageRoom(h.live)+h.slabs
	return max(small, min(allowed-min(taken, allowed), h.clients*mostEach, share(h.unmapped)))
}

// keepLoanCurrent follows the clients, and the memory that other processes take. Collections alone are too far apart.
func keepLoanCurrent(ctx context.Context) {
	const reviewEvery = 2 * time.Second
	clock.Every(ctx, reviewEvery, func() {
		if spaced.Load() && isStale(lent.Load(), presentHoldings().loan(0)) {
			setPace()
		}
	})
}

// isStale lets small changes pass, since each new pace stops the world.
func isStale(lent, due uint64) bool {
	return max(lent, due)-min(lent, due) > max(lent/4, leastGarbage/4)
}
