package ivm

import (
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/ivm/routing"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// This file tells package routing what it needs to know of a plan and of its views.

// slack is added to each bound that says when to start afresh, so that small views do not do that all the time.
const slack = 48

func (p *pass) slack() int { return or(p.env.Tuning.Slack, slack) }

func (p *Plan) planRoutes() {
	var nodes []*routing.Node
	for _, n := range p.nodes {
		n.toOneParent = n.number < 0 && query.NamesKey(n.Query.On, n.Parent.Query.Table) && n.mayBeRoutedThroughParent()
		n.list.hasEvidence = n.list.hasEvidence || n.number < 0 && !n.Hidden || n.Query.Where.Mentions() ||
			n.Query.Assertion != nil || n.isRanked()
		n.routing = routing.Node{
			Way: p.wayTo(n), Query: n.Query, Source: n.Source, Sieve: n.sieve(), Moves: p.MovesRows,
			Judge:  p.judgeOf(n),
			IsRoot: n.Parent == nil, HearsAll: n.toOneParent || n.isPinned(),
		}
		if nodes = append(nodes, &n.routing); n.routing.Way == routing.ThroughParent {
			n.Parent.routing.Through = append(n.Parent.routing.Through, &n.routing)
		}
	}
	subqueries := make([]*routing.Node, len(p.subqueries))
	for i, n := range p.subqueries {
		if n != nil {
			subqueries[i] = &n.routing
		}
	}
	p.Routing = routing.NewPlan(nodes, subqueries, p.secret)
}

// judgeOf names all that a node's sieve and the plan's MovesRows go by, for the node's table.
func (p *Plan) judgeOf(n *Node) string {
	t := n.Query.Table
	tests, _, _ := query.Dissect(nil, nil, []*query.Query{{Table: t, Where: conjunction(n.sievedTests())}})
	return fmt.Sprint(p.swappingOf(t).moves.Stored(t), n.ignoresSome(), n.heeds.Stored(t), tests)
}

func (p *Plan) wayTo(n *Node) routing.Way {
	switch {
	case n.Parent == nil && p.Kind != compile.PersonalRows:
		return routing.AsRoot
	case n.isRoutedByConstants():
		return routing.ByConstants
	case n.number >= 0 && !n.isMeasure():
		return routing.ByWindow
	case n.toOneParent:
		return routing.ThroughParent
	}
	return routing.ByLookup
}

func (p *pass) publishRoutes() {
	bounds := route.Everything
	if root := p.plan.Lists[0]; p.lists != nil && root.routing.Way == routing.AsRoot {
		var last row.Row
		if l := &p.lists[0]; root.Source.Order != nil && len(l.entries) > 0 && !l.windows[0].complete {
			last = l.entries[len(l.entries)-1].row.Cells()
		}
		bounds = p.router.Bounds(&root.routing, last)
	}
	p.router.Publish(bounds, p.fresh, func() {
		for _, n := range p.plan.Lists {
			for _, w := range p.lists[n.number].windows {
				p.router.WatchWindow(&n.routing, w.parent.Cells())
			}
		}
	})
}

// The work that a change costs a view apart from its reads: if the Filter turns it away, and if it is repaired.
const filterWork, repairWork = 2, 16

var lastWindowID = threshold.New("windows ever opened by a list", 1<<31, 3, 10)

func (v *View) tooBroad(slack int) bool {
	return v.plan.MayNarrow() && v.routes.TooBroad(&v.plan.Lists[0].routing, v.fillWork()+8*slack)
}

// fillWork returns what reading all of the view's lists last cost.
func (v *View) fillWork() (work int) {
	for i := range v.lists {
		work += int(v.lists[i].fillWork)
	}
	return work
}

// overgrown reports whether the view's routes have become too costly: they are too broad, or it has looked up so many join
// values that most are likely to be stale. Hydrating it again then costs little beside what those have cost.
func (p *pass) overgrown() bool {
	if p.tooBroad(p.slack()) {
		p.routes.Narrow()
		return true
	}
	slack := p.slack() + p.fillWork()/16
	return p.routes.Overgrown(slack) ||
		slices.ContainsFunc(p.lists, func(l list) bool { return lastWindowID.ExceededBy(int(l.nextID)) || l.totals.overgrown(slack) })
}
