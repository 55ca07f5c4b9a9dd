package group

import (
	"cmp"
	"slices"
	"time"
)

const (
	largeView = 2048
	// attachTime is about eight times what each row or window of a view costs the loop for one more group: to count it,
	// send it, record it and let it go.
	attachTime  = 2 * time.Microsecond
	attachAhead = 50 * time.Millisecond // so that one heavy user now and then does not wait
)

// attachments is the subscriptions that wait to be given the rows of a large view, since their users stand out. Nobody
// reads those from the copy if the view is open already, so nothing else would slow a user who asks again and again.
type attachments struct {
	waiting []*subscription
	paid    time.Duration
	serving *subscription
}

// mayAttach bills for a large view, or else has the subscription wait.
func (h *Hub) mayAttach(s *subscription) bool {
	a, size := &h.attachments, s.content.shared.size
	switch {
	case size < largeView || s.attached():
		return true
	case s == a.serving:
		a.paid = max(a.paid, h.now) + time.Duration(size)*attachTime
	case h.standsOut(s.group.user):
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

// attachDeferred serves whoever owes least.
func (h *Hub) attachDeferred() {
	a := &h.attachments
	if h.now >= a.paid-attachAhead {
		a.waiting = slices.DeleteFunc(a.waiting, func(s *subscription) bool { return s.ended })
	}
	for len(a.waiting) > 0 && h.now >= a.paid-attachAhead {
		a.serving = slices.MinFunc(a.waiting, func(s, other *subscription) int {
			return cmp.Compare(h.owesReads(s.group.user), h.owesReads(other.group.user))
		})
		a.waiting = slices.DeleteFunc(a.waiting, func(s *subscription) bool { return s == a.serving })
		a.serving.deferred = false
		if !a.serving.ended {
			h.resolve(a.serving)
		}
	}
	a.serving = nil
	if len(a.waiting) > 0 {
		h.alarm(a.waiting[0].group, a.paid-attachAhead) // so that Flush is called then
	}
}
