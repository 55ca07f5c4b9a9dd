package egress

import (
	"sync"
	"time"
)

const (
	// The mean is over so much time in bursts, and is not told until a tenth of that has been seen.
	throughputSpan = 3 * time.Second
	throughputLife = 5 * time.Minute // after the last burst
)

// throughput is how fast a node really writes while thousands of sockets wait, whether its link or its cores set that.
// Any goroutine may use it.
type throughput struct {
	mu      sync.Mutex
	writes  float64
	spent   time.Duration
	at      time.Time // of the latest batch of a burst
	goingOn bool
}

func (t *throughput) add(now time.Time, writes int, burst bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.goingOn {
		t.writes, t.spent = t.writes+float64(writes), t.spent+now.Sub(t.at)
	}
	t.goingOn = burst
	if burst {
		t.at = now
	}
	if t.spent > throughputSpan {
		t.writes, t.spent = t.writes*throughputSpan.Seconds()/t.spent.Seconds(), throughputSpan
	}
}

// rate returns writes a second, or 0 if that is not known.
func (t *throughput) rate(now time.Time) float64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.spent < throughputSpan/10 || now.Sub(t.at) > throughputLife {
		return 0
	}
	return t.writes / t.spent.Seconds()
}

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
