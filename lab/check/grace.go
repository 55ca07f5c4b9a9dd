package check

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/protocol"
)

// Clocks and queues blur the ends of a grace period, and of a hindrance, by this much.
const (
	graceEarly = time.Second
	graceLate  = 5 * time.Second
	linkBlur   = time.Second
)

// Hindrance is a time for which the lab held up bytes between a node and its clients.
type Hindrance struct {
	Addr     string // of the node, as its clients dial it; empty for every node
	From, To time.Time
}

// closing is a query's grace period.
type closing struct {
	sent    time.Time // zero while the query is open
	heard   time.Time // when the node read the close; on a healthy link, that is when it left
	queued  bool      // it has not left the client yet
	opens   int       // how many queries the socket had opened by then
	overdue time.Time // when the node made its first frame after the grace period
	untimed bool      // the client lagged, so only the node's clock can time the drop
}

// nodeClock is a time that the node had certainly reached when it made the latest frame. It stands in for the time of
// receiving only where the lab itself may have kept the frame waiting.
type nodeClock struct {
	reached  time.Time
	lastBeat time.Time
	interval time.Duration // between beats, at least
}

// patch takes the time of the commit that a patch leads to.
func (n *nodeClock) patch(committed time.Time) {
	if committed.After(n.reached) {
		n.reached = committed
	}
}

func (n *nodeClock) beat() {
	if !n.lastBeat.IsZero() {
		n.patch(n.lastBeat.Add(n.interval))
	}
	n.lastBeat = n.reached
}

// hindered returns the hindrance that a message may have met, if it crossed the socket between these times.
func (c *client) hindered(from, to time.Time) (Hindrance, bool) {
	i := slices.IndexFunc(c.config.Hindrances, func(h Hindrance) bool {
		return (h.Addr == "" || h.Addr == c.socket.addr) && h.From.Before(to) && from.Before(h.To)
	})
	if i < 0 {
		return Hindrance{}, false
	}
	return c.config.Hindrances[i], true
}

// heard returns when the node gets what leaves the client now.
func (c *client) heard() time.Time {
	heard := c.now
	for h, met := c.hindered(heard, heard.Add(linkBlur)); met; h, met = c.hindered(heard, heard.Add(linkBlur)) {
		heard = h.To
	}
	return heard
}

func (c *client) close(ids []uint32, queued bool) {
	for _, id := range ids {
		if q := c.socket.queries[id]; q != nil && q.closed.sent.IsZero() {
			q.closed = closing{sent: c.now, heard: c.heard(), queued: queued, opens: c.socket.opens}
		}
	}
}

// left needs no socket's number: an id is used once, and a later socket has none that was closed.
func (c *client) left(message json.RawMessage) error {
	var m protocol.Close
	if err := json.Unmarshal(message, &m); err != nil || c.socket == nil {
		return err
	}
	for _, id := range m.IDs {
		if q := c.socket.queries[id]; q != nil && q.closed.queued {
			q.closed.heard, q.closed.queued = c.heard(), false
		}
	}
	return nil
}

// answered notes that the node has read an opening, and so every close that was sent before it.
func (c *client) answered(opened *opening) {
	for _, q := range c.socket.queries {
		if q.closed.opens < opened.number && (q.closed.queued || c.now.Before(q.closed.heard)) {
			q.closed.heard, q.closed.queued = c.now, false
		}
	}
}

// checkGrace blames a node only for time in which it was making frames, since a fault may delay anything. At the end
// there are no faults, and the client has read all that was sent, and must have sent all that it had queued.
func (c *client) checkGrace(atEnd bool) {
	if !c.socket.patched { // nothing is synced yet
		return
	}
	_, met := c.hindered(c.now.Add(-linkBlur), c.now)
	for id, q := range c.socket.queries {
		now := c.now
		if (met || c.throttled || q.closed.untimed) && !atEnd {
			now = slices.MinFunc([]time.Time{now, c.socket.clock.reached}, time.Time.Compare)
		}
		due := q.closed.heard.Add(c.socket.grace)
		if q.closed.sent.IsZero() || q.closed.queued && !atEnd || now.Before(due) || c.current.complete[id] == nil {
			continue
		}
		if atEnd {
			q.closed.overdue = due
		} else if q.closed.overdue.IsZero() {
			q.closed.overdue = now
		}
		if now.Sub(q.closed.overdue) <= graceLate {
			continue
		}
		if c.lagged.After(due) && c.socket.clock.reached.Sub(due) <= graceLate && !atEnd {
			c.findings.Count(func(r *verdict.Result) { r.UntimedDrops++ })
			q.closed.untimed, q.closed.overdue = true, time.Time{}
		} else {
			c.violate(verdict.GraceEnds, "", "query %d is still synced %v after it was closed", id, now.Sub(q.closed.heard))
			delete(c.socket.queries, id)
		}
	}
}
