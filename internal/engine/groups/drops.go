package groups

import (
	"sync/atomic"
	"time"
)

// Drops tells any goroutine when the next drop is owed to one client, without the hub's lock and however stuck the hub is.
type Drops struct {
	next atomic.Int64 // the earliest end of a grace period that a hub knows of and the client does not, or 0

	posted      atomic.Int32 // closes that are on their way to the hub
	firstPosted atomic.Int64 // no later than the end of any of their grace periods
}

// Posted takes note of a close that the hub has yet to hear. One goroutine at a time may call it.
func (d *Drops) Posted(expires time.Duration) {
	if d.posted.Load() == 0 {
		d.firstPosted.Store(int64(expires))
	}
	d.posted.Add(1)
}

// Heard follows each Posted, once Group.Close has returned.
func (d *Drops) Heard() { d.posted.Add(-1) }

// Overdue reports whether a drop is due and has not been sent.
func (d *Drops) Overdue(now time.Duration) bool {
	if d.posted.Load() > 0 && d.firstPosted.Load() <= int64(now) {
		return true
	}
	next := d.next.Load()
	return next != 0 && next <= int64(now)
}

func (d *Drops) add(expires time.Duration) {
	if d != nil && d.next.Load() == 0 {
		d.next.Store(int64(max(expires, 1)))
	}
}

func (d *Drops) sentAllBut(closed []*subscription) {
	switch {
	case d == nil:
	case len(closed) == 0:
		d.next.Store(0)
	default:
		d.next.Store(int64(max(closed[0].expires, 1)))
	}
}
