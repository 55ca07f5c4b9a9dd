package registry

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/store"
)

// hit is something in a tick that a view has to take in.
type hit struct {
	tick   *tick
	change int32       // the place of a change in the tick, or one of the values below
	feeds  *ivm.Result // with newFeeds
}

const (
	newFeeds   = -2 // the view's base exports other join values from this tick on
	allChanges = -1 // the view is to look at the whole tick
)

func compareHits(a, b hit) int {
	return cmp.Or(cmp.Compare(a.tick.number, b.tick.number), cmp.Compare(a.change, b.change))
}

// addHit notes a hit in a tick that the view has not begun.
func (v *View) addHit(h hit) {
	if n := len(v.hits); n == 0 || compareHits(v.hits[n-1], h) < 0 {
		v.hits = append(v.hits, h)
	} else if i, found := slices.BinarySearchFunc(v.hits, h, compareHits); !found {
		v.hits = slices.Insert(v.hits, i, h)
	}
}

// hitAndSchedule is addHit for a view that may have had nothing to do.
func (v *View) hitAndSchedule(h hit, class sched.Class) {
	if v.addHit(h); !v.task.Begun() && (v.state == current || v.state == behind) {
		v.settle()
		v.scheduleAs(class)
	}
}

// bulkViews is how many personal parts, or polled views, one tick can wake before the repair of further ones is bulk work.
const bulkViews = 256

func classOf(viewsBefore int) sched.Class {
	if viewsBefore < bulkViews {
		return sched.Upkeep
	}
	return sched.Bulk
}

// feedDependents gives a shared part's new exports to its personal parts. One that is current has the earlier exports, and
// needs no repair if its user has no row for the parents that came or went.
func (v *View) feedDependents(at *tick, earlier []rows.Set, class sched.Class) {
	if len(v.extra().dependents) == 0 {
		return
	}
	feeds, change, woken := new(v.newest.Result), ivm.DiffFeeds(v.registry.config.Env.Hasher, earlier, v.newest.Exports), 0
	for _, d := range v.extras.dependents {
		switch {
		case d.state == current && !d.task.Begun() && d.body.running != nil && d.body.running.SkipTo(change):
			d.stepped = true
		case d.state == current || d.state == behind || d.task.Begun():
			d.hitAndSchedule(hit{at, newFeeds, feeds}, max(class, classOf(woken)))
			woken++
		}
	}
}

// feedAfter gives a personal part that is being hydrated at a tick the exports that its base has found since. It hears of
// those that the base has yet to find from feedDependents.
func (v *View) feedAfter(at *tick) {
	base := v.key.base
	for _, later := range append(slices.Clip(base.older), base.newest) {
		if later.from > at.number {
			v.addHit(hit{v.registry.ticks.at(later.from), newFeeds, new(later.Result)})
		}
	}
}

// router finds the views that a new tick concerns.
type router struct {
	*Registry
	tick     *tick
	woken    []*View // that had nothing to do until this tick
	blocked  []*View // that wait to do the bulk work of an earlier tick
	reach    reach
	filter   ivm.Filter
	filtered int // hits in this tick
}

func (r *router) route(t *tick) {
	r.tick, r.filtered, r.filter.Hasher = t, 0, r.config.Env.Hasher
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
			if v.owner != 0 && v.truncatedBy(t) {
				v.hitAndSchedule(hit{tick: t, change: allChanges}, sched.Bulk)
			}
		}
	}
	if len(t.Changes)+len(t.truncated) == 0 {
		return
	}
	polled := r.caughtUp
	r.caughtUp = nil
	for i, v := range polled {
		if v.listed = false; v.polled {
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
	switch most := max(64, len(t.Changes)/8); {
	case n > 0 && v.hits[n-1].tick == t && v.hits[n-1].change == allChanges:
	case n >= most && v.hits[n-most].tick == t:
		v.hits = append(v.hits[:n-most], hit{tick: t, change: allChanges})
	case v.state == current && r.inVain(v, &t.Changes[change]):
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

// inVain reports whether a change is sure to leave a view as it is. Finding that out here takes a tenth of the time of a
// task. It is done only for so many hits in a tick, because it holds up all else.
func (r *router) inVain(v *View, c *store.Change) bool {
	const mostFiltered = 2048
	thawed := v.body.running
	if r.filtered++; r.filtered > mostFiltered || r.config.Unfiltered ||
		r.filter.MayConcern(v.plan.build(), v.key.ArgsRow(), thawed, c) {
		return false
	}
	v.stepped = true // thawed, it can be spared more repairs
	return thawed == nil || thawed.TurnAway()
}

// Passed implements route.Watcher. Passing a view by takes about a sixteenth of the time of a hit.
func (r *router) Passed(id ID) { r.chargeRouting(r.View(id), route.PassedLot/16) }

// Each user's views may be hit once in each hitEvery, with bursts of hitBurst. That is far beyond what a client can be
// sent, so only queries that no equality narrows on a busy table come near it.
const (
	hitEvery = 100 * time.Microsecond
	hitBurst = 100_000
)

// chargeRouting reports whether a view is still routed. Once all its subscribers in a row have been unable to pay, it is
// polled instead. That begins in the middle of the tick, since one tick can have thousands of changes for each of a
// user's thousands of views.
func (r *router) chargeRouting(v *View, hits time.Duration) bool {
	const mostAsked = 4 // at once; the others are asked at the next charges
	for range min(len(v.subscribers), mostAsked) {
		if v.subscribers[int(v.payer)%len(v.subscribers)].Payer(sched.Upkeep).Routing.Take(r.queue.Now, hits*hitEvery, hitBurst*hitEvery) {
			v.unpaid = 0
			return true
		}
		v.payer, v.unpaid = (v.payer+1)%int32(len(v.subscribers)), v.unpaid+1
	}
	if int(v.unpaid) < len(v.subscribers) {
		return true
	}
	v.startPolling(r.tick)
	return false
}

// A polled view has no routes. It looks at each tick in a task of its own, so all its cost waits in the queue like any
// other. That is slower for the view, and is the fallback for views that would make routing slow for everybody.

// startPolling has a view look at the whole of the tick that is being routed, and at every later one.
func (v *View) startPolling(t *tick) {
	v.unroute()
	v.polled, v.unpaid = true, 0
	v.registry.Stats.Polled++
	v.hitAndSchedule(hit{tick: t, change: allChanges}, sched.Bulk)
}

// poll gives a polled view the next tick that has any change.
func (v *View) poll(done *tick) {
	for _, t := range v.registry.ticks.after(done) {
		if len(t.Changes)+len(t.truncated) > 0 {
			v.addHit(hit{tick: t, change: allChanges})
			return
		}
	}
	if !v.listed {
		v.listed, v.registry.caughtUp = true, append(v.registry.caughtUp, v)
	}
}

// register adds the routes of a step at a tick, and finds the hits that they would have had in later ticks.
func (v *View) register(at *tick, routes ivm.Routes, hydrated bool) {
	r := v.registry
	if hydrated && !r.routes(v.plan) {
		v.polled = true
		r.Stats.Polled++
	}
	if v.polled {
		v.poll(at)
		return
	}
	if routes.Replace {
		v.unroute()
		v.owner = r.index.NewOwner(v.id)
	}
	r.index.Add(v.owner, routes.Keys)
	r.index.SetRange(v.owner, routes.Range)
	if len(routes.Recheck) == 0 && !hydrated {
		return
	}
	for _, t := range r.ticks.after(at) {
		if hydrated && v.truncatedBy(t) {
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

func (v *View) truncatedBy(t *tick) bool {
	return len(t.truncated) > 0 && slices.ContainsFunc(t.truncated, v.plan.build().Reads)
}

// appendChanges adds the changes of a tick that are in the tables of a plan.
func appendChanges(changes []*store.Change, t *tick, plan *ivm.Plan) []*store.Change {
	for i := range t.Changes {
		if plan.Reads(t.Changes[i].Table) {
			changes = append(changes, &t.Changes[i])
		}
	}
	return changes
}
