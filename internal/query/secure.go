package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Secured is a query joined with one user's read rules.
//
// Rules name the user, so taken as they stand they would give each user a view of their own, with a subquery for each
// row. Two things prevent that. A rule that the surrounding query already implies is dropped. And a rule's subquery
// that can be answered without the row becomes a gate.
type Secured struct {
	query *Query
	gates []*Query
}

// Secure applies the read rules to every table that q names.
func (r *Rules) Secure(q *Query, claims Values) *Secured {
	s := &Secured{query: securer{r, claims}.query(q, nil)}
	s.query.findGates(&s.gates)
	return s
}

// given returns the query that is left once the gates' facts are known.
func (s *Secured) given(facts []Fact) *Query {
	if len(s.gates) == 0 {
		return s.query
	}
	return s.query.rewrite(func(c *Cond) *Cond {
		if i := slices.IndexFunc(s.gates, c.asks); i >= 0 {
			return facts[i].decide(c)
		}
		return c
	})
}

// rewrite replaces each subquery condition by what f makes of it, outermost first. It does not look inside a rule's
// subquery that has no join.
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
	if replaced := f(c); replaced != c || c.isClosed() {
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
