package registry

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/store"
)

// step is one hydration or one repair of a view.
type step struct {
	view     *View
	tick     *tick
	class    sched.Class // of the work that its result causes
	hydrates bool
	first    bool       // it is the view's first hydration
	last     ivm.Result // of the view's step before
	size     int        // of the ivm.View, after the step
	givesUp  bool       // it is a ValueSet that is not even tried
	readsAll bool       // the changes are all those of the tick
	in       ivm.Input
	out      ivm.Output
	damage   error

	run     *sched.Run
	counted int // of the work, which has been reported to the run
}

// catchUpWithin is how far a view may fall behind before it is hydrated at a later tick instead, if that is cheaper.
// A view never merges ticks: its routes at one tick depend on what it found at the tick before.
const catchUpWithin = 250 * time.Millisecond

// Start implements sched.Job. A view that is behind is repaired for the first tick in which it has hits, unless it is so
// far behind that hydrating it again is cheaper. Any other view is hydrated at the latest tick.
func (v *View) Start() sched.Step {
	r := v.registry
	at, base, outgrewAt := r.ticks.latest(), v.key.base, v.extra().outgrewAt
	if v.awaitsCommit() {
		r.Await(nil, v)
		return nil
	}
	if v.state == behind {
		if at = v.skipTo(); at == nil {
			at = v.hits[0].tick
		} else {
			v.discard()
			v.extend().skipped = r.queue.Now
			r.Stats.Skips++
		}
	}
	if base != nil {
		// A personal part is never ahead of its base. A new one starts from where that is, but not from before it was
		// asked for: its base may have outlasted a migration, and an earlier snapshot may lack its tables.
		if v.state != behind && base.since <= base.through {
			at = r.ticks.at(min(base.through, max(at.number, base.since)))
		}
		if base.through < max(at.number, v.created, outgrewAt+1) {
			r.Await(base, v)
			return nil
		}
	}

	s := r.newStep()
	s.view, s.tick, s.hydrates = v, at, v.state != behind || at.truncates(v.plan)
	if s.class = sched.Upkeep; v.task.Class() == sched.Bulk || v.task.Class() == sched.Awaited {
		s.class = sched.Bulk
	}
	s.first, s.last = v.state == empty, v.newest.Result
	v.warmth.use()
	s.givesUp = s.first && !v.plan.worthGathering()
	if v.state == behind {
		s.takeHits()
	} else if base != nil {
		s.in.Feeds = base.resultAt(at.number).Exports
		feedAfter(v, at)
	}
	v.pin(at)
	at.Snapshot.Retain()
	return s
}

// awaitsCommit reports whether the view has outgrown its budget inside a transaction that has yet to end.
func (v *View) awaitsCommit() bool { return v.extra().outgrewAt > v.registry.ticks.latest().whole.Tick }

// meetEvery is how far apart the ticks are that views skip to when they cannot keep up.
const meetEvery = keepResults

// skipTo returns the tick at which a view that is behind is to be hydrated again, or nil if it is to be repaired.
//
// That is the latest tick, unless the view has lately skipped already. A client needs a tick at which all its views have
// a result, and several that each kept skipping to the latest would never have one. So those all skip to the same ticks.
func (v *View) skipTo() *tick {
	ticks, now := &v.registry.ticks, v.registry.queue.Now
	if now-v.pinned.arrived <= catchUpWithin {
		return nil
	}
	to := ticks.latest()
	if skipped := v.extra().skipped; skipped != 0 && now-skipped < 4*meetEvery {
		to = ticks.wholeBefore(now.Truncate(meetEvery))
	}
	if to == nil || v.workSaved(to.number) <= 2*int(v.hydrationWork) {
		return nil
	}
	return to
}

// workSaved estimates the work of the repairs that hydrating the view again at a tick would save.
func (v *View) workSaved(last int64) (work int) {
	const stepWork = int(sched.TaskPrice / sched.ReadPrice)
	ticks := 0
	if base := v.key.base; base != nil {
		last = min(last, base.through)
	}
	for i, h := range v.hits {
		ticks += int(bit(i > 0 && v.hits[i-1].tick != h.tick && h.tick.number <= last))
	}
	if v.way == polled {
		ticks = int(max(last-v.pinned.number, 0))
	}
	return ticks * (int(v.repairWork) + stepWork)
}

func (r *Registry) newStep() *step {
	if n := len(r.steps) - 1; n >= 0 {
		s := r.steps[n]
		r.steps = r.steps[:n]
		return s
	}
	s := new(step)
	s.in.Pause = func(work int) bool { return s.run.Spend(s.price(work)) }
	return s
}

func (s *step) recycle(r *Registry) {
	const mostSpare, largest = 256, 1024
	clear(s.in.Changes)
	if *s = (step{in: ivm.Input{Pause: s.in.Pause, Changes: s.in.Changes[:0]}}); len(r.steps) < mostSpare && cap(s.in.Changes) <= largest {
		r.steps = append(r.steps, s)
	}
}

// takeHits moves the hits of the step's tick from the view to the step.
func (s *step) takeHits() {
	v, n := s.view, 0
	for s.readsAll = v.way == polled; n < len(v.hits) && v.hits[n].tick == s.tick; n++ {
		switch h := v.hits[n]; {
		case h.change == newFeeds:
			s.in.Feeds = h.feeds.Exports
		case h.change == allChanges:
			s.readsAll = true
		case !s.readsAll:
			s.in.Changes = append(s.in.Changes, &s.tick.Changes[h.change])
		}
	}
	if v.hits = slices.Delete(v.hits, 0, n); len(v.hits) == 0 && cap(v.hits) > 2 {
		v.hits = nil
	}
}

// price returns the cost of the work that has not been counted yet.
func (s *step) price(work int) time.Duration {
	more := work - s.counted
	s.counted = work
	return time.Duration(more) * cmp.Or(s.view.registry.config.ReadPrice, sched.ReadPrice)
}

// Run implements sched.Step.
func (s *step) Run(run *sched.Run) {
	v, plan, env := s.view, s.view.plan.build(), &s.view.registry.config.Env
	s.run, s.in.Snapshot = run, s.tick.Snapshot.Reader()
	defer func() { s.damage = s.in.Snapshot.Close() }()
	switch args := v.key.ArgsRow(); {
	case s.givesUp:
		s.out = v.body.reset(plan, args).GiveUp()
	case s.hydrates && s.in.Feeds == nil && v.key.base != nil: // after a truncation, it keeps the feeds that it has
		s.out = v.body.thaw(plan, args, s.last).Hydrate(env, s.in)
	case s.hydrates:
		s.out = v.body.reset(plan, args).Hydrate(env, s.in)
	case s.readsAll:
		run.Spent(time.Duration(len(s.tick.Changes)) * sched.CheckPrice)
		s.in.Changes = appendChanges(s.in.Changes, s.tick, plan)
		fallthrough
	default:
		s.out = v.body.thaw(plan, args, s.last).Repair(env, s.in)
	}
	if s.size = v.body.running.Size(); s.first && s.out.Err == nil {
		v.body.freezeNew()
	}
	run.Spent(s.price(s.out.Work))
}

// SliceEnded follows each slice of the view's task. If that is now paused, all that it holds counts as its user's
// memory, since every user may have several such tasks.
func (v *View) SliceEnded() {
	if v.task.Begun() && v.state != ended && v.body.running != nil {
		size := v.body.running.Size()
		v.task.Holds(size)
		v.setSize(max(v.size, size+viewSize))
	}
}

// Finish implements sched.Step.
func (s *step) Finish(err error) {
	v, r := s.view, s.view.registry
	defer s.recycle(r)
	s.tick.Snapshot.Release()
	if crash := (*sched.Panic)(nil); errors.As(err, &crash) && crash.Fault() {
		s.damage = fmt.Errorf("%w: %v", store.ErrDamaged, crash.Cause)
	}
	r.damage = cmp.Or(r.damage, s.damage)
	switch failure := cmp.Or(s.damage, err, s.out.Err); {
	case v.state == ended:
		v.body = body{}
	case v.pinned != s.tick: // it was restarted meanwhile
		v.hits = nil
		v.schedule()
	case errors.Is(failure, ivm.ErrOverBudget) && s.tick.whole.Tick != s.tick.number:
		v.discard() // those rows may be gone by the commit, and no client may learn of them before it
		v.extend().outgrewAt = s.tick.number
		v.schedule()
	case failure != nil:
		v.plan.Failures++
		v.extend().failedAt = s.tick.number
		v.end(failure)
	default:
		s.count()
		s.apply()
	}
}

// apply takes in the result of a step that has succeeded. The new routes come first: ticks that arrived during the step
// were routed without them, so register may find further hits, and settle must see those.
func (s *step) apply() {
	v, out := s.view, &s.out
	if changesTooOften(v, out) {
		*out = v.body.running.GiveUp()
		s.size = v.body.running.Size()
	}
	if s.first {
		v.plan.gathered(out.Fact)
	}
	v.registry.router.register(v, s.tick, out.Routes, v.state != behind)
	v.registry.publish(v, s.tick, out, s.class)
	v.setSize(s.size + viewSize)
	v.registry.freezer.add(v)
	v.settle()
	v.schedule()
	v.goOn()
	v.wakeWaiters()
}

func (s *step) count() {
	v, stats, cost, work := s.view, &s.view.registry.Stats, &s.view.plan.Cost, int64(s.out.Work)
	if s.hydrates {
		v.hydrationWork = int32(min(work, math.MaxInt32))
		stats.Hydrations, stats.HydrationWork = stats.Hydrations+1, stats.HydrationWork+work
		cost.Hydrations, cost.HydrationWork = cost.Hydrations+1, cost.HydrationWork+work
		return
	}
	vain := bit(!s.out.RowsChanged && s.out.Fact == v.newest.Fact)
	v.repairWork = int32(min(work, math.MaxInt32))
	stats.Repairs, stats.RepairWork, stats.VainRepairs = stats.Repairs+1, stats.RepairWork+work, stats.VainRepairs+vain
	cost.Repairs, cost.RepairWork, cost.VainRepairs = cost.Repairs+1, cost.RepairWork+work, cost.VainRepairs+vain
}
