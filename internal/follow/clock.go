package follow

import (
	"sync/atomic"
	"time"
)

// clock tells how old a commit is without trusting Postgres's clock to agree with ours.
// Times here are nanoseconds since start on the monotonic clock. Any goroutine may use it.
type clock struct {
	start   time.Time
	skew    atomic.Int64 // our time, less Postgres's Unix time at the same moment
	current atomic.Int64 // when the copy's version was Postgres's
}

// compare notes what Postgres's clock said at about now.
func (c *clock) compare(theirs, now time.Time) {
	c.skew.Store(int64(now.Sub(c.start)) - theirs.UnixNano())
}

// reached notes the copy's latest commit, and returns its age.
func (c *clock) reached(commit, now time.Time) time.Duration {
	if commit.UnixNano()+c.skew.Load() > int64(now.Sub(c.start)) { // no commit comes from the future
		c.compare(commit, now)
	}
	c.current.Store(commit.UnixNano() + c.skew.Load())
	return c.behind(now)
}

func (c *clock) age(commit, now time.Time) time.Duration {
	return max(0, now.Sub(c.start)-time.Duration(commit.UnixNano()+c.skew.Load()))
}

func (c *clock) behind(now time.Time) time.Duration {
	return max(0, now.Sub(c.start)-time.Duration(c.current.Load()))
}
