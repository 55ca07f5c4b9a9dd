package check

import "time"

// Clocks and queues blur the end of a grace period by this much.
const (
	graceEarly = time.Second
	graceLate  = 5 * time.Second
)

// nodeClock is a time that the node had certainly reached when it made the latest frame. When the frame was received
// says nothing of that, since a slow reader's frames can be many seconds old.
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

// checkGrace blames a node only for time in which it was making frames, since a fault may delay anything. At the end
// there are no faults, and the client has read all that was sent.
func (c *client) checkGrace(atEnd bool) {
	now := c.socket.clock.reached
	if atEnd || now.After(c.now) {
		now = c.now
	}
	for id, q := range c.socket.queries {
		due := q.closed.Add(c.socket.grace)
		if q.closed.IsZero() || now.Before(due) || c.current.complete[id] == nil {
			continue
		}
		if atEnd {
			q.overdue = due
		} else if q.overdue.IsZero() {
			q.overdue = now
		}
		if now.Sub(q.overdue) > graceLate {
			c.violate(GraceEnds, "", "query %d is still synced %v after it was closed", id, now.Sub(q.closed))
			delete(c.socket.queries, id)
		}
	}
}
