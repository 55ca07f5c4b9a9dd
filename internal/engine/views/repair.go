package views

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
)

// repair is the part of a step that takes a view that is behind through some ticks.
type repair struct {
	hits []hit
	// from is the first tick in which something may have changed for the view. It is nil if the filter finds none.
	from       *tick
	listed     *tick // the last of which all changes are in the input
	most       int   // changes that are worth taking in
	turnedAway int   // hits, since the view last reviewed its routes
	skips      bool  // the view was hydrated again, because that was cheaper
	filter     ivm.Filter
}

// mostChanges is how many changes cost about as much as hydrating the view again.
func (v *View) mostChanges() int {
	return cmp.Or(v.plan.registry.config.Env.Tuning.Slack, 64+2*int(v.hydrationWork.Load()))
}

// takeHits chooses the tick of a repair, and moves the hits up to there from the view to the step.
func (s *step) takeHits() {
	v, ticks := s.view, &s.view.plan.registry.ticks
	last := v.horizon()
	if base := v.base; base != nil {
		last = min(last, base.known())
	}
	stop := v.meet(ticks.stop(v.pinned.end, ticks.at(ticks.wholeAt(last).Tick)))
	if v.way == polled {
		for _, t := range ticks.between(v.pinned, stop) {
			if !t.isEmpty() {
				v.addHit(hit{tick: t, change: allChanges})
			}
		}
	} else if stop != v.pinned {
		if i := slices.IndexFunc(v.hits[:v.upTo(stop)], v.plan.endsMerge); i >= 0 {
			stop = v.hits[i].tick.end
		}
	}
	s.hits = v.take(s.hits, stop)
	for i := 0; v.base != nil && i < len(s.hits); i++ {
		if feeds := s.hits[i].feeds; feeds != nil {
			if s.in.Feeds = feeds.exports; feeds.change != nil {
				s.in.Steps = append(s.in.Steps, feeds.change)
			}
		}
	}
	s.tick, s.most, s.turnedAway = s.hits[len(s.hits)-1].tick.end, v.mostChanges(), int(v.turnedAway)*hitLot/2
	if s.polls = v.way == polled; s.class == sched.Bulk && haveOrdinaryWork(s.hits, v.way) {
		s.class = sched.Upkeep
	}
}

// meet takes the tick at which a view would stop, and returns an earlier one if its only subscriber waits there for it. Round ticks
// alone would let a client's first views stop at one and its last at a rounder one, so that a whole pass brought it no patch.
func (v *View) meet(stop *tick) *tick {
	if len(v.subscribers()) != 1 {
		return stop
	}
	meeting, paused := v.subscribers()[0].Meeting()
	switch {
	case meeting == nil, paused && *meeting < v.pinned.end.number: // it has been there
	case v.Lags() && v.pinned.end.number <= *meeting && *meeting < stop.number:
		return v.plan.registry.ticks.at(*meeting)
	default:
		*meeting = max(*meeting, stop.number)
	}
	return stop
}

func (p *plan) endsMerge(h hit) bool {
	return h.change >= 0 && p.build().EndsMerge(&h.tick.Changes[h.change]) ||
		(h.change == allChanges || h.change == listedChanges) && p.build().EndsMerge(nil)
}

// movesRows reports whether any of the step's hits needs the view's operators.
func (s *step) movesRows() bool {
	plan := s.view.plan
	return s.hydrates || plan.registry.config.Unfiltered || slices.ContainsFunc(s.hits, func(h hit) bool {
		return h.change < 0 || h.tick.truncates(plan) || plan.build().MovesRows(&h.tick.Changes[h.change])
	})
}

// swap takes in hits that move no row, unless the view has to be thawed for that. It needs no lock.
func (s *step) swap() bool {
	v := s.view
	for _, h := range s.hits {
		s.in.Changes = append(s.in.Changes, &h.tick.Changes[h.change])
	}
	out, grown, ok := v.body.frozen.Swap(&v.plan.registry.config.Env, v.plan.build(), s.last, s.in.Changes)
	clear(s.in.Changes)
	if s.in.Changes, s.size = s.in.Changes[:0], s.size+grown; ok && (out.Rows != s.last.Rows || grown != 0) {
		s.from = s.hits[0].tick
	}
	s.out = out
	return ok
}

// takeIn repairs the view, or hydrates it again if that is cheaper or some change is not known. It needs no lock.
func (s *step) takeIn(body *ivm.View) {
	env := &s.view.plan.registry.config.Env
	hits := s.dropVain(body)
	if len(hits) == 0 {
		return
	}
	s.from = hits[0].tick
	for _, h := range hits {
		s.hydrates = s.hydrates || !s.listChanges(h)
	}
	if s.hydrates {
		s.out = body.Hydrate(env, s.in)
	} else {
		s.setFinalAside(hits)
		s.out = body.Repair(env, s.in)
	}
}

// dropVain returns the step's hits from the first tick on in which one may concern the view.
func (s *step) dropVain(body *ivm.View) []hit {
	v, first := s.view, 0
	if v.plan.registry.config.Unfiltered {
		return s.hits
	}
	s.filter.Hasher = v.plan.registry.config.Env.Hasher
	for i, h := range s.hits {
		if h.tick != s.hits[first].tick {
			first = i
		}
		switch {
		case h.change == review && body.TurnAway(s.turnedAway):
		case h.change < 0, i >= s.most, !s.fiber.Spend(sched.ReadPrice),
			s.filter.MayConcern(v.plan.build(), v.Key().ArgsRow(), body, &h.tick.Changes[h.change]), !body.TurnAway(1):
			return s.hits[first:]
		}
	}
	return nil
}

// listChanges adds the changes of a hit to the input. It reports false if the view is to be hydrated instead.
func (s *step) listChanges(h hit) bool {
	plan := s.view.plan
	if h.tick.truncates(plan) || h.tick != s.tick && !s.polls && plan.endsMerge(h) {
		return false
	} else if h.tick.unlisted {
		return !slices.ContainsFunc(h.tick.tables, plan.build().Reads)
	}
	if h.change == allChanges {
		s.listed = h.tick
		var looked int
		s.in.Changes, looked = h.tick.appendChanges(s.in.Changes, plan.build(), s.most+1)
		s.fiber.Spent(time.Duration(looked) * sched.CheckPrice)
	} else if h.change >= 0 && h.tick != s.listed {
		s.in.Changes = append(s.in.Changes, &h.tick.Changes[h.change])
	}
	if h.tick != s.tick {
		s.in.Earlier = len(s.in.Changes)
	}
	s.skips = len(s.in.Changes) > s.most
	return !s.skips
}

// passedOver returns the whole ticks at which a repair has left the view without a result.
func (s *step) passedOver() gap {
	if s.from == nil || s.from.end == s.tick {
		return gap{}
	}
	r := s.view.plan.registry
	r.Stats.Merges, r.merged = r.Stats.Merges+1, r.queue.Now
	return gap{r.ticks.wholeAt(s.from.number - 1), s.tick.number}
}
