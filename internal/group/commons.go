package group

import (
	"time"

	"github.com/levada-sync/levada/internal/view"
)

const (
	ownShare = 32 // of the most that a user may have, this part is always its own
	peers    = 16 // and so is this many times what the others have on average
)

// commons shares out something of which any one user may have much, but not many at once. Beyond its own, a user may
// have as much as is left of a pool. So one alone gets half the pool, and each of many gets less.
type commons struct {
	most, own     int // for one user; the pool is twice the most
	total, pooled int
}

func newCommons(most int) commons { return commons{most: most, own: most / ownShare} }

// room returns how much more a user may have.
func (c *commons) room(has, users int) int {
	ordinary := max(c.own, peers*(c.total-has)/max(users-1, 1))
	left := 2*c.most - c.pooled + max(has-c.own, 0) // by the others
	return min(max(ordinary, c.own+left/2), c.most) - has
}

func (c *commons) allows(has, more, users int) bool {
	return has+more <= c.own || more <= c.room(has, users)
}

func (c *commons) add(has *int, more int) {
	c.total, c.pooled = c.total+more, c.pooled+max(*has+more-c.own, 0)-max(*has-c.own, 0)
	*has += more
}

// meter bounds each user's part of a long tick. A view whose users have had theirs is set aside: it is opened again by
// a worker, at their expense, and their groups are held meanwhile.
type meter struct {
	hub   *Hub
	work  commons
	tick  int
	payer *user
}

func (m *meter) Start() {
	// Its own part is about what opening all of an ordinary user's views costs, so that doing so is no great loss.
	most := m.hub.config.Budget.View.TickWork
	m.tick, m.work = m.tick+1, commons{most: 2 * most, own: most / 10}
}

// Allow takes a view's users in turn, and passes over those who have had their own part.
func (m *meter) Allow(v *view.View) int {
	sh := v.Owner.(*shared)
	m.payer = nil
	sh.billed++
	for i := 0; i < len(sh.uses) && (m.payer == nil || m.payer.tickWork > m.work.own/2); i++ {
		u := sh.uses[(sh.billed+i)%len(sh.uses)].by.group.user
		if u.tick != m.tick {
			u.tick, u.tickWork = m.tick, 0
		}
		if m.payer == nil || u.tickWork < m.payer.tickWork {
			m.payer = u
		}
	}
	if m.payer == nil { // its users left while it was being opened
		return 0
	}
	return max(m.work.room(m.payer.tickWork, len(m.hub.users)), 0)
}

func (m *meter) Charge(work int) {
	if m.payer != nil {
		m.work.add(&m.payer.tickWork, work)
	}
}

const (
	largeView = 2048
	// attachTime is about eight times what each row or window of a view costs the loop for one more group: to count it,
	// send it, record it and let it go.
	attachTime = 2 * time.Microsecond
)

// attachments is the subscriptions of users in debt that wait to be given the rows of a large view. Nobody reads those
// from the copy if the view is open already, so nothing else would slow a user who asks for them again and again.
type attachments struct {
	waiting []*subscription
	next    time.Duration
	serving *subscription
}

// mayAttach bills for a large view, or else has the subscription wait.
func (h *Hub) mayAttach(s *subscription) bool {
	a, size := &h.attachments, s.content.shared.size
	switch {
	case size < largeView || s.attached():
		return true
	case s == a.serving:
		a.next = h.now + time.Duration(size)*attachTime
	case h.indebted(s.group.user):
		if !s.deferred {
			s.deferred, a.waiting = true, append(a.waiting, s)
			s.group.giveUpTurn()
			h.wake(s.group)
		}
		return false
	}
	h.addReads(s.group.user, size)
	return true
}

func (h *Hub) attachDeferred() {
	a := &h.attachments
	for len(a.waiting) > 0 && (h.now >= a.next || a.waiting[0].ended) {
		a.serving, a.waiting[0], a.waiting = a.waiting[0], nil, a.waiting[1:]
		if a.serving.deferred = false; !a.serving.ended {
			h.resolve(a.serving)
		}
	}
	if a.serving = nil; len(a.waiting) > 0 {
		h.alarm(a.waiting[0].group, a.next) // so that Flush is called then
	}
}
