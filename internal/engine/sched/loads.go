package sched

import "time"

// A client's load is dozens of tasks in several stages, and is of no use until the last has ended. If a hundred loads took turns,
// each would last a hundred times as long, and each stage would find the rows of the one before gone from the processor's
// caches. So loads are done one after another: all the tasks of one have the same place in the queue.
//
// Debt would undo that, since an ordinary load costs about all of a user's credit. So the first of its work is an advance,
// which the user is charged only afterwards. See journal/2901-one-load-after-another.md.

// advance is several times the work of an ordinary load. A user who is in debt gets none.
const advance = 10 * time.Millisecond

// loads spreads out the clients that have an advance, as a backlog does its tasks.
type loads struct{ lastDue, mean time.Duration }

// BeginLoad says that a client has arrived, and has nothing until its tasks are done. It has none yet.
func (q *Queue) BeginLoad(c *Client) {
	if c.loading = true; c.Debt(q.Now) > 0 {
		return
	}
	l, class := &q.loads, classes[Arriving]
	if q.classes[Arriving].tasks == 0 {
		l.lastDue = 0
	}
	l.lastDue = max(q.Now+class.delay, min(l.lastDue+class.stretch*max(l.mean, SliceTime), q.Now+MostSpread))
	c.advance, c.loadDue = advance, l.lastDue
}

// EndLoad says that the client has loaded or left. It may be called again.
func (q *Queue) EndLoad(c *Client) {
	if c.advance > 0 {
		q.loads.mean += (advance - c.advance - q.loads.mean) / 16
		c.charge(q.Now, c.repay(), false, q.backlogged)
	}
	c.loading = false
	q.seniority.endWait(c)
	q.reorder(c)
}

// dueInLoad returns when the next task of a client that has an advance is due. That is never before the task that is most
// overdue, or a load that has waited for something else would make the node look late.
func (q *Queue) dueInLoad(c *Client) time.Duration {
	c.loadDue = max(c.loadDue, q.Now-q.Late()) + 1 // in the order of opening
	return c.loadDue
}

// borrow takes work out of the client's advance, and returns what is to be charged now.
func (c *Client) borrow(cost time.Duration) time.Duration {
	switch {
	case c.advance == 0:
		return cost
	case cost < c.advance:
		c.advance -= cost
		return 0
	}
	return c.repay() + cost
}

func (c *Client) repay() (used time.Duration) {
	used, c.advance = advance-c.advance, 0
	return used
}
