package cores

import (
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

// A large change makes garbage, and so tends to bring on a collection just when its clients need every core. So the collection
// waits for the end of such a burst, though not until the runtime would start it. See journal/1241-where-a-large-change-waits.md.

var burstUntil atomic.Int64 // an uptime

// Burst is Rush for work that clients wait for.
func Burst() {
	const moment = 100 * time.Millisecond // its last patches have yet to be made and sent
	burstUntil.Store(int64(clock.Uptime() + moment))
	Rush()
}

// presentRoom is garbageRoom, or more during a burst.
func presentRoom(live uint64) uint64 {
	if clock.Uptime() < time.Duration(burstUntil.Load()) {
		return garbageRoom(live) * (1 + backstop) / 2
	}
	return garbageRoom(live)
}
