package group

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/view"
)

// Views wait to be opened in lanes: first those for which a group is held, then those of connected clients, then those
// of arriving ones. Those that turn out to be costly, or whose user has read too much, are parked with that user for
// workers apart, which serve whoever owes least. So a user's costly queries delay only its own.
type lane uint8

const (
	heldLane lane = iota
	connectedLane
	arrivingLane
	laneCount
)

// openings is the part of a Hub where views wait.
type openings struct {
	lanes   [laneCount][]*shared
	debtors []*user // who have parked views
}

// Worker is a kind of goroutine that opens views.
type Worker uint8

// The workers. The caller lets the last rest, since all users who are in debt share it.
const (
	Quick Worker = iota
	Costly
	Indebted
	Workers
)

const sweepEvery = 1024

func (h *Hub) enqueue(sh *shared, l lane) {
	h.lanes[l] = append(h.lanes[l], sh)
	h.Stats.Opening++
}

// sponsor returns the user that a view is opened for. It is in debt only if all the view's users are, so nobody can
// hold up another's view by asking for it too.
func (h *Hub) sponsor(sh *shared) (u *user) {
	for i := len(sh.uses) - 1; i >= 0 && (u == nil || h.indebted(u)); i-- {
		u = sh.uses[i].by.group.user
	}
	return u
}

func (h *Hub) park(sh *shared) {
	u := h.sponsor(sh)
	if len(u.parked) == 0 {
		h.debtors = append(h.debtors, u)
	} else if len(u.parked)%sweepEvery == 0 {
		u.parked = slices.DeleteFunc(u.parked, func(sh *shared) bool { return !sh.parked })
	}
	u.parked, sh.parked = append(u.parked, sh), true
	h.Stats.Opening++
	h.Stats.Parked++
	for _, use := range sh.uses {
		use.by.group.giveUpTurn()
	}
}

// giveUpTurn is for an arriving group that waits for something that the others in line do not.
func (g *Group) giveUpTurn() {
	if a := g.arriving; a != nil {
		a.loaded()
		a.loaded = func() {}
	}
}

// unpark leaves the view in its user's list, where it is passed over.
func (h *Hub) unpark(sh *shared) {
	if sh.parked {
		sh.parked = false
		h.Stats.Opening--
		h.Stats.Parked--
	}
}

// NextOpening begins to open a worker's next view. It returns nil if there is none.
// The opening must be run and given to Opened.
func (h *Hub) NextOpening(w Worker) *view.Opening {
	var sh *shared
	if w == Quick {
		sh = h.nextInLane()
	} else {
		sh = h.nextParked(w == Indebted)
	}
	if sh == nil {
		return nil
	}
	h.Stats.Opening++
	o := h.views.Begin(sh.form)
	if o.Owner, o.Thorough = sh, w != Quick; w == Costly {
		o.MostReads = h.readBurst() // or the others who are not in debt would wait for one user's whole budget
	}
	return o
}

func (h *Hub) nextInLane() *shared {
	for l := range laneCount {
		for len(h.lanes[l]) > 0 {
			sh := h.lanes[l][0]
			h.lanes[l][0], h.lanes[l] = nil, h.lanes[l][1:]
			switch h.Stats.Opening--; {
			case len(sh.uses) == 0:
			case sh.costly || h.indebted(h.sponsor(sh)):
				h.park(sh)
			default:
				return sh
			}
		}
	}
	return nil
}

func (h *Hub) nextParked(indebted bool) *shared {
	for {
		var u *user
		for _, other := range h.debtors {
			if h.indebted(other) == indebted && (u == nil || h.owesReads(other) < h.owesReads(u)) {
				u = other
			}
		}
		if u == nil {
			return nil
		}
		var found *shared
		for found == nil && len(u.parked) > 0 {
			if u.parked[0].parked {
				found = u.parked[0]
			}
			u.parked[0], u.parked = nil, u.parked[1:]
		}
		// Among those who owe the same, it goes to the back.
		if h.debtors = slices.DeleteFunc(h.debtors, func(other *user) bool { return other == u }); len(u.parked) > 0 {
			h.debtors = append(h.debtors, u)
		}
		if found != nil {
			h.unpark(found)
			return found
		}
	}
}

// longestWait is for how long a debtor's group is held for its views. Meanwhile its other queries stand still, and
// the closed ones cannot be dropped.
const longestWait = 3 * time.Second

var errHeldTooLong = fmt.Errorf("%w: the query had to be opened again, and this user's queries have read too much "+
	"lately; narrow them with = tests and limits", view.ErrOverBudget)

// limitWait refuses the queries that have held a debtor's group for too long.
func (h *Hub) limitWait(g *Group) {
	if !h.indebted(g.user) || g.loading() {
		return
	}
	if g.waitEnds = cmp.Or(g.waitEnds, h.now+longestWait); h.now < g.waitEnds {
		h.alarm(g, g.waitEnds)
		return
	}
	for _, s := range g.sorted() {
		if s.blocking {
			h.refuse(s, errHeldTooLong)
		}
	}
}
