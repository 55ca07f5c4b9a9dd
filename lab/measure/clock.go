package measure

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Time is microseconds since 1970 by Postgres's clock, which stamps the commits, less any steps of it during the run.
type Time int64

// Second is a whole second of that clock.
type Second int64

// Second returns the second that t is in.
func (t Time) Second() Second { return Second(t / 1e6) }

// Add returns a later time.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// MS returns the milliseconds since an earlier time.
func (t Time) MS(earlier Time) float64 { return float64(t-earlier) / 1000 }

// Start returns when the second begins.
func (s Second) Start() Time { return Time(s) * 1e6 }

const keptReadings = 30

// Clock follows a remote clock. Of its latest readings it trusts the one with the shortest round trip, and it runs on
// this machine's monotonic clock, so setting the date here does not move it.
type Clock struct {
	origin time.Time
	offset atomic.Int64 // the remote time at origin

	mu       sync.Mutex
	readings []reading
	doubt    time.Duration
}

type reading struct {
	offset Time
	doubt  time.Duration
}

// NewClock returns a clock that shows this machine's time until it has a reading.
func NewClock() *Clock {
	c := &Clock{origin: time.Now()}
	c.offset.Store(c.origin.UnixMicro())
	return c
}

// Adjust takes a remote time that was read between two local times, and is itself in doubt by so much.
func (c *Clock) Adjust(asked, answered time.Time, remote Time, doubt time.Duration) {
	half := answered.Sub(asked) / 2
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readings = append(c.readings, reading{remote.Add(-asked.Add(half).Sub(c.origin)), half + doubt})
	c.readings = c.readings[max(0, len(c.readings)-keptReadings):]
	best := slices.MinFunc(c.readings, func(a, b reading) int { return cmp.Compare(a.doubt, b.doubt) })
	c.offset.Store(int64(best.offset))
	c.doubt = best.doubt
}

// Doubt returns how wrong the clock can be, either way.
func (c *Clock) Doubt() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.doubt
}

// At converts a local time.
func (c *Clock) At(local time.Time) Time { return Time(c.offset.Load()).Add(local.Sub(c.origin)) }

// Now reads the clock.
func (c *Clock) Now() Time { return c.At(time.Now()) }

// Until returns how long it is until t.
func (c *Clock) Until(t Time) time.Duration { return time.Duration(t-c.Now()) * time.Microsecond }

// Sleep reports whether the time passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}

// Wall returns the same moment as a time.Time.
func (t Time) Wall() time.Time { return time.UnixMicro(int64(t)) }
