package group

import (
	"errors"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A query that names its user takes a seat at its common view (view/common.go). While that does not mention the user,
// it is the subscription's view. Otherwise the subscription has a personal one, and goes back when it can.

// seat is a subscription's place at a common view.
type seat struct {
	use
	user     row.Cell
	compiled *query.Compiled // until it is first placed
	state    seating
}

type seating uint8

const (
	unplaced  seating = iota
	together          // the common view is its content
	mentioned         // and must stop being so
	apart
)

// common is what only a common view has.
type common struct {
	reviewed time.Duration // when those who sit apart were last looked at
	waste    debt          // updates that changed nobody's rows
}

const (
	reviewSeats = 4 * time.Second

	// A common view hears of everyone's rows, where a personal one may be routed by its user. It is given up if it is
	// updated in vain this many times, beyond so many a second for each use.
	wasteBurst  = 200
	wastePerUse = 2

	// Common views pay only where users meet, and few are mentioned. So each plan has an account, and while that is
	// overdrawn only one chance in so many to open another is taken. A view that one user has alone is a small loss.
	openingCost = 5
	seatGain    = 4
	maxCredit   = 256
	tryEvery    = 32
	maxAccounts = 1 << 12
)

var errNotCommon = errors.New("its users are better off with their own views")

type account struct{ credit, declined int }

func (a *account) add(n int) { a.credit = min(max(a.credit+n, -maxCredit/8), maxCredit) }

func (h *Hub) account(plan *query.Plan) *account {
	if h.accounts[plan] == nil {
		if h.accounts == nil || len(h.accounts) >= maxAccounts {
			h.accounts = map[*query.Plan]*account{}
		}
		h.accounts[plan] = &account{credit: maxCredit / 2}
	}
	return h.accounts[plan]
}

// takeSeat returns nil if the query has no common view that is worth having.
func (h *Hub) takeSeat(s *subscription, compiled *query.Compiled, facts []query.Fact) *seat {
	form, user := compiled.Common(facts)
	if form.Plan == nil {
		return nil
	}
	if h.shared[h.keyFor(s.group, form)] == nil {
		a := h.account(form.Plan)
		if a.declined++; a.credit < 0 && a.declined < tryEvery {
			return nil
		}
		a.declined = 0
		a.add(-openingCost)
	}
	t := &seat{user: user, compiled: compiled}
	if h.acquire(&t.use, s, form, false); t.shared.common == nil {
		t.shared.common = &common{reviewed: h.now}
	}
	return t
}

func (h *Hub) leaveSeat(s *subscription) {
	if s.seat != nil {
		h.release(&s.seat.use)
		s.seat = nil
	}
}

// place gives a seated subscription its content. It reports false if that has to wait, or the query is refused.
func (h *Hub) place(s *subscription) bool {
	t, sh := s.seat, s.seat.shared
	switch {
	case sh.err != nil:
		t.state = mentioned
		defer h.leaveSeat(s)
	case t.state > together, t.state == together && s.attached(): // only then has it heard all the view's news
	case sh.view == nil:
		h.setWaiting(s, true)
		return false
	case h.mentions(t):
		t.state = mentioned
	default:
		if t.state = together; t.compiled != nil {
			h.account(sh.form.Plan).add(seatGain)
			h.Stats.SeatsTaken++
		}
		if s.content.shared != sh {
			h.dropContent(s)
			sh.add(&s.content, s)
		}
	}
	compiled := t.compiled
	if t.compiled = nil; t.state != mentioned {
		return true
	}
	compiled, err := h.compiled(s, compiled)
	if err != nil {
		h.refuse(s, err)
		return false
	}
	t.state = apart
	h.Stats.SeatsLeft++
	h.setContent(s, compiled.Form(s.facts()))
	return true
}

func (h *Hub) mentions(t *seat) bool {
	found, err := h.views.Mentions(t.shared.view, t.user)
	if err != nil {
		h.damage = err
	}
	return found || err != nil
}

// commonChanged finds the users that a tick has mentioned. They have been given its deltas, which are taken back
// before any patch is made.
func (h *Hub) commonChanged(sh *shared, inVain bool) {
	if mentions := h.views.News(); mentions != nil {
		for i, g := range sh.groups {
			if g == nil {
				continue
			}
			if s := sh.uses[i].by; s.seat != nil && s.seat.shared == sh && s.seat.state == together && mentions(s.seat.user) {
				s.seat.state = mentioned
				h.reseated = append(h.reseated, s)
			}
		}
	}
	c := sh.common
	if inVain {
		c.waste = debt{c.waste.after(h.now, float64(wastePerUse*len(sh.uses))) + 1, h.now}
	}
	switch {
	case c.waste.owed > wasteBurst && sh.err == nil:
		sh.err = errNotCommon
		h.account(sh.form.Plan).add(-2 * maxCredit)
		h.unsettle(sh)
	case h.now-c.reviewed >= h.config.ReviewSeats:
		c.reviewed = h.now
		h.reviews = append(h.reviews, sh)
	}
}

// review brings back those who sit apart, and are no longer mentioned.
func (h *Hub) review() {
	for _, sh := range h.reviews {
		for _, u := range sh.uses {
			if t := u.by.seat; t != nil && u == &t.use && t.state == apart && sh.view != nil && !h.mentions(t) {
				t.state = unplaced
				h.Stats.SeatsRegained++
				h.reseated = append(h.reseated, u.by)
			}
		}
	}
	clear(h.reviews)
	h.reviews = h.reviews[:0]
}
