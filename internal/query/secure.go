package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// MaxGates bounds the gates of one query. Any further ones stay inside its view, which is then personal.
const MaxGates = 16

// Secured is a query joined with one user's read rules.
//
// Rules name the user, so taken as they stand they would give each user a view of their own. Two things prevent that.
// A rule that the surrounding query already implies is dropped. And a rule's subquery that does not depend on the row,
// such as "is a member of project 7", is a gate: it is watched apart, and only its truth goes into the view.
type Secured struct {
	query *Query
	gates []*Query
}

// Secure applies the read rules to every table that q names.
func (r *Rules) Secure(q *Query, claims Values) *Secured {
	s := &Secured{query: securer{r, claims}.query(q, nil)}
	s.query.rewrite(func(c *Cond) *Cond {
		if c.isGate() && s.gate(c) < 0 && len(s.gates) < MaxGates {
			s.gates = append(s.gates, c.Query)
		}
		return c
	})
	return s
}

func (c *Cond) isGate() bool { return c.Rule && len(c.Query.On) == 0 }

func (s *Secured) gate(c *Cond) int {
	return slices.IndexFunc(s.gates, func(g *Query) bool {
		return g.Table == c.Query.Table && sameCond(g.Where, c.Query.Where)
	})
}

// given returns the query that is left when bit i of truths says whether gate i has a row.
func (s *Secured) given(truths uint64) *Query {
	if len(s.gates) == 0 {
		return s.query
	}
	return s.query.rewrite(func(c *Cond) *Cond {
		if c.isGate() {
			if i := s.gate(c); i >= 0 {
				return constant((truths>>i&1 == 1) == (c.Op == Exists))
			}
		}
		return c
	})
}

// rewrite replaces each subquery condition by what f makes of it, outermost first. It does not look inside a gate.
func (q *Query) rewrite(f func(*Cond) *Cond) *Query {
	out := *q
	out.Where, out.Related = q.Where.rewrite(f), slices.Clone(q.Related)
	for i, r := range q.Related {
		out.Related[i].Query = r.Query.rewrite(f)
	}
	return &out
}

func (c *Cond) rewrite(f func(*Cond) *Cond) *Cond {
	switch {
	case c.Local():
		return c
	case c.Query == nil:
		return c.mapParts(func(p *Cond) *Cond { return p.rewrite(f) })
	}
	if replaced := f(c); replaced != c || c.isGate() {
		return replaced
	}
	return c.withWhere(c.Query.On, c.Query.Where.rewrite(f))
}

func (c *Cond) withWhere(on []Join, where *Cond) *Cond {
	if where == c.Query.Where && len(on) == len(c.Query.On) {
		return c
	}
	return exists(c.Op, c.Rule, c.Query.Table, on, where)
}

type securer struct {
	rules  *Rules
	claims Values
}

func (s securer) query(q *Query, parent *scope) *Query {
	rule := s.rules.Read(q.Table, s.claims)
	here := newScope(q.Table, q.On, parent, q.Where, rule)
	left := here.simplifyTop(rule)

	// Only now is the rule a fact, or it would prove itself. What follows matters only for rows that meet it.
	here.facts = append(here.facts, rule.conjuncts()...)
	out := *q
	out.Where, out.Related = combine(And, left, s.cond(q.Where, here)), nil
	if out.Where.Op == False || out.Limit == 0 {
		out.Where = never
		return &out
	}
	for _, r := range q.Related {
		out.Related = append(out.Related, Related{r.Name, s.query(r.Query, here)})
	}
	return &out
}

func (s securer) cond(c *Cond, here *scope) *Cond {
	switch {
	case c.Local():
		return c
	case c.Query == nil:
		return c.mapParts(func(p *Cond) *Cond { return s.cond(p, here) })
	}
	return c.withWhere(c.Query.On, s.query(c.Query, here).Where)
}

// equalTo makes the test that a column has a value.
func equalTo(column int, value row.Cell) *Cond {
	return &Cond{Op: Equal, Column: column, Values: []row.Cell{value}}
}
