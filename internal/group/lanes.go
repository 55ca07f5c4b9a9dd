package group

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/view"
)

// Views wait to be opened in lanes: first those for which a group is held, then those of connected clients, then those
// of arriving ones. Those that turn out to be costly, or whose user stands out by what it has read, are parked with
// that user for workers apart, which serve whoever owes least. So a user's costly queries delay only its own.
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

// The workers. All but the first open parked views: of ordinary users, of those who stand out, and of those in debt.
// The caller lets the last two rest, so that such users together have only a part of a core, however many they are.
const (
	Quick Worker = iota
	Costly
	Heavy
	Indebted
	Workers
)

const (
	sweepEvery = 1024
	// parkedReads is what a parked view is expected to read, so that one who asks for little goes first.
	parkedReads = 4096
)

func (h *Hub) enqueue(sh *shared, l lane) {
	h.lanes[l] = append(h.lanes[l], sh)
	h.Stats.Opening++
}

// sponsor returns the user that a view is opened for. It stands out only if all the view's users do, and then owes
// least of them, so nobody can hold up another's view by asking for it too.
func (h *Hub) sponsor(sh *shared) (u *user) {
	for i := len(sh.uses) - 1; i >= 0 && (u == nil || h.standsOut(u)); i-- {
		if other := sh.uses[i].by.group.user; u == nil || h.owesReads(other) < h.owesReads(u) {
			u = other
		}
	}
	return u
}

func (h *Hub) park(sh *shared) {
	u := h.sponsor(sh)
	if u.waiting == 0 {
		h.debtors = append(h.debtors, u)
	} else if len(u.parked)%sweepEvery == 0 {
		u.parked = slices.DeleteFunc(u.parked, func(sh *shared) bool { return sh.parked != u })
	}
	u.parked, sh.parked = append(u.parked, sh), u
	h.addWaiting(u, 1)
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
	u := sh.parked
	if u == nil {
		return
	}
	sh.parked = nil
	h.Stats.Opening--
	h.Stats.Parked--
	h.addWaiting(u, -1)
	if u.waiting == 0 {
		u.parked, h.debtors = nil, slices.DeleteFunc(h.debtors, func(other *user) bool { return other == u })
	}
}

// NextOpening begins to open a worker's next view. It returns nil if there is none.
// The opening must be run and given to Opened.
func (h *Hub) NextOpening(w Worker) *view.Opening {
	var sh *shared
	if w == Quick {
		sh = h.nextInLane()
	} else {
		sh = h.nextParked(w)
	}
	if sh == nil {
		return nil
	}
	h.Stats.Opening++
	o, u := h.views.Begin(sh.form), h.sponsor(sh)
	o.Owner, o.Payer, o.Worker, o.Thorough = sh, u, uint8(w), w != Quick
	u.openings++
	if w == Quick { // many are handed out before the first is billed
		u.readsLeft.Store(int64(h.quickBurst() - h.owesReads(u)))
		o.ReadsLeft = &u.readsLeft
	} else if w != Indebted {
		o.MostReads = h.readBurst() // or the others who are not in debt would wait for one user's whole budget
	}
	return o
}

func (h *Hub) nextInLane() *shared {
	for l := range laneCount {
		for len(h.lanes[l]) > 0 {
			sh := h.lanes[l][0]
			h.lanes[l][0], h.lanes[l] = nil, h.lanes[l][1:]
			h.Stats.Opening--
			switch {
			case len(sh.uses) == 0:
			case sh.costly || h.standsOut(h.sponsor(sh)):
				h.park(sh)
			default:
				return sh
			}
		}
	}
	return nil
}

// nextParked serves whoever owes least, of the users that the worker is for.
func (h *Hub) nextParked(w Worker) *shared {
	if len(h.debtors) == 0 {
		return nil
	}
	most := [Workers]int{Quick: -1, Costly: h.quickBurst(), Heavy: h.readBurst(), Indebted: math.MaxInt}
	next, least := -1, math.MaxInt
	for i, u := range h.debtors {
		owed := u.reads.owed
		if asked := owed + u.waiting*parkedReads; owed > most[w-1] && owed <= most[w] && asked < least {
			next, least = i, asked
		}
	}
	if next < 0 {
		return nil
	}
	u := h.debtors[next]
	h.debtors = append(slices.Delete(h.debtors, next, next+1), u) // behind those who owe the same
	for {
		sh := u.parked[0]
		u.parked[0], u.parked = nil, u.parked[1:]
		if sh.parked == u {
			h.unpark(sh)
			return sh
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
