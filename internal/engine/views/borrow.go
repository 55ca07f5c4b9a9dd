package views

import (
	"slices"

	"github.com/levada-sync/levada/internal/ivm"
)

// A list that is ranked by totals has to know every total, and so does each of its further pages, which is another view. So a new
// view borrows those of a view that its client has already. It borrows from no other client, since how long an answer takes must
// not tell what others have open.

// Lender is a Subscriber that can list its views.
type Lender interface {
	// Views returns their IDs, among which may be 0 and those of views that it has released. The caller does not keep the slice.
	Views() []ID
}

// borrow adds to the input of a first hydration the totals that are known at its tick.
func (s *step) borrow() {
	v := s.view
	lender, ok := v.subscribers()[0].Subscriber.(Lender)
	if !ok || !v.plan.hasMeasures {
		return
	}
	s.in.Loans = ivm.Loans{}
	for _, id := range lender.Views() {
		if from := v.plan.registry.View(id); from != nil && from.mayLend(v.subscribers()[0].Subscriber, s.tick) {
			s.in.Loans.Borrow(from.body.running, &from.body.frozen, from.named(), v.named())
		}
	}
}

func (v *View) named() ivm.Named { return ivm.Named{Plan: v.plan.build(), Args: v.Key().ArgsRow()} }

// mayLend reports whether the view is a subscriber's, and its operators are as of a tick and in no step's hands.
func (v *View) mayLend(to Subscriber, at *tick) bool {
	return v.plan.hasMeasures && v.state == current && !v.task.Begun() && v.warmth != freezing &&
		v.latestStep() <= at.number && at.number <= v.known() &&
		slices.ContainsFunc(v.subscribers(), func(s subscription) bool { return s.Subscriber == to })
}
