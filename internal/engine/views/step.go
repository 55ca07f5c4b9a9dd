package views

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// step is one hydration or one repair of a view.
type step struct {
	view     *View
	tick     *tick       // of its result
	pinned   *tick       // by the view, unless that has been restarted
	class    sched.Class // of the work that its result causes
	hydrates bool
	first    bool       // it is the view's first hydration
	last     ivm.Result // of the view's step before
	size     int        // of the ivm.View, after the step
	givesUp  bool       // it is a ValueSet that is not even tried
	repair
	registration
	feedChange *ivm.FeedChange // if it has changed the exports of an earlier result
	in         ivm.Input
	out        ivm.Output
	damage     error

	fiber   *sched.Fiber
	counted int // of the work, which has been reported to the fiber
}

// Start implements sched.Job. A view that is behind is repaired, and any other is hydrated.
func (v *View) Start() sched.Step {
	r, base := v.plan.registry, v.base
	at := r.hydrationTick(v)
	v.task.Follows = false
	if v.state == behind {
		at = v.pinned.end
	}
	// A personal part is never ahead of its base. A new one does not start from before it was asked for: its base may have
	// outlasted a migration, and an earlier snapshot may lack its tables.
	if base != nil && base.known() < max(at.number, v.created) {
		if r.Await(base, v); v.task.Class() <= sched.Opening {
			base.Hurry()
		}
		return nil
	}

	s := r.newStep()
	s.view, s.tick, s.hydrates = v, at, v.state != behind
	if s.class = sched.Upkeep; v.task.Class() == sched.Bulk || v.task.Class() == sched.Awaited || v.task.Worth > 0 {
		s.class = sched.Bulk
	}
	s.first, s.last, s.size = v.state == empty, v.newest.Result, v.Size()-viewSize
	v.warmth.use()
	s.givesUp = s.first && !v.plan.worthGathering()
	if v.state == behind {
		s.takeHits()
	} else if v.pin(at); base != nil {
		s.in.Feeds = base.resultAt(at.number).Exports
		feedAfter(v, at)
	}
	if s.first {
		s.borrow()
	}
	if s.pinned, v.reached = v.pinned, s.tick.number; s.hydrates {
		r.queue.PriceBy(&v.task, &v.plan.hydrating)
	} else {
		r.queue.PriceBy(&v.task, &v.plan.repairing)
	}
	retainer := v.task.Retainer() // the step may pause, and the view may end meanwhile
	s.last.RetainIn(retainer)
	s.in.RetainIn(retainer)
	s.tick.Snapshot.Retain()
	retainer.TakeOverOther(s.tick.Snapshot)
	return s
}

// hydrationTick returns the latest whole tick, or for a personal part the latest that its base has reached. So no view ever has a
// result from inside a transaction, and a query that is opened during a large one does not wait for its end.
func (r *Registry) hydrationTick(v *View) *tick {
	if base := v.base; base != nil && v.state != behind && base.isHydrated() {
		return r.ticks.at(r.ticks.wholeAt(base.known()).Tick)
	}
	return r.ticks.latestWhole()
}

func (r *Registry) newStep() *step {
	if n := len(r.steps) - 1; n >= 0 {
		s := r.steps[n]
		r.steps = r.steps[:n]
		return s
	}
	s := new(step)
	s.in.Pause = func(work int) bool { return s.fiber.Spend(s.price(work)) }
	if r.queue.Clock != nil {
		s.in.Late = func() bool { return s.fiber.Late() }
	}
	return s
}

func (s *step) recycle(r *Registry) {
	const mostSpare, largest = 256, 1024
	clear(s.in.Changes)
	clear(s.in.Final)
	clear(s.in.Steps)
	clear(s.hits)
	if keys := s.out.Routes.Keys; cap(keys) > cap(s.in.KeyRoom) && cap(keys) <= largest {
		s.in.KeyRoom = keys
	}
	*s = step{in: ivm.Input{Pause: s.in.Pause, Late: s.in.Late, Changes: s.in.Changes[:0], Final: s.in.Final[:0],
		Steps: s.in.Steps[:0], KeyRoom: s.in.KeyRoom}, repair: repair{hits: s.hits[:0], filter: s.filter}}
	if len(r.steps) < mostSpare && max(cap(s.in.Changes), cap(s.in.Final), cap(s.hits)) <= largest {
		r.steps = append(r.steps, s)
	}
}

// price returns the cost of the work that has not been counted yet.
func (s *step) price(work int) time.Duration {
	more := work - s.counted
	s.counted = work
	return time.Duration(more) * cmp.Or(s.view.plan.registry.config.ReadPrice, sched.ReadPrice)
}

// Run implements sched.Step.
func (s *step) Run(fiber *sched.Fiber) {
	v, plan, env := s.view, s.view.plan.build(), &s.view.plan.registry.config.Env
	s.fiber = fiber
	if s.unpackLists(); !s.hydrates && len(s.hits) == 0 {
		return
	}
	moves := s.movesRows()
	if !moves && v.body.running == nil && s.swap() {
		fiber.Spent(s.price(s.out.Work))
		return
	}
	s.in.Snapshot = s.tick.Snapshot.Reader()
	defer func() { s.damage = cmp.Or(s.damage, store.Recycle(s.in.Snapshot)) }()
	before := v.body
	if s.first {
		store.ReadFor(s.in.Snapshot, pager.Query, fiber)
	} else {
		store.ReadFor(s.in.Snapshot, pager.Repair, fiber)
	}
	switch args := v.Key().ArgsRow(); {
	case s.givesUp:
		s.out = v.body.reset(plan, args).GiveUp()
	case s.hydrates:
		s.out = v.body.reset(plan, args).Hydrate(env, s.in)
	default:
		s.takeIn(v.body.thaw(plan, args, s.last))
	}
	if s.out.Err == nil && (s.hydrates || s.from != nil) {
		if s.register(); s.out.ExportsChanged && len(s.last.Exports) > 0 {
			s.feedChange = plan.DiffFeeds(env.Hasher, s.last.Exports, s.out.Exports)
		}
	}
	switch s.size = v.body.running.Size(); {
	case s.out.Err != nil:
	case s.first:
		v.body.freeze()
	default:
		const placesPerRead = 16
		frozen := v.body.cool(before, s.tick, !moves && s.out.RowsChanged)
		fiber.Spent(time.Duration(frozen/placesPerRead) * sched.ReadPrice)
	}
	fiber.Spent(s.price(s.out.Work))
}

// SliceEnded follows each slice of the view's task. If that is now paused, all that it retains counts as its user's
// memory, since every user may have several such tasks. And the next slice of a repair may go to another user's account.
func (v *View) SliceEnded() {
	if !v.task.Begun() || v.state == ended {
		return
	}
	if v.body.running != nil {
		size := v.body.running.Size()
		v.task.SetMemory(size)
		v.setSize(max(v.Size(), size+viewSize))
	}
	if v.state != empty {
		v.reviewPayer()
	}
}

// Finish implements sched.Step.
func (s *step) Finish(err error) {
	v, r := s.view, s.view.plan.registry
	defer s.recycle(r)
	if crash, ok := errors.AsType[*sched.Panic](err); ok && crash.Fault() {
		s.damage = fmt.Errorf("%w: %w", store.ErrDamaged, crash)
	}
	r.damage = cmp.Or(r.damage, s.damage)
	switch failure := cmp.Or(s.damage, err, s.out.Err); {
	case v.state == ended:
		v.body.release()
		r.router.setWay(v, unreached)
	case v.pinned != s.pinned: // it was restarted meanwhile
		v.hits = nil
		r.router.setWay(v, unreached)
		v.schedule()
	case failure != nil:
		v.plan.Failures++
		v.extend().failedAt = s.tick.number
		v.end(failure)
	case s.from == nil && v.state == behind: // the filter has turned every hit away
		s.goOn()
	default:
		s.count()
		s.apply()
		s.goOn()
	}
}

// apply takes in the result of a step that has succeeded.
func (s *step) apply() {
	v, out := s.view, &s.out
	if changesTooOften(v, out) {
		*out = v.body.reset(v.plan.build(), v.Key().ArgsRow()).GiveUp()
		s.size = v.body.running.Size()
		v.plan.registry.index.RemoveOwner(v.owner)
		v.owner = v.plan.registry.index.NewOwner(v)
	}
	if s.first {
		v.plan.gathered(out.Fact)
	}
	s.publish()
	v.setSize(s.size + viewSize)
}

// goOn follows a step that has succeeded.
func (s *step) goOn() {
	v := s.view
	v.takesAll.Store(0)
	s.follow()
	v.plan.registry.isAhead = v.plan.registry.isAhead || s.tick.number > v.plan.registry.ticks.published.number
	v.plan.registry.freezer.add(v)
	v.settle()
	v.schedule()
	v.goOn()
	v.task.Follows = v.task.Busy()
	v.extras.wakeWaiters()
	v.plan.registry.activities.rest(v)
}

func (s *step) count() {
	v, stats, cost, work := s.view, &s.view.plan.registry.Stats, &s.view.plan.Cost, int64(s.out.Work)
	if s.skips {
		stats.Skips, stats.Rehydrations = stats.Skips+1, stats.Rehydrations+1
	}
	if s.hydrates {
		v.hydrationWork.Store(int32(min(work, math.MaxInt32)))
		stats.Hydrations, stats.HydrationWork = stats.Hydrations+1, stats.HydrationWork+work
		cost.Hydrations, cost.HydrationWork = cost.Hydrations+1, cost.HydrationWork+work
		return
	}
	vain := bit(!s.out.RowsChanged && !s.out.ExportsChanged && s.out.Fact == v.newest.Fact)
	stats.Repairs, stats.RepairWork, stats.VainRepairs = stats.Repairs+1, stats.RepairWork+work, stats.VainRepairs+vain
	cost.Repairs, cost.RepairWork, cost.VainRepairs = cost.Repairs+1, cost.RepairWork+work, cost.VainRepairs+vain
}
