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
