package compile

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// A gate is a subquery of a read rule that runs as a view of its own, once for the user, so that only its answer goes
// into each of that user's queries. There are two kinds.
//
//   - An AnyRow has no join, such as "I am a member of project 7". It is true or not, and all users for whom it
//     is true then share the same view of the project.
//   - A ValueSet gathers the values of its one join column, such as "my projects are 7 and 9". That turns a lookup for
//     each row into a test, which an index can seek by and changes can be routed by.
//
// When a gate's fact changes, the queries that depend on it get other views.

// MaxGates bounds the gates of one query. Any further ones stay subqueries.
const MaxGates = 16

// Fact is what a gate has found: Nothing, or Something, or the values that it gathers as a list of cells.
type Fact string

const (
	// Nothing is the fact of a gate without rows.
	Nothing Fact = ""
	// Something is the fact of an AnyRow that has a row. It is also the fact of a ValueSet that has given up, because its
	// values were too many or too costly; its subquery then stays in the query. It is no valid list of cells.
	Something Fact = "\x80"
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

// isSomething asks whether a fact is Something.
type isSomething struct{}

func (isSomething) Answer(fact, _ row.Row) int { return traced.Truth(Fact(fact) == Something) }

// decidedBy returns what a fact leaves of a gate's condition.
func decidedBy(c *query.Cond, fact traced.Value) *query.Cond {
	switch found := traced.Is(isSomething{}, fact); {
	case isClosed(c) || !found && traced.Is(traced.Empty{}, fact):
		return query.Constant(found == (c.Op == query.Exists))
	case found:
		return c
	}
	test := &query.Cond{Op: query.Choose(c.Op == query.NotExists, query.In, query.NotIn), Column: c.Query.On[0].Parent, Claims: query.FromGate, Operands: fact}
	if c.Op == query.NotExists {
		return query.Combine(query.Or, test, &query.Cond{Op: query.IsNull, Column: test.Column})
	}
	return test
}

func (c *compilation) gateForm(gate *query.Query) openForm {
	q := *gate
	if len(q.On) == 0 {
		return c.form(AnyRow, []*query.Query{&q}, 0)
	}
	q.On, q.Limit = nil, query.NoLimit
	return c.form(ValueSet, []*query.Query{&q}, gate.On[0].Child)
}

func isClosed(c *query.Cond) bool { return c.Rule && len(c.Query.On) == 0 }

// isGate reports whether a subquery on the rows of a table is to be a gate.
//
// One that joins by the table's key grants single rows, such as "it is shared with me". No two users have the same list
// of those, and the list changes too often, so such a subquery is looked up for each row instead. So is one that
// is true of some rows whoever asks, such as "its board is public, or I am on it". A change of one of those rows would
// change every user's list at once, and a common view (common.go) shares such a query better.
func isGate(c *query.Cond, of *row.Table) bool {
	on := c.Query.On
	return isClosed(c) || c.Rule && len(on) == 1 && needsUser(c.Query.Where) && !query.NamesKey(on, of)
}

func findGates(q *query.Query, gates *[]*query.Query) {
	findGatesIn(q.Where, q.Table, gates)
	for _, r := range q.Related {
		findGates(r.Query, gates)
	}
}

func findGatesIn(c *query.Cond, of *row.Table, gates *[]*query.Query) {
	for _, p := range c.Parts {
		findGatesIn(p, of, gates)
	}
	switch {
	case c.Query == nil:
	case !isGate(c, of):
		findGates(c.Query, gates)
	case len(*gates) < MaxGates && !slices.ContainsFunc(*gates, askedBy(c)):
		*gates = append(*gates, c.Query)
	}
}

// secured is a query joined with one user's read rules.
type secured struct {
	query *query.Query
	gates []*query.Query
}

func (c *compilation) secure(q *query.Query) *secured {
	s := &secured{query: c.rules.Secure(q, &c.Binding)}
	findGates(s.query, &s.gates)
	return s
}

// given returns the query that is left once the facts of its gates are known.
func (s *secured) given(facts []traced.Value) *query.Query {
	if len(s.gates) == 0 {
		return s.query
	}
	return rewrite(s.query, func(c *query.Cond, of *row.Table) *query.Cond {
		if i := slices.IndexFunc(s.gates, askedBy(c)); i >= 0 && isGate(c, of) {
			return decidedBy(c, facts[i])
		}
		return c
	})
}

// rewrite replaces each subquery condition by what f makes of it, outermost first. It does not look inside a rule's
// subquery that has no join.
func rewrite(q *query.Query, f func(c *query.Cond, of *row.Table) *query.Cond) *query.Query {
	where, related := rewriteCond(q.Where, q.Table, f), q.Related
	for i, r := range q.Related {
		if child := rewrite(r.Query, f); child != r.Query {
			related = slices.Clone(related)
			related[i].Query = child
		}
	}
	if where == q.Where && slices.Equal(related, q.Related) {
		return q
	}
	out := *q
	out.Where, out.Related = where, related
	return &out
}

func rewriteCond(c *query.Cond, of *row.Table, f func(*query.Cond, *row.Table) *query.Cond) *query.Cond {
	switch {
	case c.Local():
		return c
	case c.Query == nil:
		return c.MapParts(func(p *query.Cond) *query.Cond { return rewriteCond(p, of, f) })
	}
	if replaced := f(c, of); replaced != c || isClosed(c) {
		return replaced
	}
	return c.WithWhere(c.Query.On, rewriteCond(c.Query.Where, c.Query.Table, f))
}

// askedBy returns a function that reports whether a gate answers a condition.
func askedBy(c *query.Cond) func(gate *query.Query) bool {
	return func(gate *query.Query) bool {
		q := c.Query
		return c.Rule && q.Table == gate.Table && query.Same(q.Where, gate.Where) &&
			slices.EqualFunc(q.On, gate.On, func(a, b query.Join) bool { return a.Child == b.Child })
	}
}
