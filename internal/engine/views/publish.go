package views

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/query/compile"
)

// publish adds the step's result to the view, and tells whoever depends on it.
func (s *step) publish() {
	v, r, at, out, class := s.view, s.view.plan.registry, s.tick, &s.out, s.class
	first, passed := v.state == empty, s.passedOver()
	factChanged, exportsChanged := out.Fact != v.newest.Fact, !slices.Equal(out.Exports, v.newest.Exports)
	r.Stats.Rows += int64(out.Rows.Len() - v.newest.Rows.Len())
	mentions := v.newest.Mentions.Retain() // begin releases them, and any worker may then free them
	defer mentions.Release()
	switch next := (result{at.number, out.Result}); {
	case v.state != behind || factChanged:
		v.begin(next)
	case out.Rows == v.newest.Rows && !exportsChanged && out.Mentions == mentions && passed == gap{}:
		return
	default:
		v.history.add(next, passed)
		r.aging = append(r.aging, agingResult{v, at.number, r.queue.Now, false})
	}

	news := NoNews
	if factChanged && !first {
		v.extend().revision++
		news = at.newsOfRebinding(class, len(v.subscribers()))
	} else if out.RowsChanged && class == sched.Bulk {
		news = BulkNews
	} else if out.RowsChanged {
		news = OwnNews
	}
	if !first {
		v.tellRowsChanged(v.id, news, cmp.Or(s.from, at).arrived)
	}
	if first {
		v.tellHydrated()
	} else if factChanged {
		v.tellStateChanged()
	}
	v.tellMentioned(mentions, out.Mentions, at, class)
	if exportsChanged && out.ExportsChanged {
		feedDependents(v, at, s.feedChange, class)
	}
}

// feedDependents gives a shared part's new exports to its personal parts. One that is current has the earlier exports, and
// needs no repair if its user has no row for the parents that came or went.
func feedDependents(v *View, at *tick, change *ivm.FeedChange, class sched.Class) {
	if len(v.extra().dependents) == 0 {
		return
	}
	feeds, woken := at.keepFeeds(&v.newest.Result, change), 0
	for _, d := range v.extras.dependents {
		switch {
		case change != nil && d.state == current && d.horizon() >= at.number && d.warmth != freezing && d.body.skipTo(d.plan.build(), change):
		case d.isHydrated() || d.task.Begun():
			d.hitAndSchedule(hit{tick: at, change: newFeeds, feeds: feeds, ordinary: change.IsLarge() && class != sched.Bulk}, max(class, classOf(woken)))
			woken++
		}
	}
}

// feedAfter gives a personal part that is being hydrated at a tick the exports that its base has found since. It hears of
// those that the base has yet to find from feedDependents.
func feedAfter(v *View, at *tick) {
	base := v.base
	for _, later := range append(slices.Clip(base.older()), pastResult{result: base.newest}) {
		if later.from > at.number {
			t := v.plan.registry.ticks.at(later.from)
			v.addHit(hit{tick: t, change: newFeeds, feeds: t.keepFeeds(&later.Result, nil)})
		}
	}
}

// A ValueSet gives up once its fact has changed factBurst times more than once in each factEvery. Each new fact gives
// every query that depends on it another view, which is only worth it if the fact then lasts.
const (
	factEvery = 10 * time.Second
	factBurst = 8
)

func changesTooOften(v *View, out *ivm.Output) bool {
	return v.plan.Form.Kind == compile.ValueSet && v.state != empty && out.Fact != v.newest.Fact &&
		!v.extend().facts.Take(v.plan.registry.queue.Now, factEvery, factBurst*factEvery)
}
