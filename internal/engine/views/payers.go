package views

import (
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
)

// payerReview keeps the task of a shared view from waiting on the account of a user who has gone into debt since it was
// queued. The view's other subscribers would wait behind all that user's work, and so would their other views.
type payerReview struct {
	views []*View // the shared ones that have had a task since the last review; some have ended
	next  int     // the first of those that the review has yet to look at
	due   time.Duration
}

func (p *payerReview) add(v *View) {
	if len(v.subscribers()) > 1 && v.lists.enter(onReview) {
		p.views = append(p.views, v)
	}
}

// ReviewPayers moves the tasks of some shared views to subscribers who owe less, if it is time to. It is to be called between
// any two slices. An idle node needs no review, since no task waits there.
func (r *Registry) ReviewPayers() {
	// A look is about one wait for memory. So a call owns the lock for a tenth of a millisecond, however many views there are.
	const mostLooks, looksPerTask = 1024, 4
	const reviewEvery, restPerLook = 10 * time.Millisecond, 5 * time.Microsecond
	p := &r.payers
	if r.queue.Now < p.due+r.queue.Late()/2 { // a task that is moved still waits for the overdue ones
		return
	}
	looks := 0
	for looks < mostLooks && p.next < len(p.views) {
		if v := p.views[p.next]; v.state == ended || !v.task.Busy() {
			v.lists &^= onReview
			p.views, looks = removeAt(p.views, int32(p.next), func(*View) {}), looks+1
		} else {
			v.reviewPayer()
			p.next, looks = p.next+1, looks+looksPerTask
		}
	}
	if p.due = r.queue.Now + time.Duration(looks)*restPerLook; p.next == len(p.views) {
		p.next, p.due = 0, r.queue.Now+reviewEvery
	}
}

func (v *View) reviewPayer() {
	q, class := v.plan.registry.queue, v.class
	if v.state == behind {
		class = sched.Upkeep
	}
	q.Transfer(&v.task, v.account(class, q.Now))
}
