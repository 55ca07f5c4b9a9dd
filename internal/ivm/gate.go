package ivm

import (
	"errors"
	"github.com/levada-sync/levada/internal/ivm/routing"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
)

// A gate (query/gate.go) is a view with one hidden list, whose result is a fact and not a set of rows. An AnyRow keeps
// only the first row that it finds, and is hydrated again by any change that concerns it. A ValueSet keeps all its rows.

// mostGathered is the most rows that a ValueSet gathers. A test looks through the whole list, and each value is a route.
const mostGathered = 128

// errTooBroad ends the pass of a view that is only an optimization, and has turned out to be a poor one: a ValueSet that
// has too many rows or takes more than one slice of work to find them, or a common view that mentions too many users.
var errTooBroad = errors.New("the view is too broad to be of use")

// GiveUp makes a ValueSet or a common view stop for good. The queries that have it then run without it, which is always
// right, and it needs no further changes.
func (v *View) GiveUp() Output {
	v.release()
	*v = View{plan: v.plan, args: v.args, result: Result{Fact: compile.Something, Exports: make([]rows.Set, v.plan.exports)}}
	return Output{Result: v.result, ExportsChanged: true, Routes: routing.Routes{Replace: true}}
}

func (p *pass) fact() compile.Fact {
	entries := p.lists[0].entries
	if p.plan.Kind == compile.AnyRow && len(entries) > 0 {
		return compile.Something
	}
	p.checkBudget(len(entries), 0)
	var values []row.Cell
	for _, e := range entries {
		if value := e.row.Cells().Cell(p.plan.gather); value != nil {
			values = append(values, value)
		}
	}
	return compile.FactOf(p.plan.Lists[0].Query.Table.Type(p.plan.gather), values)
}
