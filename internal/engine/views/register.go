package views

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm/route"
)

// registration is the part of a step that gives the index the view's new routes.
type registration struct {
	polls  bool  // the view has no routes, and is given every change of its ticks
	missed []hit // that the new routes would have had in later ticks
}

// register adds the routes that the step has found, and then looks through the ticks that were staged without them. It
// needs no lock.
func (s *step) register() {
	v, r, routes := s.view, s.view.plan.registry, &s.out.Routes
	if s.polls = s.polls || r.config.Polled; s.polls {
		return
	}
	templates, ok := v.plan.templates.add(r.index, v.plan.build(), routes.Templates)
	if s.polls = !ok; s.polls {
		return
	}
	old := route.Owner(0)
	if routes.Replace {
		old, v.owner = v.owner, r.index.NewOwner(v)
	}
	r.index.SetRange(v.owner, routes.Range, routes.Recheck...)
	r.index.Add(v.owner, routes.Keys)
	r.index.RemoveOwner(old) // only now, so that a tick which is being matched finds the one or the other
	if len(routes.Recheck) == 0 || s.tick.next.Load() == nil {
		return
	}
	slices.Sort(routes.Recheck)
	// The ticks end early only if the view has let go of them, and then the step's result is thrown away.
	for t := s.tick.next.Load(); t != nil && s.fiber.Spend(sched.ReadPrice) && t.retain(); t = t.next.Load() {
		s.recheck(t, templates)
	}
}

// recheck takes over a reference to a tick.
func (s *step) recheck(t *tick, templates []*route.Template) {
	defer t.letGo()
	plan, routes := s.view.plan.build(), &s.out.Routes
	if s.view.takesAll.Load() == hasEnded {
		return
	} else if slices.ContainsFunc(t.tables, plan.Reads) || slices.ContainsFunc(t.Apart, plan.Reads) {
		s.missed = append(s.missed, hit{tick: t, change: allChanges})
		return
	} else if t.isPiece {
		return
	}
	s.view.plan.registry.index.Missed(&t.Batch, templates, routes.Recheck, routes.Range, func(change int) {
		s.missed = append(s.missed, hit{tick: t, change: int32(change)})
	})
	s.damage = cmp.Or(s.damage, t.Err())
}

// follow has changes reach a view whose step has succeeded, and gives it the hits that it has missed meanwhile.
func (s *step) follow() {
	v, r := s.view, s.view.plan.registry
	if s.polls || v.way == polled {
		r.router.setWay(v, polled)
		r.router.poll(v, s.tick)
		return
	}
	if v.way == unreached {
		for _, t := range r.ticks.after(s.tick) {
			if t.truncates(v.plan) {
				s.missed = append(s.missed, hit{tick: t, change: allChanges})
			}
		}
	}
	r.router.setWay(v, byRoutes)
	v.addHits(s.missed)
}
