package cores

import (
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

// A collection takes all the time that a crowd of arriving clients would get, for about a second. So it waits until the crowd
// has been served, as far as memory allows. See journal/2561-crowd-mode.md.

var crowdedUntil atomic.Int64 // an uptime

// Crowded says that a crowd of clients waits for the cores. It counts for a moment, in which chores are put off.
func Crowded() {
	const moment = 200 * time.Millisecond
	now := clock.Uptime()
	if before := time.Duration(crowdedUntil.Swap(int64(now + moment))); before <= now && spaced.Load() {
		go setPace() // which stops the world, and the caller's heartbeats must not wait for that
	}
	Rush()
}

func isCrowded() bool { return clock.Uptime() < time.Duration(crowdedUntil.Load()) }

// crowdRoom returns how much more garbage is allowed beside a crowd. A fifth as many clients again make about twice the live
// heap. The node's copy leaves an eighth of the spare memory unused.
func crowdRoom(live uint64, spare int64) uint64 { return min(3*live, uint64(max(spare, 0))/8) }
