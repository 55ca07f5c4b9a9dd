package group

import "time"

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
