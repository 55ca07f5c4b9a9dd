package registry

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sched"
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

// bulkViews is how many views one table's changes can hit in a tick before the repair of further ones is bulk work. A
// grant to everybody then does not delay the clients whose views it misses.
const bulkViews = 256

// bulkHits is how many changes of one tick make the repair of a single view bulk work.
const bulkHits = 32

func classOf(viewsBefore int) sched.Class {
	if viewsBefore < bulkViews {
		return sched.Upkeep
	}
	return sched.Bulk
}

// feedDependents gives a shared part's new exports to its personal parts.
func (v *View) feedDependents(at *tick) {
	feeds := new(v.newest.Result)
	for i, d := range v.dependents {
		if d.state == current || d.state == behind || d.task.Begun() {
			d.hitAndSchedule(hit{at, newFeeds, feeds}, classOf(i))
		}
	}
}

// router finds the views that a new tick concerns.
type router struct {
	*Registry
	tick     *tick
	woken    []wokenView
	filter   ivm.Filter
	filtered int // hits in this tick
}

// wokenView is a view that had nothing to do until a change of some table hit it.
type wokenView struct {
	*View
	table *row.Table
}

// scheduleWoken comes after all hits of a tick are known, since their number tells which repairs are bulk work.
func (r *router) scheduleWoken() {
	var table *row.Table
	views := 0
	for _, w := range r.woken {
		if w.table != table {
			table, views = w.table, 0
		}
		w.scheduleAs(classOf(views))
		views++
	}
	clear(r.woken)
	r.woken = r.woken[:0]
}

func (r *router) route(t *tick) {
	r.tick, r.filtered = t, 0
	r.index.Route(&t.Batch, r)
	r.scheduleWoken()
	r.damage = cmp.Or(r.damage, t.Err)

	// A tick lists no change of a truncated table, so no route can match.
	for i := 0; len(t.truncated) > 0 && i < len(r.all); i++ {
		if v := r.all[i]; v.owner != 0 && v.truncatedBy(t) {
			v.hitAndSchedule(hit{tick: t, change: allChanges}, sched.Bulk)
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
func (r *router) Hit(v *View, change int) {
	const lot = 16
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
	case v.state == current:
		v.addHit(hit{tick: t, change: int32(change)})
		v.settle()
		r.woken = append(r.woken, wokenView{v, t.Changes[change].Table})
	default:
		v.addHit(hit{tick: t, change: int32(change)})
	}
}

// inVain reports whether a change fails a view's tests. Finding that out here takes a tenth of the time of a task. It is
// done only for so many hits in a tick, because it holds up all else.
func (r *router) inVain(v *View, c *store.Change) bool {
	const mostFiltered = 2048
	r.filtered++
	return r.filtered <= mostFiltered && !r.config.Unfiltered && !r.filter.MayConcern(v.plan.build(), v.key.ArgsRow(), c)
}

// Passed implements route.Watcher. Passing a view by takes about a sixteenth of the time of a hit.
func (r *router) Passed(v *View) { r.chargeRouting(v, route.PassedLot/16) }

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
		if v.subscribers[int(v.payer)%len(v.subscribers)].Account().Routing.Take(r.queue.Now, hits*hitEvery, hitBurst*hitEvery) {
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
		v.owner = r.index.NewOwner(v)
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
