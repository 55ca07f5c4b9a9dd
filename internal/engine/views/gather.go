package views

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/byrow"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// gathering has, by their IDs, the changes of one large tick that reach each view. There can be a million such pairs. So
// matching only lists them, without the lock or the filter. Each view then gets its list as one hit, and judges it in its own step.
//
// A view that is younger than the tick needs no list: it starts from that tick on, or else finds the tick when it registers.
type gathering []atomic.Pointer[gathered] // nil if no change reaches a view, or it has been told

type gathered struct {
	mu       sync.Mutex // until all is matched; then the registry's lock guards the rest
	view     *View
	changes  []int32 // nil once they are too many to be worth judging
	hits     int32
	ordinary bool     // some of the changes are of ordinary commits
	seeks    bool     // as in a hit
	few      [3]int32 // room for the changes
}

// fewStill is how many changes that move nothing are listed for a view. Judging each takes as long as looking for 50 of its rows.
var fewStill = threshold.New("changes that move nothing in a list", 3, 0, 1)

// A node with 100,000 views needs 800 KB for each gathering, and a commit may need dozens.
var spareGatherings = sync.Pool{New: func() any { return new(gathering) }}

func newGathering(views int) gathering {
	return slices.Grow((*spareGatherings.Get().(*gathering))[:0], views)[:views]
}

// recycle is for a gathering whose views have all been told.
func (g gathering) recycle() { spareGatherings.Put(&g) }

// add needs no lock, and returns its work.
func (g gathering) add(v *View, changes route.Changes, t *tick) (work int) {
	if int(v.id) >= len(g) || v.takesAll.Load() == hasEnded { // its routes last until its step ends, but another may have its ID
		return 1
	}
	if g[v.id].Load() == nil {
		first := &gathered{view: v}
		first.changes = first.few[:0]
		g[v.id].CompareAndSwap(nil, first)
	}
	e := g[v.id].Load()
	e.mu.Lock()
	defer e.mu.Unlock()
	switch {
	case e.view != v: // one has ended since the tick came, so the other is younger
		return 1
	case changes.MoveNothing() && (e.seeks || fewStill.ExceededBy(len(e.changes)+len(changes))):
		e.seeks, work = true, 1
	case e.changes == nil, len(e.changes)+len(changes) > 2*v.mostChanges(), t.unlisted:
		e.changes, work = nil, 1
	default:
		for work = 0; work < len(changes); work++ {
			change := changes.Change(work)
			e.changes, e.ordinary = append(e.changes, int32(change)), e.ordinary || t.ordinary[change]
		}
	}
	e.hits += int32(work)
	return work
}

// awaits reports whether a view has yet to be told. All must have been matched.
func (g gathering) awaits(v *View) bool { return int(v.id) < len(g) && g.viewAt(int(v.id)) == v }

func (g gathering) viewAt(place int) *View {
	if e := g[place].Load(); e != nil {
		return e.view
	}
	return nil
}

// tell gives a view its hit, if it awaits one.
func (g gathering) tell(v *View, t *tick) {
	if !g.awaits(v) {
		return
	}
	e := g[v.id].Swap(nil)
	h := hit{tick: t, change: allChanges, ordinary: e.ordinary}
	if e.changes != nil {
		h.change, h.list, h.seeks = listedChanges, &e.changes, e.seeks
	}
	if t.isNewsTo(v) && v.way != polled && v.plan.registry.router.chargeLots(v, t, int(e.hits)) {
		v.hitAndSchedule(h, sched.Upkeep) // unless it is bulk work
	}
}

// seekPrice is for looking for one of a view's rows among a tick's updates.
const seekPrice = 10 * time.Nanosecond

// unpackLists puts in the place of each list among the step's hits those of its changes that may concern the view.
func (s *step) unpackLists() {
	if !slices.ContainsFunc(s.hits, func(h hit) bool { return h.change == listedChanges }) {
		return
	}
	plan, kept := s.view.plan.build(), s.view.body.kept()
	for _, h := range s.hits {
		if h.change != listedChanges {
			continue
		} else if h.seeks {
			s.seek(plan, &kept, h.tick)
		}
		slices.Sort(*h.list)
		list := slices.Compact(*h.list)
		for i, change := range list {
			fetchAhead(plan, h.tick.Changes, list[i:])
			if !s.fiber.Spend(matchPrice) {
				s.hits = nil
				return
			} else if s.mayConcern(plan, &kept, &h.tick.Changes[change]) {
				s.hits = append(s.hits, hit{tick: h.tick, change: change})
			}
		}
	}
	s.hits = slices.DeleteFunc(s.hits, func(h hit) bool { return h.change == listedChanges })
	s.hits = sortHits(s.hits) // the view may also have found some of those changes as it registered
}

// seek adds a hit for each of a tick's updates of the view's own rows.
func (s *step) seek(plan *ivm.Plan, kept *byrow.Kept, t *tick) {
	var room [64]int32
	found, sought := kept.AppendUpdated(room[:0], plan.Pieces, t.byRow)
	s.fiber.Spent(time.Duration(sought) * seekPrice)
	for _, change := range found {
		mapped.Prefetch(&t.Changes[change], 2)
		s.hits = append(s.hits, hit{tick: t, change: change})
	}
}

func (s *step) mayConcern(plan *ivm.Plan, kept *byrow.Kept, c *store.Change) bool {
	switch v := s.view; {
	case v.plan.registry.config.Unfiltered:
		return true
	case plan.MovesRows(c):
		return s.filter.MayConcern(plan, v.Key().ArgsRow(), nil, c)
	}
	return kept.MayHave(plan.Pieces, c)
}

// fetchAhead starts to fetch what the later changes of a list will need. A large tick's rows are in no cache, and to find a cell
// is a chain of misses.
func fetchAhead(plan *ivm.Plan, changes []store.Change, list []int32) {
	const ahead, mostLines = 3, 16
	if len(list) > 2*ahead {
		mapped.Prefetch(&changes[list[2*ahead]], 2)
	}
	if len(list) <= ahead {
		return
	} else if c := &changes[list[ahead]]; plan.MovesRows(c) {
		c.Prefetch(mostLines)
	} else {
		c.Prefetch(1)
	}
}
