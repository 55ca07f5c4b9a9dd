package egress

import (
	"sync"
	"time"
)

// crowdingSpan is the time over which the use of the link is averaged: long enough to span bursts.
const crowdingSpan = 5 * time.Second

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
