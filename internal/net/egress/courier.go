package egress

import (
	"time"

	"github.com/levada-sync/levada/internal/net/wire"
)

// Courier lets a goroutine that makes patches write them too. They are then still in its core's cache, no sender has to be
// woken, and it leaves the engine's lock to others for as long as the writes take. A Courier belongs to one goroutine.
//
// It never waits. While the link is short, it leaves the frames to the senders, which do. So it does on a starved node,
// where a socket counts as unserved until the task that made its patch has ended.
type Courier struct {
	outbox *Outbox
	writer *wire.Writer
	batch  []*Socket
	begun  bool
}

// NewCourier returns a Courier that has not begun.
func (o *Outbox) NewCourier() *Courier { return &Courier{outbox: o, writer: wire.NewWriter()} }

// Begin promises a call of Deliver within a moment. Until then, new frames wake a sender only if they are vital, or many.
func (c *Courier) Begin() {
	if !c.begun {
		c.begun = true
		c.outbox.promised.Add(1)
	}
}

// Deliver writes one batch of the frames that are due first, and wakes a sender for any others. It does nothing unless
// the courier has begun.
func (c *Courier) Deliver() {
	if !c.begun {
		return
	}
	o, left := c.outbox, c.takeBatch()
	if len(c.batch) == 0 {
		return
	}
	if pacedWrites, sample := o.write(c.writer, c.batch); pacedWrites > 0 {
		if o.Link.charge(time.Now(), pacedWrites, sample, left >= burstLength) > 0 || o.Link.mustWait(time.Now()) {
			o.linkIsShort.Store(true)
		}
	}
	clear(c.batch)
	c.batch = c.batch[:0]
	o.delivering.Add(-1)
	o.running.Done()
}

// takeBatch ends the promise of Begin, and returns how many sockets are left.
func (c *Courier) takeBatch() (left int) {
	o := c.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	// A batch is paid for once it has been written, so the writers at one time bound how far the link's pace is overrun.
	mayWrite := !o.stopped && !o.linkIsShort.Load() && !o.cfg.Starved.Load()
	if mayWrite && o.delivering.Load() < maxSenders && o.waiting() > 0 {
		c.batch = o.fill(c.batch)
		o.delivering.Add(1)
		o.running.Add(1)
	}
	// Others' promises count only if this courier could write, or a chain of them that cannot would keep every sender asleep.
	others := o.promised.Add(-1) > 0 && len(c.batch) > 0
	if c.begun, left = false, o.waiting(); left > 0 && o.awake == 0 && !others {
		o.work.Signal()
	}
	return left
}
