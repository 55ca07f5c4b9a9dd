package egress

import (
	"sync"
	"time"
)

const (
	// frameCost is what a frame counts against a sender's time. It is twice what making and writing one takes,
	// since the sender's core has other work.
	frameCost = 20 * time.Microsecond
	// crowdingSpan is the time over which the use of the link and the senders is averaged: long enough to span bursts.
	crowdingSpan = 5 * time.Second

	// Between these shares of the link's or the senders' time, the hold grows to crowdedHold, which leaves room for bursts.
	roomy, crowded = 0.25, 0.45
	crowdedHold    = 80 * time.Millisecond
	// From busy until that is nearly used up, it grows by shortHold more.
	busy, short = 0.65, 0.95
	shortHold   = 300 * time.Millisecond
)

// Hold returns how long a change should wait for others to share its frame. That trades delay for fewer frames, but
// only as they get scarce, and most while a burst needs them.
func (o *Outbox) Hold() time.Duration {
	now := time.Now()
	return holdFor(max(o.Link.Crowding(now), o.used.share(now)), o.bursting.Load())
}

// Crowded reports whether the node has little of its link to spare.
func (o *Outbox) Crowded() bool { return o.Link.Crowding(time.Now()) > busy }

func holdFor(used float64, bursting bool) time.Duration {
	part := func(of time.Duration, from, to float64) time.Duration {
		return time.Duration(min(max((used-from)/(to-from), 0), 1) * float64(of))
	}
	hold := part(crowdedHold, roomy, crowded)
	if bursting {
		hold *= 2
	}
	return hold + part(shortHold, busy, short)
}

// duty is how much of the time something has been in use lately. Any goroutine may use it.
type duty struct {
	mu       sync.Mutex
	mean     float64
	averaged time.Time
	since    time.Duration
}

func (u *duty) add(used time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.since += used
}

// share returns a running mean, from 0 to 1.
func (u *duty) share(now time.Time) float64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	if passed := now.Sub(u.averaged); passed > 0 {
		u.mean += (float64(u.since) - u.mean*float64(passed)) / float64(max(passed, crowdingSpan))
		u.averaged, u.since = now, 0
	}
	return min(u.mean, 1)
}
