package views

import (
	"cmp"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm/route"
)

// routing is how changes reach one view.
type routing struct {
	owner route.Owner // it belongs to the view's step while that has begun
	// takesAll is read without the lock. It names a tick that the view looks at as a whole, so that matching may pass it by.
	// Or it tells a step that is still running that the view has ended, so that later ticks may lack its tables.
	takesAll atomic.Uint32
	// turnedAway and unpaidHits count hits: the lots that were in vain, and those since its routing was last charged.
	turnedAway uint16
	unpaidHits uint8
	way        way
}

const hasEnded = 1

// mark is what takesAll names a tick by. It is never 0 or hasEnded. Marks come round, so a view drops its own after each step.
func (t *tick) mark() uint32 { return uint32(t.number)<<2 | 2 }

type way uint8

const (
	unreached way = iota // it is not hydrated
	byRoutes             // the predicate index has its keys
	polled               // it looks at every tick
)

// router gives views the hits that matching has found, and charges for them.
type router struct {
	*Registry
	blocked  []*View // that wait to do the bulk work of an earlier tick than the staged one
	caughtUp []*View // polled views that have looked at every tick
	reach    reach   // of the staged tick
}

// hitLot is how many hits are charged for at once.
const hitLot = 16

// take empties a matcher.
func (r *router) take(m *matcher) {
	r.Stats.Hits, r.damage = r.Stats.Hits+m.hits, cmp.Or(r.damage, m.tick.Err())
	for _, found := range m.found {
		switch v := found.view; {
		case !m.tick.isNewsTo(v) || v.way == polled:
		case found.change == passedLot: // passing a view by takes about a sixteenth of the time of a hit
			r.charge(v, m.tick, route.PassedLot/16)
		case found.change == vainLot:
			if r.charge(v, m.tick, hitLot) {
				r.turnAway(v, m.tick)
			}
		default:
			if r.chargeLots(v, m.tick, 1) {
				r.hit(v, m.tick, found.change)
			}
		}
	}
	clear(m.found)
	m.found, m.hits = m.found[:0], 0
}

// isNewsTo reports whether a view has to be told of the tick's changes. Matching may have found it by routes that it has
// since given up, or that it has registered for a later snapshot.
func (t *tick) isNewsTo(v *View) bool {
	return t.number > v.latestStep() && (v.isHydrated() || v.state != ended && v.task.Begun())
}

func (r *router) hit(v *View, t *tick, change int32) {
	if r.reach[change] += 1 + len(v.subscribers()); v.waitsInBulk() && v.hits[len(v.hits)-1].tick != t {
		r.blocked = append(r.blocked, v)
	}
	// A view that much of a tick hits looks at all of that tick, so that its hits take little memory.
	if most := max(64, min(len(t.Changes)/8, v.mostChanges())); v.gather(t, most) || t.unlisted {
		v.takesAll.Store(t.mark())
		change = allChanges
	}
	v.hitAndSchedule(hit{tick: t, change: change}, sched.Upkeep)
}

// turnAway counts a lot of hits that were in vain. Each time that those have doubled, the view may look for narrower routes.
func (r *router) turnAway(v *View, t *tick) {
	const firstReview = 4
	v.turnedAway++
	if v.turnedAway >= firstReview && bits.OnesCount16(v.turnedAway) == 1 && v.plan.build().MayNarrow() {
		v.hitAndSchedule(hit{tick: t, change: review}, sched.Upkeep)
	}
}

// chargeLots is charge for only whole lots, which spares most hits a look at an account.
func (r *router) chargeLots(v *View, t *tick, hits int) bool {
	hits += int(v.unpaidHits)
	v.unpaidHits = uint8(hits % hitLot)
	return hits < hitLot || r.charge(v, t, time.Duration(hits/hitLot*hitLot))
}

// charge reports whether a view is still routed. Once its subscribers cannot pay, it is polled instead. That begins in the
// middle of the tick, since one tick can have thousands of changes for each of a user's thousands of views.
func (r *router) charge(v *View, t *tick, hits time.Duration) bool {
	if v.payForHits(hits, r.queue.Now) {
		return true
	}
	r.setWay(v, polled)
	if l := r.large.awaitedBy(v); l != nil && l.number < t.number {
		t = l.tick
	}
	v.hitAndSchedule(hit{tick: t, change: allChanges}, sched.Bulk)
	return false
}

// setWay also ends the view's routes if it has no use for them, unless a step has them.
func (r *router) setWay(v *View, w way) {
	r.Stats.Polled += bit(w == polled) - bit(v.way == polled)
	if v.way = w; w != byRoutes && !v.task.Begun() {
		r.index.RemoveOwner(v.owner)
		v.owner = 0
	}
}

// A polled view has no routes. It looks at each tick in a task of its own, so all its cost waits in the queue like any
// other. That is slower for the view, and is the fallback for views that would make routing slow for everybody.

// poll gives a polled view the next tick that has any change.
func (r *router) poll(v *View, done *tick) {
	for _, t := range r.ticks.after(done) {
		if !t.isEmpty() {
			v.addHit(hit{tick: t, change: allChanges})
			return
		}
	}
	if v.lists.enter(onCaughtUp) {
		r.caughtUp = append(r.caughtUp, v)
	}
}

// begin comes before the first hit of a staged tick.
func (r *router) begin(t *tick) {
	if r.reach.reset(len(t.Changes)); t.isEmpty() {
		return
	}
	caughtUp := r.caughtUp
	r.caughtUp = nil
	for i, v := range caughtUp {
		if v.lists &^= onCaughtUp; v.way == polled {
			v.hitAndSchedule(hit{tick: t, change: allChanges}, classOf(i))
		}
	}
}

// finish follows the last.
func (r *router) finish(t *tick) {
	if t.bulk = r.reach.bulkChanges(t.Changes); t.bulk != nil {
		r.queue.StartBacklog(sched.Bulk)
	}
	for _, v := range r.blocked {
		if n := len(v.hits); n > 0 && v.hits[n-1].change >= 0 && !v.hits[n-1].isBulk() {
			v.Hurry()
		}
	}
	clear(r.blocked)
	r.blocked = r.blocked[:0]
}
