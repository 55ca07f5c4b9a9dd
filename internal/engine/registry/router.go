package registry

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/route"
)

// routing is how changes reach one view.
type routing struct {
	way        way
	hitCount   uint8       // since its routing was last charged
	turnedAway uint32      // hits that the filter has found to be in vain
	owner      route.Owner // 0 unless it is routed
}

type way uint8

const (
	unreached way = iota // it is not hydrated
	byRoutes             // the predicate index has its keys
	polled               // it looks at every tick
)

// router finds the views that a new tick concerns.
type router struct {
	*Registry
	tick     *tick
	woken    []*View // that had nothing to do until this tick
	blocked  []*View // that wait to do the bulk work of an earlier tick
	caughtUp []*View // polled views that have looked at every tick
	reach    reach
	filter   ivm.Filter
}

func (r *router) route(t *tick) {
	r.tick, r.filter.Hasher = t, r.config.Env.Hasher
	r.reach.reset(len(t.Changes))
	r.index.Route(&t.Batch, r)
	if t.bulk = r.reach.bulkChanges(t.Changes); t.bulk != nil {
		r.queue.StartLine(sched.Bulk)
	}
	for _, v := range r.woken {
		v.schedule()
	}
	for _, v := range r.blocked {
		if last := v.hits[len(v.hits)-1]; last.change >= 0 && (t.bulk == nil || !t.bulk[last.change]) {
			v.Hurry()
		}
	}
	clear(r.woken)
	clear(r.blocked)
	r.woken, r.blocked = r.woken[:0], r.blocked[:0]
	r.damage = cmp.Or(r.damage, t.Err)

	// A tick lists no change of a truncated table, so no route can match.
	if len(t.truncated) > 0 {
		for v := range r.views.all() {
			if v.way == byRoutes && t.truncates(v.plan) {
				v.hitAndSchedule(hit{tick: t, change: allChanges}, sched.Bulk)
			}
		}
	}
	if t.isEmpty() {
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

// Hit implements route.Watcher.
func (r *router) Hit(id ID, change int) {
	const lot = 16
	v := r.View(id)
	r.Stats.Hits++
	if v.hitCount++; v.hitCount%lot == 0 && !r.chargeRouting(v, lot) {
		return
	}
	t, n := r.tick, len(v.hits)
	// A view that much of a large tick hits looks at all of that tick, so that its hits take little memory.
	switch most := max(64, min(len(t.Changes)/8, v.mostChanges())); {
	case n > 0 && v.hits[n-1].tick == t && v.hits[n-1].change == allChanges:
	case n >= most && v.hits[n-most].tick == t:
		v.hits = append(v.hits[:n-most], hit{tick: t, change: allChanges})
	case !r.config.Unfiltered && !r.filter.MayConcern(v.plan.build(), v.key.ArgsRow(), nil, &t.Changes[change]):
		r.turnAway(v)
		return
	case v.state == current:
		v.addHit(hit{tick: t, change: int32(change)})
		v.settle()
		r.woken = append(r.woken, v)
	default:
		if v.addHit(hit{tick: t, change: int32(change)}); v.waitsInBulk() && (n == 0 || v.hits[n-1].tick != t) {
			r.blocked = append(r.blocked, v)
		}
	}
	r.reach[change] += 1 + len(v.subscribers)
}

// turnAway counts a hit that was in vain. Each time that those have doubled, the view may look for narrower routes.
func (r *router) turnAway(v *View) {
	const firstReview = 64
	v.turnedAway++
	if v.turnedAway >= firstReview && bits.OnesCount32(v.turnedAway) == 1 && v.plan.build().MayNarrow() {
		v.hitAndSchedule(hit{tick: r.tick, change: review}, sched.Upkeep)
	}
}

// Passed implements route.Watcher. Passing a view by takes about a sixteenth of the time of a hit.
func (r *router) Passed(id ID) { r.chargeRouting(r.View(id), route.PassedLot/16) }

// chargeRouting reports whether a view is still routed. Once its subscribers cannot pay, it is polled instead. That begins
// in the middle of the tick, since one tick can have thousands of changes for each of a user's thousands of views.
func (r *router) chargeRouting(v *View, hits time.Duration) bool {
	if v.payForHits(hits, r.queue.Now) {
		return true
	}
	r.startPolling(v)
	v.hitAndSchedule(hit{tick: r.tick, change: allChanges}, sched.Bulk)
	return false
}

func (r *router) unroute(v *View) {
	if v.way == byRoutes {
		r.index.RemoveOwner(v.owner)
	}
	r.Stats.Polled -= bit(v.way == polled)
	v.way, v.owner = unreached, 0
}

// A polled view has no routes. It looks at each tick in a task of its own, so all its cost waits in the queue like any
// other. That is slower for the view, and is the fallback for views that would make routing slow for everybody.

func (r *router) startPolling(v *View) {
	r.unroute(v)
	v.way = polled
	r.Stats.Polled++
}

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

// register adds the routes of a step at a tick, and finds the hits that they would have had in later ticks.
func (r *router) register(v *View, at *tick, routes ivm.Routes, hydrated bool) {
	if hydrated && !r.routes(v.plan) {
		r.startPolling(v)
	}
	if v.way == polled {
		r.poll(v, at)
		return
	}
	if routes.Replace {
		r.unroute(v)
		v.way, v.owner = byRoutes, r.index.NewOwner(v.id)
	}
	r.index.Add(v.owner, routes.Keys)
	r.index.SetRange(v.owner, routes.Range)
	if len(routes.Recheck) == 0 && !hydrated {
		return
	}
	for _, t := range r.ticks.after(at) {
		if hydrated && t.truncates(v.plan) {
			v.addHit(hit{tick: t, change: allChanges})
		}
		r.index.Missed(&t.Batch, v.plan.build().Templates, routes.Recheck, routes.Range, func(change int) {
			v.hits = append(v.hits, hit{tick: t, change: int32(change)})
		})
		r.damage = cmp.Or(r.damage, t.Err)
	}
	slices.SortFunc(v.hits, compareHits)
	v.hits = slices.CompactFunc(v.hits, func(a, b hit) bool { return compareHits(a, b) == 0 })
}
