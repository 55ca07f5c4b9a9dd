package group

import (
	"errors"
	"hash/maphash"
	"slices"
	"time"
	"unsafe"

	"github.com/levada-sync/levada/internal/mapped"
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
	number   int32           // in common.seats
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
	seats  []*seat
	hashes []uint32 // of their users

	reviewed time.Duration // when those who sit apart were last looked at
	waste    debt          // work of updates that changed nobody's rows
}

const (
	reviewSeats = 4 * time.Second
	leastBilled = 16

	// A common view hears of everyone's rows, where a personal one may be routed by its user. It is given up once it
	// has taken this much work in vain, beyond so much a second for each seat.
	wasteBurst   = 4000
	wastePerSeat = 20
	mostWaste    = wasteBurst / 16 // in one tick, since a large transaction costs personal views as much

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
	var user row.Cell
	form, _ := guarded(func() (form query.Form, _ error) { form, user = compiled.Common(facts); return form, nil })
	if form.Plan == nil {
		return nil
	}
	if h.shared[h.keyFor(s.group, form)] == nil {
		a := h.account(form.Plan)
		a.declined++
		if a.credit < 0 && a.declined < tryEvery {
			return nil
		}
		a.declined = 0
		a.add(-openingCost)
	}
	t := &seat{user: user, compiled: compiled}
	h.acquire(&t.use, s, form, false)
	if t.shared.common == nil {
		t.shared.common = &common{reviewed: h.now}
	}
	c := t.shared.common
	t.number, c.seats, c.hashes = int32(len(c.seats)), append(c.seats, t), append(c.hashes, userHash(user))
	return t
}

func (h *Hub) leaveSeat(s *subscription) {
	t := s.seat
	if t == nil {
		return
	}
	c := t.shared.common
	last := len(c.seats) - 1
	c.seats[t.number], c.hashes[t.number], c.seats[last].number = c.seats[last], c.hashes[last], t.number
	c.seats[last], c.seats, c.hashes = nil, c.seats[:last], c.hashes[:last]
	h.release(&t.use)
	s.seat = nil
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
		t.state = together
		if t.compiled != nil {
			h.account(sh.form.Plan).add(seatGain)
			h.Stats.SeatsTaken++
		}
		if s.content.shared != sh {
			h.dropContent(s)
			sh.add(&s.content, s)
		}
	}
	compiled := t.compiled
	t.compiled = nil
	if t.state != mentioned {
		return true
	}
	compiled, err := h.compiled(s, compiled)
	if err == nil {
		err = h.setContent(s, compiled, s.facts())
	}
	if err != nil {
		h.refuse(s, err)
		return false
	}
	t.state = apart
	h.Stats.SeatsLeft++
	return true
}

func (h *Hub) mentions(t *seat) bool {
	found, err := h.views.Mentions(t.shared.view, t.user)
	if err != nil {
		h.damage = err
	}
	h.billSeat(t)
	return found || err != nil
}

// billSeat is for the work of finding out whether its user is mentioned. A little is part of any patch.
func (h *Hub) billSeat(t *seat) {
	if work := h.views.Effort(); work >= leastBilled {
		h.bill(t.by, work)
	}
}

// commonChanged finds the users that a tick has mentioned. They have been given its deltas, which are taken back
// before any patch is made.
func (h *Hub) commonChanged(sh *shared, inVain bool) {
	c, effort := sh.common, h.views.Effort()
	users, blinded := h.views.News()
	if len(users) > 0 {
		hashes := h.scratch.hashes[:0]
		for _, user := range users {
			hashes = append(hashes, userHash(user))
		}
		slices.Sort(hashes)
		for i, hash := range c.hashes {
			if _, found := slices.BinarySearch(hashes, hash); found {
				h.unseat(c.seats[i])
			}
		}
		h.scratch.hashes = hashes
	}
	for i := 0; blinded && i < len(c.seats); i++ {
		mapped.Prefetch(c.seats[min(i+4, len(c.seats)-1)], 1)
		mapped.Prefetch(unsafe.SliceData(c.seats[min(i+2, len(c.seats)-1)].user), 1)
		if t := c.seats[i]; t.state == together {
			if h.views.LookUp(t.user) {
				h.unseat(t)
			}
			h.billSeat(t)
		}
	}
	if inVain {
		c.waste = debt{c.waste.after(h.now, float64(wastePerSeat*len(c.seats))) + min(effort, mostWaste), h.now}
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

func (h *Hub) unseat(t *seat) {
	if t.state == together {
		t.state = mentioned
		h.reseated = append(h.reseated, t.by)
	}
}

var userSeed = maphash.MakeSeed()

// userHash may collide, which costs someone a personal view until the next review.
func userHash(user row.Cell) uint32 { return uint32(maphash.Bytes(userSeed, user)) }

// review brings back those who sit apart, and are no longer mentioned. A view that then serves nobody is given up.
func (h *Hub) review() {
	for _, sh := range h.reviews {
		for _, t := range sh.common.seats {
			if t.state == apart && sh.view != nil && !h.mentions(t) {
				t.state = unplaced
				h.Stats.SeatsRegained++
				h.reseated = append(h.reseated, t.by)
			}
		}
		if !slices.ContainsFunc(sh.common.seats, func(t *seat) bool { return t.state < mentioned }) && sh.err == nil {
			sh.err = errNotCommon
			h.unsettle(sh)
		}
	}
	clear(h.reviews)
	h.reviews = h.reviews[:0]
}
