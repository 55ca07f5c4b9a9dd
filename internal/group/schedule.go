package group

import (
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/internal/mapped"
)

const (
	// gather is how long a complete query waits for others of its group that are still opening, to share their patch.
	gather = 25 * time.Millisecond
	// retry is how soon a group is looked at again when it could not be sent a patch.
	retry = 20 * time.Millisecond

	serveBlock  = 32 // groups that are fetched together
	socketLines = 2  // that sending a patch touches

	// A record is written once half a replica's keys have changed, and then only after this long and up to as long
	// again, which spreads out the records of clients that arrive together. Until then the client tracks the difference.
	recordDelay = 5 * time.Second
	recordChurn = 32
	// A group earns a record this often, and can save up two. One that is out of date sooner is not worth its cost,
	// since all that it spares a resuming client is the sending of some keys.
	recordEvery = time.Minute
)

// schedule is the part of a Hub that knows which groups are due.
type schedule struct {
	ready          []*Group // that may have something to send
	alarms, chores alarms
	held           []alarm       // groups that wait out the Hold, with when they began, in that order
	crowdedAt      time.Duration // when enough groups for a burst last had news
}

// clock is when a group was last sent a patch, and when it is next due for something.
type clock struct {
	patched time.Duration
	record  time.Duration // 0 if none is due
	alarm   time.Duration // the earliest that is set for a patch, or 0
	chores  time.Duration // the earliest that is set for the end of a grace period or for a record, or 0
	held    time.Duration // since when its news has been held; 0 if it has not, or released
	ready   bool
}

// wake has the next Flush look at a group.
func (h *Hub) wake(g *Group) {
	if !g.clock.ready {
		g.clock.ready = true
		h.ready = append(h.ready, g)
	}
}

func (h *Hub) alarm(g *Group, at time.Duration) { h.alarms.set(g, &g.clock.alarm, at) }

// plan is an alarm for chores. They are many and far off, and would make the heap of a patch's alarms deep and cold.
func (h *Hub) plan(g *Group, at time.Duration) { h.chores.set(g, &g.clock.chores, at) }

// Due returns how many groups have been given news since the last Flush.
func (h *Hub) Due() int { return len(h.ready) }

// Flush sends every patch and record that is due, and returns when the next may be.
func (h *Hub) Flush(now time.Duration) (next time.Duration) {
	h.now = now
	for a := range h.alarms.due(now) {
		if a.at == a.group.clock.alarm {
			a.group.clock.alarm = 0
			h.wake(a.group)
		}
	}
	for a := range h.chores.due(now) {
		if a.at == a.group.clock.chores {
			h.wake(a.group)
		}
	}
	h.attachDeferred()
	burst := h.bursting()
	if burst {
		h.quietFirst()
	}
	h.endHolds()
	for i := 0; i < len(h.ready); i++ {
		g := h.ready[i]
		if i%serveBlock == 0 {
			h.expect(h.ready[i:min(i+serveBlock, len(h.ready))])
		}
		if !g.ended {
			h.serve(g, burst)
		}
		g.clock.ready, h.ready[i] = false, nil
	}
	h.ready = h.ready[:0]
	h.views.Rows.Sweep()
	next = h.chores.next(h.alarms.next(now + time.Hour))
	if len(h.held) > 0 {
		next = min(next, h.held[0].at+h.Hold)
	}
	return next
}

// expect fetches what serving some groups will touch, in the stages by which each leads to the next. Within a stage the
// waits overlap.
func (h *Hub) expect(groups []*Group) {
	for _, g := range groups {
		mapped.Prefetch(g, hotLines)
	}
	for _, g := range groups {
		mapped.Prefetch(unsafe.SliceData(g.replica.pending), 1)
		mapped.PrefetchBehind(g.socket, socketLines)
	}
	for _, g := range groups {
		for _, id := range g.replica.pending[:min(len(g.replica.pending), keptPending)] {
			g.replica.rows.Expect(id)
			h.views.Rows.Expect(id)
		}
	}
}

func (h *Hub) serve(g *Group, burst bool) {
	c, now := &g.clock, h.now
	if c.chores != 0 && c.chores <= now {
		h.endGraces(g)
	}
	if g.blocked > 0 {
		h.limitWait(g)
	}
	if h.partway && g.hasNews() { // which is from before the transaction
		h.touch(g)
	}
	if g.frozen != nil && g.blocked == 0 {
		if h.partway {
			h.alarm(g, now+retry)
		} else if h.thaw(g); g.ended {
			return
		}
	}
	switch {
	case !g.hasNews():
		c.held = 0
	case g.blocked > 0 && !g.stays():
	case h.holds(g, burst):
	case now < c.patched+h.config.Gap:
		h.alarm(g, c.patched+h.config.Gap)
	case h.partway && !g.stays(), g.socket.Busy(),
		g.position.Epoch == h.config.Epoch.ID && g.position.Version > h.version:
		h.alarm(g, now+retry)
	default:
		burst = burst && c.held == 0 && !g.awaited()
		c.held = 0
		h.patch(g, burst)
		if g.ended {
			return
		}
	}

	if c.record == 0 {
		c.record = h.nextRecord(g)
	} else if now >= c.record && g.arriving == nil && g.frozen == nil && !g.news.schema {
		h.writeRecord(g)
	}
	if c.record > now {
		h.plan(g, c.record)
	}
}

func (h *Hub) endGraces(g *Group) {
	for len(g.closed) > 0 && g.closed[0].expires <= h.now {
		h.expire(g)
	}
	g.clock.chores = 0
	if len(g.closed) > 0 {
		h.plan(g, g.closed[0].expires)
	}
}

// nextRecord returns when a group's record is to be written, or 0 if it does not need one.
func (h *Hub) nextRecord(g *Group) time.Duration {
	churn, from, delay := max(recordChurn, g.replica.rows.Len()/2), max(h.now, g.recordsPaid-recordEvery), recordDelay
	if h.config.RecordSoon > 0 {
		churn, from, delay = 1, h.now, h.config.RecordSoon
	}
	if g.replica.churn < churn {
		return 0
	}
	return from + delay + time.Duration(xxhash.Sum64String(g.client)%uint64(delay))
}
