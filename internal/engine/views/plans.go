package views

import (
	"maps"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Cost is what the views of one plan have cost.
type Cost struct {
	Form compile.Form // of one of those views

	Views, Memory             int64 // now
	Hydrations, HydrationWork int64
	Repairs, RepairWork       int64
	VainRepairs               int64
	Failures                  int64
}

// plan is what all views of one shape have in common.
type plan struct {
	registry *Registry
	Cost
	// build makes the ivm.Plan. The first hydration calls it, so that planning is paid for and needs no lock.
	build func() *ivm.Plan

	templates            planTemplates
	hydrating, repairing sched.Meter
	users                []*sched.Account // the first few since it last had no view

	sharing sharing // for a common view: how well those of this shape have lately paid off
	// tooBroad counts, for a ValueSet, how many views in a row have given up.
	tooBroad    int
	retired     bool
	hasMeasures bool
	unused      bool // it is among plans.unused
}

// plans has the plan of every view, and some that were used lately.
type plans struct {
	byShape map[unique.Handle[string]]*plan
	unused  []*plan // that have had no view at some time, the oldest first
}

var mostUnusedPlans = threshold.New("unused plans", 512, 1, 2)

func (ps *plans) use(form compile.Form, r *Registry) *plan {
	p := ps.byShape[form.Key.Shape]
	if p == nil {
		p = &plan{registry: r, Cost: Cost{Form: form}, hasMeasures: form.HasMeasure()}
		p.build = sync.OnceValue(func() *ivm.Plan { return ivm.NewPlan(form) })
		ps.byShape[form.Key.Shape] = p
	}
	p.Views++
	return p
}

// noteUser takes the user for whom one of the plan's views has been made. Beyond a few users, each view counts as
// another.
func (p *plan) noteUser(user *sched.Account) {
	const fewUsers = 32
	if len(p.users) == fewUsers {
		p.templates.users.Store(max(p.Views, fewUsers))
	} else if !slices.Contains(p.users, user) {
		p.users = append(p.users, user)
		p.templates.users.Store(int64(len(p.users)))
	}
}

func (r *Registry) releasePlan(p *plan) {
	if p.Views--; p.Views > 0 {
		return
	}
	p.templates.close(r.index)
	p.users = nil
	ps := &r.plans
	if !p.unused {
		p.unused, ps.unused = true, append(ps.unused, p)
	}
	if mostUnusedPlans.ExceededBy(len(ps.unused)) {
		oldest := ps.unused[0]
		if oldest.unused, ps.unused = false, ps.unused[1:]; oldest.Views == 0 && !oldest.retired {
			delete(ps.byShape, oldest.Form.Key.Shape)
		}
	}
}

// hydrationCost estimates what hydrating all the views that read a table would cost, with the patches that follow.
func (ps *plans) hydrationCost(t *row.Table) (cost time.Duration) {
	for _, p := range ps.byShape {
		if p.Views > 0 && p.Hydrations > 0 && p.build().Reads(t) {
			reading := p.hydrating.Correct(time.Duration(p.HydrationWork/p.Hydrations) * sched.ReadPrice)
			cost += time.Duration(p.Views) * (2*reading + 2*sched.FramePrice)
		}
	}
	return cost
}

// worthGathering reports whether a new ValueSet is to be hydrated at all. A rule such as "the product is in one of my stores"
// has too many values for every user, and finding that out reads a thousand rows. So once several views of a plan in a row
// have given up, most further ones do so at once. Their queries then keep the subquery, which is always right.
func (p *plan) worthGathering() bool {
	const patience, retryEvery = 16, 16
	return p.Form.Kind != compile.ValueSet || p.tooBroad < patience || p.tooBroad%retryEvery == 0
}

// gathered follows the first hydration of each view.
func (p *plan) gathered(fact compile.Fact) {
	if p.tooBroad++; fact != compile.Something {
		p.tooBroad = 0
	}
}

// retire forgets the plans that read a column that is gone, and reports whether any of them has a view.
func (ps *plans) retire(gone func(t *row.Table, column int) bool) (inUse bool) {
	maps.DeleteFunc(ps.byShape, func(_ unique.Handle[string], p *plan) bool {
		p.retired = p.Form.Reads(gone)
		inUse = inUse || p.retired && p.Views > 0
		return p.retired
	})
	return inUse
}

// Costs returns what each plan has cost, in no order.
func (r *Registry) Costs() []Cost {
	costs := slices.Grow([]Cost(nil), len(r.plans.byShape))
	for _, p := range r.plans.byShape {
		costs = append(costs, p.Cost)
	}
	return costs
}
