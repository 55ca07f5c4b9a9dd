package ivm

import (
	"github.com/levada-sync/levada/internal/ivm/tally"
	"github.com/levada-sync/levada/internal/row"
)

// Named is all that a view's rows depend on.
type Named struct {
	Plan *Plan
	Args row.Row
}

// Loans has, for some measures of a view that is to be hydrated, the totals that another view has at that tick.
type Loans map[*Node]tally.Loan

// Borrow takes what a view has between two passes, whether that is running or frozen.
func (l Loans) Borrow(running *View, frozen *Frozen, from, to Named) {
	for _, lent := range from.Plan.Lists {
		for _, n := range to.Plan.Lists {
			switch name := from.totalsOf(lent); {
			case name == "" || name != to.totalsOf(n):
			case running != nil && running.lists != nil:
				l[n] = running.lists[lent.number].totals.byJoin.Lend()
			case running == nil && frozen.rest != nil:
				l[n] = frozen.rest.totals[lent.number].byJoin.Lend()
			}
		}
	}
}

// totalsOf names what a measure adds up. It returns "" if a total's routes are more than that of its join value.
func (v Named) totalsOf(n *Node) string {
	if !n.isMeasure() || len(n.Source.Rest) > 0 || len(v.Plan.zones) > 0 || n.Query.Where.Mentions() {
		return ""
	}
	return string(n.Query.AppendName(nil, v.Args))
}
