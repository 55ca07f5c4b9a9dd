package query

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/levada-sync/levada/internal/row"
)

// A gate is a rule's subquery that is watched as a view of its own, so that only its answer goes into the query.
// There are two kinds. One has no join, such as "is a member of project 7", and holds or does not. The other gathers
// a few values for its one join, such as "my projects", and turns a lookup for each row into a test.

const (
	// MaxGates bounds the gates of one query. Any further ones stay subqueries.
	MaxGates = 16
	// maxGathered is a Compiler's Gathered. It is small, since a test looks through the whole list.
	maxGathered = 32
)

// Fact is what a gate has found: nothing, or the values that it gathers as a run of cells, or holds.
type Fact string

// holds is the fact of a gate that has rows, but gathers nothing or found too many. It is no run of cells.
const holds Fact = "\x80"

// Fact returns what a gate with these results has found.
func (f Form) Fact(results iter.Seq[row.Row]) Fact {
	var cells []row.Cell
	n := 0
	for r := range results {
		n++
		if f.gathers < 0 || n == f.Plan.Roots[0].Limit {
			return holds
		}
		if c := r.Cell(f.gathers); c != nil {
			cells = append(cells, c)
		}
	}
	var values row.Row
	if len(cells) > 0 {
		t := f.Plan.Roots[0].Table.Type(f.gathers)
		slices.SortFunc(cells, t.Compare)
		for _, c := range slices.CompactFunc(cells, t.Equal) {
			values = values.Append(c)
		}
	}
	return Fact(values)
}

// cells does not copy them. Nothing writes to a value.
func (f Fact) cells() row.Row { return unsafe.Slice(unsafe.StringData(string(f)), len(f)) }

// decide returns what is left of a gate's condition.
func (f Fact) decide(c *Cond) *Cond {
	switch {
	case f == "" || c.isClosed():
		return constant((f == holds) == (c.Op == Exists))
	case f == holds:
		return c
	}
	test := &Cond{Op: choose(c.Op == NotExists, In, NotIn), Column: c.Query.On[0].Parent}
	for rest := f.cells(); len(rest) > 0; {
		var value row.Cell
		value, rest = rest.Next()
		test.Values = append(test.Values, value)
	}
	if c.Op == NotExists {
		return combine(Or, test, &Cond{Op: IsNull, Column: test.Column})
	}
	return test
}

func (c *Cond) isClosed() bool { return c.Rule && len(c.Query.On) == 0 }

// gathers reports whether a subquery finds one user's own rows by an index. Only such a one is made a list, since a
// list that changes makes every query that has it open afresh.
func (c *Cond) gathers() bool {
	q := c.Query
	return c.Rule && len(q.On) == 1 && q.Where.Local() && slices.ContainsFunc(q.Where.conjuncts(), func(test *Cond) bool {
		return test.personal && test.Op == Equal && slices.ContainsFunc(q.Table.Indexes, func(x *row.Index) bool {
			return x.Only == nil && x.Order[0].Column == test.Column
		})
	})
}

// asks reports whether a gate answers this condition.
func (c *Cond) asks(gate *Query) bool {
	q := c.Query
	return c.Rule && q.Table == gate.Table && sameCond(q.Where, gate.Where) &&
		slices.EqualFunc(q.On, gate.On, func(a, b Join) bool { return a.Child == b.Child })
}

func (q *Query) findGates(gates *[]*Query) {
	q.Where.findGates(gates)
	for _, r := range q.Related {
		r.Query.findGates(gates)
	}
}

func (c *Cond) findGates(gates *[]*Query) {
	for _, p := range c.Parts {
		p.findGates(gates)
	}
	switch {
	case c.Query == nil:
	case !c.isClosed() && !c.gathers():
		c.Query.findGates(gates)
	case len(*gates) < MaxGates && !slices.ContainsFunc(*gates, c.asks):
		*gates = append(*gates, c.Query)
	}
}
