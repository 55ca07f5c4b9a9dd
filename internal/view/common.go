package view

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A common view runs a query for a user whom no row mentions (query/common.go). Each test of the user that it makes
// would have gone the same way for anyone but the one that the row names. So it is also the view of every user whom
// none of its entries mentions, and who has no row in any of its blind windows.
//
// A window is blind if no row can pass, and no index lists its rows or there are too many to keep. It still hears of
// every change. For the rows that were there before, each user is looked up.

const (
	maxListed     = 32   // entries that a window keeps only for whom they mention
	maxLookupWork = 1024 // a user whose rows take more to look up counts as mentioned
)

// askUser decides IsUser or NotUser.
func (r *run) askUser(c *query.Cond, e entryID) bool {
	cell := r.row(e).Cell(c.Column)
	if cell == nil {
		return false
	}
	r.entries[e].flags |= mentions
	if r.set != nil {
		r.mentioned = append(r.mentioned, cell)
	}
	return c.Op == query.NotUser
}

// lists reports whether a window in which no row can pass keeps one more.
func (r *run) lists(l *list) bool {
	l.listed++
	if l.op.Blind || l.listed > cmp.Or(r.budget.Listed, maxListed) {
		l.flags |= blind
	}
	return !l.flags.has(blind)
}

// leaveUnread ends the filling of a blind window.
func (r *run) leaveUnread(l *list) {
	l.flags |= blind | complete
	if r.set != nil {
		r.blinded = append(r.blinded, l.window)
	}
}

// Mentions reports whether a common view may not be this user's. An error means that the copy is damaged.
func (s *Set) Mentions(v *View, user row.Cell) (bool, error) {
	r := &s.run
	r.begin(v, 0)
	r.visited = len(v.entries)
	for i := range v.entries {
		if e := &v.entries[i]; e.flags.has(mentions) {
			s.Rows.Expect(e.row)
		}
	}
	for i := range v.entries {
		if e := &v.entries[i]; e.flags.has(mentions) && names(v.operator(e.window()), s.Rows.Bytes(e.row), user) {
			return true, nil
		}
	}
	for w := range v.windows {
		if v.windows[w].flags.has(blind) {
			r.blinded = append(r.blinded, windowID(w))
		}
	}
	if len(r.blinded) == 0 {
		return false, nil
	}
	r.reader = s.Snapshot().Reader()
	found := r.looksUp(user)
	return found, r.closeReader()
}

func names(op *query.Operator, r row.Row, user row.Cell) bool {
	for _, column := range op.Mentions {
		if cell := r.Cell(column); cell != nil && bytes.Equal(cell, user) {
			return true
		}
	}
	return false
}

// News returns the users whom a tick may have made a common view mention, and whether it opened a blind window, so
// that the others must be looked up. It and LookUp are only for a Changed to call.
func (s *Set) News() (users []row.Cell, blinded bool) {
	r := &s.run
	r.blinded = slices.DeleteFunc(r.blinded, func(w windowID) bool { return !r.windows[w].flags.has(blind) })
	return r.mentioned, len(r.blinded) > 0
}

// Effort returns the work of the latest of these: a view's part of a tick, Mentions, or LookUp.
func (s *Set) Effort() int { return s.run.work + s.run.visited/visitsPerWork }

// LookUp reports whether a user has a row in a blind window that the tick opened.
func (s *Set) LookUp(user row.Cell) bool {
	s.run.visited = 0
	return s.run.looksUp(user)
}

// looksUp reports whether a user has a row in one of the blinded windows. It changes nothing in the view, so the view
// outlives whatever goes wrong.
func (r *run) looksUp(user row.Cell) (found bool) {
	r.user, r.work, r.maxWork = user, 0, maxLookupWork
	r.guard(func() {
		for i := 0; i < len(r.blinded) && !found && r.err == nil; i++ {
			w := r.blinded[i]
			s := r.openSource(r.filter(w), nil)
			r.addScans(s, w, s.op.Own, nil)
			for own, ok := r.next(s); ok && !found; own, ok = r.next(s) {
				found = names(s.op, own.Row, user)
			}
			r.closeSource(s)
			r.set.Stats.UserLookups++
		}
	})
	found, r.err = found || r.err != nil, nil
	return found
}
