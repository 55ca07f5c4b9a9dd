package group

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/view"
)

// shared is a view and everyone who uses it. It lives as long as anyone does.
type shared struct {
	form   query.Form
	view   *view.View // nil while it is being opened, or if err is set
	err    error
	uses   []*use
	groups []*Group // for each use, its group if that counts the view's rows; else nil

	// Most views have one use, and these spare the collector two objects for each.
	firstUse   [1]*use
	firstGroup [1]*Group

	common *common // if it is a common view
	still  *still  // if a frozen group counts its rows as they are now
	parked *user   // with whom, if it is

	fact     query.Fact // of a gate
	revision uint32     // counts its changes
	changes  uint32     // of its rows
	mark     int32      // in the trail, if the present tick has changed them

	size int // of the view, when it was last taken note of

	overworkedAt time.Duration
	billed       int // lots of work

	overworked uint8 // times in a row
	gate       bool
	unrouted   bool
	costly     bool // a quick attempt to open it was not enough
	unsettled  bool
}

// use ties a subscription to a shared view.
type use struct {
	shared *shared
	by     *subscription
	place  int // in shared.uses
}

const (
	// A view that ticks overwork this often, each time within the span of the last, is refused: opening it again and
	// again would only add to the load.
	maxOverworked  = 8
	overworkedSpan = 10 * time.Second
)

func (h *Hub) acquire(u *use, s *subscription, form query.Form, gate bool) {
	form.Key = h.keyFor(s.group, form)
	sh := h.shared[form.Key]
	if sh == nil {
		sh = &shared{form: form, gate: gate}
		sh.uses, sh.groups = sh.firstUse[:0], sh.firstGroup[:0]
		h.shared[form.Key] = sh
		switch {
		case h.size > 2*h.config.Budget.NodeRows || h.views.Rows.Arena.Fuller(2):
			sh.err = view.ErrFull
		case s.complete:
			h.enqueue(sh, heldLane)
		case s.group.loading():
			h.enqueue(sh, arrivingLane)
		default:
			h.enqueue(sh, connectedLane)
		}
	} else if sh.parked != nil && h.indebted(s.group.user) {
		s.group.giveUpTurn()
	} else if sh.parked != nil { // the user that it waits with may be in debt
		h.unpark(sh)
		h.enqueue(sh, connectedLane)
	}
	sh.add(u, s)
}

func (sh *shared) add(u *use, s *subscription) {
	*u = use{shared: sh, by: s, place: len(sh.uses)}
	sh.uses, sh.groups = append(sh.uses, u), append(sh.groups, nil)
	if len(sh.uses) == 2 {
		sh.firstUse[0], sh.firstGroup[0] = nil, nil // the slices have moved out
	}
}

func (h *Hub) keyFor(g *Group, form query.Form) string {
	if h.config.Unshared {
		return form.Key + g.client
	}
	return form.Key
}

func (h *Hub) release(u *use) {
	sh := u.shared
	if sh == nil {
		return
	}
	last := len(sh.uses) - 1
	sh.uses[u.place], sh.uses[last].place = sh.uses[last], u.place
	sh.uses[last], sh.uses, u.shared = nil, sh.uses[:last], nil
	sh.groups[u.place] = sh.groups[last]
	sh.groups[last], sh.groups = nil, sh.groups[:last]
	if last > 0 {
		return
	}
	delete(h.shared, sh.form.Key)
	h.unpark(sh)
	sh.form = query.Form{} // a queue may hold on to the rest for a while
	if sh.still != nil {
		h.keepStill(sh, nil)
	}
	if sh.view != nil {
		h.views.Drop(sh.view)
		h.setView(sh, nil)
	}
}

// Opened takes back openings that have been run, in any order.
func (h *Hub) Opened(openings []*view.Opening) error {
	for _, o := range openings {
		if u := h.sponsor(o.Owner.(*shared)); u == nil && o.Err == nil {
			o.Err = view.ErrReopen // nobody wants it, and after a migration it may be unable to catch up
		} else if u != nil {
			o.Routes = &u.routes
			if o.View != nil {
				o.View.Metered = u.owesWork(h.now) > workBurst/2
			}
		}
	}
	if err := h.views.Join(openings); err != nil {
		return err
	}
	for _, o := range openings {
		sh := o.Owner.(*shared)
		if o.Thorough && errors.Is(o.Err, view.ErrCostly) { // only the worker for debtors can tell more
			o.Reads = max(o.Reads, 2*o.MostReads)
		} else if errors.Is(o.Err, view.ErrSetAside) { // it cannot even catch up
			o.Err = view.ErrOverworked
		}
		payer := o.Payer.(*user) // even if it has left, or hanging up would be free
		h.addReads(payer, o.Reads)
		payer.openings--
		h.Stats.Opening--
		if len(sh.uses) == 0 {
			if o.View != nil {
				h.views.Drop(o.View)
			}
			continue
		}
		sh.costly = false
		h.setView(sh, o.View)
		if o.Err != nil {
			h.stopped(sh, o.Err)
		}
		h.unsettle(sh)
	}
	h.settle()
	return h.damage
}

func (h *Hub) setView(sh *shared, v *view.View) {
	h.size -= sh.size
	sh.view, sh.size = v, 0
	if v == nil {
		return
	}
	h.readFact(sh)
	sh.size, sh.unrouted = v.Size(), v.Unrouted()
	h.size += sh.size
}

// readFact reports whether a gate's fact has changed.
func (h *Hub) readFact(sh *shared) bool {
	if !sh.gate {
		return false
	}
	before := sh.fact
	if sh.fact = sh.form.Fact(sh.view.Results(&h.views.Rows)); sh.fact != before {
		sh.revision++
	}
	return sh.fact != before
}

// stopped decides whether a view that is not running is opened again, or refused.
func (h *Hub) stopped(sh *shared, err error) {
	if errors.Is(err, view.ErrOverworked) && !h.partway {
		if h.now-sh.overworkedAt > overworkedSpan {
			sh.overworked = 0
		}
		sh.overworked, sh.overworkedAt = sh.overworked+1, h.now
		if sh.overworked > maxOverworked {
			err = fmt.Errorf("%w: keeping the query current takes too much work; narrow it with an = test", view.ErrOverBudget)
		}
	}
	switch {
	case errors.Is(err, view.ErrCostly) && sh.common != nil:
		sh.err = errNotCommon
	case errors.Is(err, view.ErrCostly):
		sh.costly = true
		h.park(sh)
	case errors.Is(err, view.ErrPutOff):
		h.park(sh)
	case errors.Is(err, view.ErrReopen):
		h.enqueue(sh, heldLane)
		h.Stats.Reopenings++
		if errors.Is(err, view.ErrSetAside) {
			h.Stats.SetAside++
			h.addReads(h.sponsor(sh), setAsideReads)
		}
	case errors.Is(err, view.ErrOverBudget):
		sh.err = err
	default:
		slog.Error("a view failed, which is a bug; its query is refused", "error", err)
		sh.err = errInternal
	}
}

// fanOut is all that a commit costs for each client that it concerns. Groups and their tables are cold, so they are
// fetched a block at a time.
func (h *Hub) fanOut(groups []*Group, deltas []view.Delta) {
	for block := range slices.Chunk(groups, max(64/len(deltas), 4)) {
		if h.views.Rows.Arena.Fuller(3) {
			h.shed = append(h.shed, block...)
			clear(block)
		}
		for _, g := range block {
			mapped.Prefetch(g, hotLines)
		}
		for _, g := range block {
			if g != nil {
				g.replica.expect(deltas)
			}
		}
		for _, g := range block {
			if g == nil {
				continue
			}
			if g.frozen != nil {
				h.hurry(g)
				continue
			}
			for _, d := range deltas {
				g.replica.count(&h.views.Rows, d.Row, d.N)
			}
			h.wake(g)
		}
	}
}

func (h *Hub) viewChanged(v *view.View, deltas []view.Delta) {
	sh := v.Owner.(*shared)
	if len(deltas) > 0 || v.Err() != nil {
		h.leaveBehind(sh, deltas)
	}
	if len(deltas) > 0 {
		h.fanOut(sh.groups, deltas)
	}
	if sh.common != nil && v.Err() == nil {
		h.commonChanged(sh, len(deltas) == 0)
	}
	if work := v.TakeWork(len(deltas) * len(sh.groups) / countsPerWork); work > 0 {
		sh.billed++
		s := sh.uses[sh.billed%len(sh.uses)].by
		h.meter.note(v, s.group.user, work)
		if !h.partway {
			h.bill(s, work)
		}
	}
	switch {
	case v.Err() != nil:
		clear(sh.groups) // the deltas took back every row
		h.setView(sh, nil)
		h.stopped(sh, v.Err())
		h.unsettle(sh)
	case h.readFact(sh), v.Size() > 2*sh.size+100, v.Size() < sh.size/2-100:
		h.setView(sh, v)
		h.unsettle(sh)
	}
}

func (h *Hub) unsettle(sh *shared) {
	if !sh.unsettled {
		sh.unsettled = true
		h.unsettled = append(h.unsettled, sh)
	}
}

// settle resolves the subscriptions whose views started, stopped, flipped or grew.
func (h *Hub) settle() {
	h.shedGroups()
	h.review()
	subscriptions := append(h.scratch.subscriptions[:0], h.reseated...)
	clear(h.reseated)
	h.reseated = h.reseated[:0]
	for _, sh := range h.unsettled {
		sh.unsettled = false
		for _, u := range sh.uses {
			subscriptions = append(subscriptions, u.by)
		}
	}
	for _, s := range subscriptions {
		if !s.ended {
			h.resolve(s)
		}
	}
	clear(subscriptions)
	clear(h.unsettled)
	h.scratch.subscriptions, h.unsettled = subscriptions, h.unsettled[:0]
	h.refuseOverspent()
}
