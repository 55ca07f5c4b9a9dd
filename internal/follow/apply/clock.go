package apply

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

// reached notes a commit whose time is by Postgres's clock for sure, as a heartbeat's is, and returns its age.
func (c *clock) reached(commit, now time.Time) time.Duration {
	if commit.UnixNano()+c.skew.Load() > int64(now.Sub(c.start)) { // no commit comes from the future
		c.compare(commit, now)
	}
	c.current.Store(commit.UnixNano() + c.skew.Load())
	return c.behind(now)
}

// passed is reached for any other commit. One that a logical subscriber has applied has the time of its origin, which may
// be days off. So it can only move the copy forward, at most to now, and the next heartbeat puts that right.
func (c *clock) passed(commit, now time.Time) time.Duration {
	age := c.age(commit, now)
	c.current.Store(int64(now.Sub(c.start) - age))
	return age
}

// age is for a commit that comes after the copy's version, and so cannot be older than that.
func (c *clock) age(commit, now time.Time) time.Duration {
	return min(c.behind(now), max(0, now.Sub(c.start)-time.Duration(commit.UnixNano()+c.skew.Load())))
}

func (c *clock) behind(now time.Time) time.Duration {
	return max(0, now.Sub(c.start)-time.Duration(c.current.Load()))
}
