package views

import (
	"cmp"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/store"
)

// A tick comes in three steps, so that no row is read under the lock:
//
//  1. Stage, under the lock, makes it the latest. If it is whole, views may be hydrated at it, but nobody can be shown it.
//  2. Match, without the lock, finds the views that its changes concern.
//  3. Publish, under the lock, gives those views their hits. All others are thereby known to be unchanged.
//
// A step may register routes while a tick is being matched, and Match may then miss them. So the step first adds its
// routes, and then looks through every later tick that has been staged. Any tick that it does not see is matched afterwards.

// Stage takes over a tick and its snapshot. Match and Publish must follow in turn, until that reports true.
func (r *Registry) Stage(t store.Tick) {
	staged := newTick(t, &r.config.Env, r.queue.Now)
	r.index.Begin(&staged.Batch)
	routed := r.large.setApart(staged)
	if staged.unlisted {
		staged.byRow = nil
	}
	r.ticks.add(staged)
	r.large.add(staged, routed, 0)
	r.router.begin(staged)
	r.matcher.tick, r.matcher.begun, r.matcher.reached, r.matcher.strides = staged, false, 0, 0
	r.freezer.sweep()
}

// Match does some of the work of the staged tick. It is called without the lock, by the goroutine that called Stage.
func (r *Registry) Match() {
	if m := &r.matcher; !m.begun {
		m.begun = true
		r.freezer.freeze()
		r.index.Start(&m.cursor, &m.tick.Batch)
	}
	r.matcher.match()
}

// Publish takes in what Match has found, and reports whether that was all. The repairs are then queued.
func (r *Registry) Publish() bool {
	t := r.matcher.tick
	if r.router.take(&r.matcher); !r.matcher.cursor.Done() {
		r.large.takeOver(&r.matcher)
		return false
	}
	r.ticks.published, r.isAhead = t, false
	r.router.finish(t)
	r.freezer.finish()
	if t.isWhole() {
		r.resume()
	}
	r.reportLag()
	r.abandonOldTicks()
	r.forget()
	return true
}

// matcher looks changes up in the index, and judges each for the views that it finds. It needs no lock, and so reads only
// what never changes in a View. A filter that needs the view's state comes later, in the view's step.
type matcher struct {
	registry  *Registry
	tick      *tick
	begun     bool
	cursor    route.Cursor[*View]
	filter    ivm.Filter
	vain      route.Sampler
	gathering gathering // takes the hits of the changes that are set apart, if it matches those

	// The change that the staged tick's matching has come to, and how many calls of Match have come to another.
	reached, strides int

	hits  int64
	found []match
}

type match struct {
	view   *View
	change int32 // or one of the values below
}

const (
	passedLot = -1 // route.PassedLot changes were outside the view's range
	vainLot   = -2 // hitLot changes failed the view's tests
)

// match goes on for about half a millisecond, and returns its work.
func (m *matcher) match() int {
	return m.registry.index.Match(&m.cursor, m, cmp.Or(m.registry.config.LargeTick, 4096))
}

// Hit implements route.Watcher.
func (m *matcher) Hit(v *View, changes route.Changes) (work int) {
	if m.gathering != nil {
		work = m.gathering.add(v, changes, m.tick)
		m.hits += int64(work)
		return work
	}
	m.hits++
	switch change := changes.Change(0); {
	case v.takesAll.Load() != m.tick.mark() &&
		(m.registry.config.Unfiltered || m.filter.MayConcern(v.plan.build(), v.Key().ArgsRow(), nil, &m.tick.Changes[change])):
		m.found = append(m.found, match{v, int32(change)})
	case m.vain.Draws(hitLot):
		m.found = append(m.found, match{v, vainLot})
	}
	return 1
}

// Passed implements route.Watcher.
func (m *matcher) Passed(v *View) { m.found = append(m.found, match{v, passedLot}) }

// parkedView is a view whose work or whose waiters wait for a tick to be published.
type parkedView struct {
	*View
	class sched.Class
}

// horizon returns the last tick of which a hydrated view has been told all that it needs.
func (v *View) horizon() int64 {
	if l := v.plan.registry.large.awaitedBy(v); l != nil {
		return l.number - 1
	}
	return max(v.latestStep(), v.plan.registry.ticks.published.number)
}

// known returns the last tick at which the view has a result.
func (v *View) known() int64 {
	if !v.isHydrated() {
		return 0
	}
	return min(v.through, v.horizon())
}

// park has the view scheduled, and its waiters woken, once its horizon has moved.
func (r *Registry) park(v *View, class sched.Class) {
	if !v.lists.enter(onParked) {
		return
	} else if l := r.large.awaitedBy(v); l != nil {
		l.parked = append(l.parked, parkedView{v, class})
	} else {
		r.parked = append(r.parked, parkedView{v, class})
	}
}

// resume follows each whole tick, and the matching of each large one.
func (r *Registry) resume() {
	parked := r.parked
	r.parked, r.spareParked = r.spareParked, nil
	unpark(parked)
	r.spareParked = parked[:0]
	wake(&r.waiters)
}

func unpark(parked []parkedView) {
	for _, p := range parked {
		if p.lists &^= onParked; p.state == behind {
			p.scheduleAs(p.class)
		}
		p.extras.wakeWaiters()
	}
	clear(parked)
}
