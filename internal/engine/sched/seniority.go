package sched

import "time"

// A client whose work costs more than its user's credit is soon in debt, and each newcomer is not. On a full node there is always a
// newcomer, since the next is let in as the last one ends. So that work would get a 400th of a core or less for as long as others arrive.
//
// Instead, the client that has waited longest in debt gets as much work done as all the loading clients together. It has
// that in their turns, so it passes nothing that they would not. It is charged as usual, and loses its seniority with its user's reserve.

// seniorAfter is longer than the debt of an ordinary load lasts. One that is slow only because the node is gets nothing here.
const seniorAfter = time.Second

// seniority is the clients that newcomers may pass.
type seniority struct {
	clients heap[*Client] // those that have a task waiting and a reserve left, by when they become senior
	owed    time.Duration // work that loading clients have had, and the senior has not
}

// BeginLoad says that a client has arrived, and has nothing until its tasks are done. It has none yet.
func (*Queue) BeginLoad(c *Client) { c.loading = true }

// EndLoad says that the client has loaded or left. It may be called again.
func (q *Queue) EndLoad(c *Client) {
	c.loading = false
	q.seniority.endWait(c)
}

// endWait is for a client that has no more tasks. A load goes on between its tasks.
func (s *seniority) endWait(c *Client) {
	if !c.loading {
		c.seniorAt = 0
		s.clients.remove(&c.seniorPlace)
	}
}

// reorder follows each change of a client's tasks or charges. It takes the client's next task, if any.
func (s *seniority) reorder(c *Client, next *Task, now time.Duration) {
	waits := next != nil && next.class != Background
	if waits && c.seniorAt == 0 && c.Debt(now) > 0 {
		c.seniorAt = now + seniorAfter
	}
	if waits && c.seniorAt != 0 && c.reserve.Owed(now) <= reserve {
		s.clients.set(&c.seniorPlace, c.seniorAt, c)
	} else {
		s.clients.remove(&c.seniorPlace)
	}
}

// seniorIn returns the senior's task if that is to run in the turn of another task, and otherwise nil.
func (q *Queue) seniorIn(t *Task) *Task {
	s := &q.seniority
	if !t.payer.loading || s.owed <= 0 || len(s.clients) == 0 {
		return nil
	}
	if c := s.clients[0].value; c != t.payer && c.seniorAt <= q.Now && !q.throttles(c.Account) {
		return c.next()
	}
	return nil
}

// charge follows each slice.
func (s *seniority) charge(f *Fiber) {
	if f.senior {
		s.owed -= f.cost + TaskPrice
	} else if f.task.payer.loading {
		s.owed = min(s.owed+f.cost+TaskPrice, SliceTime)
	}
}
