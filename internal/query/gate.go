package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// A gate is a subquery of a read rule that runs as a view of its own, once for the user, so that only its answer goes
// into each of that user's queries. There are two kinds.
//
//   - An AnyRow has no join, such as "I am a member of project 7". It holds or does not, and all users for whom it
//     holds then share the same view of the project.
//   - A ValueSet gathers the values of its one join column, such as "my projects are 7 and 9". That turns a lookup for
//     each row into a test, which an index can seek by and changes can be routed by.
//
// When a gate's fact changes, the queries that depend on it get other views.

// MaxGates bounds the gates of one query. Any further ones stay subqueries.
const MaxGates = 16

// Fact is what a gate has found: Nothing, or Holds, or the values that it gathers as a run of cells.
type Fact string

const (
	// Nothing is the fact of a gate without rows.
	Nothing Fact = ""
	// Holds is the fact of an AnyRow that has a row. It is also the fact of a ValueSet that has given up, because its
	// values were too many or too costly; its subquery then stays in the query. It is no valid run of cells.
	Holds Fact = "\x80"
)

// FactOf returns the fact of a ValueSet that has found these values, none of them NULL. It reorders them.
func FactOf(t *row.Type, cells []row.Cell) Fact {
	var values row.Row
	slices.SortFunc(cells, t.Compare)
	for _, c := range slices.CompactFunc(cells, t.Equal) {
		values = values.Append(c)
	}
	return Fact(values)
}

// holds asks whether a fact is Holds.
type holds struct{}

func (holds) Answer(fact, _ row.Row) int { return int(bit(Fact(fact) == Holds)) }

// decidedBy returns what a fact leaves of a gate's condition.
func (c *Cond) decidedBy(fact traced.Value) *Cond {
	switch found := is(holds{}, fact); {
	case c.isClosed() || !found && is(empty{}, fact):
		return constant(found == (c.Op == Exists))
	case found:
		return c
	}
	test := &Cond{Op: choose(c.Op == NotExists, In, NotIn), Column: c.Query.On[0].Parent, claims: fromGate, values: fact}
	if c.Op == NotExists {
		return combine(Or, test, &Cond{Op: IsNull, Column: test.Column})
	}
	return test
}

func (c *compilation) gateForm(gate *Query) openForm {
	q := *gate
	if len(q.On) == 0 {
		return c.form(AnyRow, []*Query{&q}, 0)
	}
	q.On, q.Limit = nil, NoLimit
	return c.form(ValueSet, []*Query{&q}, gate.On[0].Child)
}

func (c *Cond) isClosed() bool { return c.Rule && len(c.Query.On) == 0 }

// isGate reports whether a subquery on the rows of a table is to be a gate.
//
// One that joins by the table's key grants single rows, such as "it is shared with me". No two users have the same list
// of those, and the list changes too often, so such a subquery is looked up for each row instead. So is one that
// holds for some rows whoever asks, such as "its board is public, or I am on it". A change of one of those rows would
// change every user's list at once, and a common view (common.go) shares such a query better.
func (c *Cond) isGate(of *row.Table) bool {
	on := c.Query.On
	return c.isClosed() || c.Rule && len(on) == 1 && c.Query.Where.needsUser() && !NamesKey(on, of)
}

// NamesKey reports whether a join has all the key columns of the parent, so that a child has at most one parent.
func NamesKey(on []Join, parent *row.Table) bool {
	return !slices.ContainsFunc(parent.Key, func(column int) bool {
		return !slices.ContainsFunc(on, func(j Join) bool { return j.Parent == column })
	})
}

// asks reports whether a gate answers this condition.
func (c *Cond) asks(gate *Query) bool {
	q := c.Query
	return c.Rule && q.Table == gate.Table && sameCond(q.Where, gate.Where) &&
		slices.EqualFunc(q.On, gate.On, func(a, b Join) bool { return a.Child == b.Child })
}

func (q *Query) findGates(gates *[]*Query) {
	q.Where.findGates(q.Table, gates)
	for _, r := range q.Related {
		r.Query.findGates(gates)
	}
}

func (c *Cond) findGates(of *row.Table, gates *[]*Query) {
	for _, p := range c.Parts {
		p.findGates(of, gates)
	}
	switch {
	case c.Query == nil:
	case !c.isGate(of):
		c.Query.findGates(gates)
	case len(*gates) < MaxGates && !slices.ContainsFunc(*gates, c.asks):
		*gates = append(*gates, c.Query)
	}
}
