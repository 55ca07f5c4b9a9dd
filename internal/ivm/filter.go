package ivm

import (
	"math"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Filter tells cheaply whether a change that has one of a view's routes can concern that view. Routes go by equalities and
// by one range. The filter goes by all the tests of a row, by which columns have changed, and by the rows that the view retains.
// It reads nothing from the copy.
type Filter struct {
	Hasher rows.Hasher

	args, row row.Split
	steps     query.Steps
	key       []byte
}

var (
	longestArgs = threshold.New("bytes of args to filter by", 1<<10, 4, 12)
	longestRow  = threshold.New("bytes in a row to filter", 8<<10, 30, 150)
)

// MayConcern returns false only if a repair with the change is sure to leave a view with this plan and these args as it is.
// It takes at most a few microseconds, whatever the query and the row. If the view itself is given, then it must be at the
// tick before the change, and must not be running.
func (f *Filter) MayConcern(p *Plan, args row.Row, v *View, c *store.Change) bool {
	if longestArgs.ExceededBy(len(args)) || longestRow.ExceededBy(max(len(c.Old.Row), len(c.New.Row))) {
		return true
	}
	f.steps.Left = 2048
	f.args.Reset(args)
	return slices.ContainsFunc(p.nodes, func(n *Node) bool { return n.Query.Table == c.Table && f.concerns(v, n, c) })
}

// TurnAway notes that the Filter has found some changes to be in vain, which has cost something too. It reports false if that
// has happened so often that the view should be repaired all the same, since a repair can look for narrower routes.
func (v *View) TurnAway(changes int) bool {
	v.routes.Waste(changes * filterWork)
	return v.lists == nil || !v.tooBroad(slack)
}

// MayNarrow reports whether a view of the plan has a choice of routes.
func (p *Plan) MayNarrow() bool {
	return (len(p.Lists[0].Source.Covers) > 1 || p.Lists[0].routing.HasSeveralAxes()) && p.Kind != compile.PersonalRows
}

func (f *Filter) concerns(v *View, n *Node, c *store.Change) bool {
	if n.ignores(c) {
		return false
	}
	has := f.passes(n, c.New.Row)
	had := has
	if c.Alters(n.tested) || n.shortcut != nil && c.Alters(n.decides) { // the shortcut reads some of the latter
		had = f.passes(n, c.Old.Row)
	}
	switch {
	case !had && !has:
		return false
	// A personal part may yet be given other parents for an earlier tick, so its windows say nothing about this one.
	case n.number < 0, v == nil, v.lists == nil, n.Query.Aggregate != nil, v.plan.Kind == compile.PersonalRows, n.isSparse(), n.isRanked(), f.steps.Left <= 0:
		return true
	}
	// This follows stage.change.
	var was position
	if had {
		was = f.locate(v, n, c.Old.Row)
	}
	sameVerdict := was.inside && !c.Alters(n.decides)
	return was.found || has && !sameVerdict && f.locate(v, n, c.New.Row).inside
}

// passes errs towards yes once the tests have taken too long.
func (f *Filter) passes(n *Node, cells row.Row) bool {
	f.row.Reset(cells)
	fails := func(test *query.Cond) bool {
		return !test.TestWith(n.Query.Table, &f.row, &f.args, &f.steps) && f.steps.Left > 0
	}
	return cells != nil && !slices.ContainsFunc(n.Source.Tests, fails) &&
		(n.shortcut == nil || slices.ContainsFunc(n.shortcut.Readable, fails) || !slices.ContainsFunc(n.shortcut.Costly, fails))
}

// locate returns where a row is in a list. It is nowhere if it has no window.
func (f *Filter) locate(v *View, n *Node, cells row.Row) position {
	var joins bool
	if f.key, joins = n.appendJoin(f.key[:0], cells, false); !joins {
		return position{}
	}
	l := &v.lists[n.number]
	if w := l.windowFor(n, f.Hasher.Key(0, f.key), cells); w != nil {
		return l.locate(n, w, cells, &f.steps)
	}
	return position{}
}

// sieve returns the part of the Filter that needs no view's values, for a route.Template. It is nil if there is none.
func (n *Node) sieve() func(*store.Change) bool {
	tests := n.sievedTests()
	if len(tests) == 0 && !n.ignoresSome() {
		return nil
	}
	passes := func(cells row.Row) bool {
		f := sieveFilters.Get().(*Filter)
		defer sieveFilters.Put(f)
		defer f.row.Reset(nil)
		f.row.Reset(cells)
		f.steps.Left = math.MaxInt
		return cells != nil && !slices.ContainsFunc(tests, func(test *query.Cond) bool { return !test.TestWith(n.Query.Table, &f.row, nil, &f.steps) })
	}
	return func(c *store.Change) bool {
		return !n.ignores(c) && (len(tests) == 0 || passes(c.New.Row) || c.Alters(n.tested) && passes(c.Old.Row))
	}
}

// sievedTests returns those that have no values, and are the same in every time zone.
func (n *Node) sievedTests() []*query.Cond {
	hasTwin := func(column int) bool { return n.Query.Table.Twin(column) != 0 }
	return slices.DeleteFunc(slices.Clone(n.Source.Tests), func(test *query.Cond) bool {
		return !isConstant(test) || slices.ContainsFunc(test.AppendColumns(nil), hasTwin)
	})
}

var sieveFilters = sync.Pool{New: func() any { return new(Filter) }}

func isConstant(c *query.Cond) bool {
	if c.Op == query.And || c.Op == query.Or {
		return !slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return !isConstant(part) })
	}
	return c.Op == query.IsNull || c.Op == query.NotNull || c.Op == query.Compare
}
