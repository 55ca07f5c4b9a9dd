package registry

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
)

// payerReview keeps the task of a shared view from waiting on the account of a user who has gone into debt since it was
// queued. The view's other subscribers would wait behind all that user's work, and so would their other views.
type payerReview struct {
	views []*View // the shared ones that have had a task since the last review; some have ended
	due   time.Duration
}

func (p *payerReview) add(v *View) {
	if len(v.subscribers()) > 1 && v.lists.enter(onReview) {
		p.views = append(p.views, v)
	}
}

// ReviewPayers moves each shared view's task to a subscriber who owes less, if it is time to. It is to be called between
// any two slices. An idle node needs no review, since no task waits there.
func (r *Registry) ReviewPayers() {
	const reviewEvery, timePerView = 10 * time.Millisecond, 5 * time.Microsecond // which keeps reviews to a hundredth of a core
	p := &r.payers
	if r.queue.Now < p.due {
		return
	}
	p.views = slices.DeleteFunc(p.views, func(v *View) bool {
		if v.state == ended || !v.task.Busy() {
			v.lists &^= onReview
			return true
		}
		class := v.class
		if v.state == behind {
			class = sched.Upkeep
		}
		r.queue.Transfer(&v.task, v.account(class, r.queue.Now))
		return false
	})
	p.due = r.queue.Now + max(reviewEvery, time.Duration(len(p.views))*timePerView)
}
