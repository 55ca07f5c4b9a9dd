package cores

import (
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

// A large change tends to bring on chores just when its clients need every core: a collection for its garbage, and a flush and
// merges for its rows. So those wait for the end of such a burst. See journal/2780-chores-wait-for-a-burst.md.

// Uptimes.
var burstUntil, largeUntil atomic.Int64

// longestPause bounds for how long bursts put off one chore.
const longestPause = time.Second

// Burst is Rush for work that clients wait for.
func Burst() {
	const moment = 100 * time.Millisecond // its last patches have yet to be made and sent
	burstUntil.Store(int64(clock.Uptime() + moment))
	Rush()
}

// LargeCommit is Burst for the rows of a large commit, whose garbage is lent memory.
func LargeCommit() {
	now := clock.Uptime()
	if before := time.Duration(largeUntil.Swap(int64(now + longestPause))); before <= now && spaced.Load() {
		go setPace() // which stops the world
	}
	Burst()
}

func isBursting() bool    { return clock.Uptime() < time.Duration(burstUntil.Load()) }
func inLargeCommit() bool { return clock.Uptime() < time.Duration(largeUntil.Load()) }

// commitLoan returns how much more garbage a large commit may make. It goes by the clients, as a collection's work does.
func commitLoan(clients uint64, room int64) uint64 {
	const forClient = 40 << 10
	return min(clients*forClient, share(room))
}

// presentRoom is garbageRoom, or more during a burst. It always stays short of the runtime's threshold.
func presentRoom(live uint64) uint64 {
	switch {
	case !isBursting():
		return garbageRoom(live)
	case inLargeCommit():
		return garbageRoom(live)*(1+backstop)/2 + lentToCommit.Load()
	}
	return garbageRoom(live) * (1 + backstop) / 2
}

// Chore is some work in the background that gives way to bursts. It belongs to one goroutine, and the zero Chore is ready.
type Chore struct{ paused time.Duration }

// Pause returns when there is no burst, the chore has become urgent, or it has been put off for long enough.
func (c *Chore) Pause(urgent func() bool) {
	const step = 4 * time.Millisecond
	for ; c.paused < longestPause && isBursting() && !urgent(); c.paused += step {
		time.Sleep(step)
	}
}
