package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// secured is a query joined with one user's read rules.
//
// Rules name the user, so taken as they stand they would give each user a view of their own, with a subquery for each
// row. Two things prevent that. A rule that the surrounding query already implies is dropped. And a rule's subquery
// that can be answered without the row becomes a gate.
type secured struct {
	query *Query
	gates []*Query
}

// securer joins one query with the rules.
type securer struct {
	*binding
	rules ruleBook
	bound map[*row.Table]*Cond
}

func (c *compilation) secure(q *Query) *secured {
	u := securer{&c.binding, c.rules, map[*row.Table]*Cond{}}
	s := &secured{query: u.query(q, nil)}
	s.query.findGates(&s.gates)
	return s
}

// given returns the query that is left once the facts of its gates are known.
func (s *secured) given(facts []traced.Value) *Query {
	if len(s.gates) == 0 {
		return s.query
	}
	return s.query.rewrite(func(c *Cond, of *row.Table) *Cond {
		if i := slices.IndexFunc(s.gates, c.asks); i >= 0 && c.isGate(of) {
			return c.decidedBy(facts[i])
		}
		return c
	})
}

// rewrite replaces each subquery condition by what f makes of it, outermost first. It does not look inside a rule's
// subquery that has no join.
func (q *Query) rewrite(f func(c *Cond, of *row.Table) *Cond) *Query {
	where, related := q.Where.rewrite(q.Table, f), q.Related
	for i, r := range q.Related {
		if child := r.Query.rewrite(f); child != r.Query {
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

func (c *Cond) rewrite(of *row.Table, f func(*Cond, *row.Table) *Cond) *Cond {
	switch {
	case c.Local():
		return c
	case c.Query == nil:
		return c.mapParts(func(p *Cond) *Cond { return p.rewrite(of, f) })
	}
	if replaced := f(c, of); replaced != c || c.isClosed() {
		return replaced
	}
	return c.withWhere(c.Query.On, c.Query.Where.rewrite(c.Query.Table, f))
}

func (c *Cond) withWhere(on []Join, where *Cond) *Cond {
	if where == c.Query.Where && len(on) == len(c.Query.On) {
		return c
	}
	return exists(c.Op, c.Rule, c.Query, on, where)
}

// query applies the read rules to every table that q names.
func (u *securer) query(q *Query, parent *scope) *Query {
	rule := u.bound[q.Table]
	if rule == nil {
		rule = u.rules.on(q.Table).bindRead(q.Table, u.binder())
		u.bound[q.Table] = rule
	}
	rule = u.rules.on(q.Table).withFamilies(rule, q.Table, q.Families, u.binder())
	here := newScope(q.Table, q.On, parent, q.Where, rule)
	left := here.simplifyTop(rule)
	if q.Where.hasCostlyTest() {
		// The rule must be decided before that test, so neither the test nor a parent row may stand in for the rule. A node
		// also reads rows before it knows their parents: when they change, and when they drive a lookup.
		left = newScope(q.Table, nil, nil, q.Where.withoutCostlyParts(), rule).simplifyTop(rule)
	}

	// Only now is the rule a fact, or it would prove itself. What follows matters only for rows that meet it.
	here.facts = append(here.facts, rule.Conjuncts()...)
	out := *q
	out.Where, out.Related = combine(And, left, u.cond(q.Where, here)), nil
	if out.Where.Op == False || out.Limit == 0 {
		out.Where = never
		return &out
	}
	out.Related = slices.Grow(out.Related, len(q.Related))
	for _, r := range q.Related {
		out.Related = append(out.Related, Related{r.Name, u.query(r.Query, here)})
	}
	out.Related = append(out.Related, u.pieces(q, here)...)
	return &out
}

func (u *securer) cond(c *Cond, here *scope) *Cond {
	switch {
	case c.isCostlyTest():
		marked := *c
		marked.costly = true
		return &marked
	case c.Local() && !c.hasCostlyTest():
		return c
	case c.Query == nil:
		return c.mapParts(func(p *Cond) *Cond { return u.cond(p, here) })
	}
	return c.withWhere(c.Query.On, u.query(c.Query, here).Where)
}

// equalTo makes the test that a column has a value.
func equalTo(column int, value traced.Value) *Cond {
	return &Cond{Op: Equal, Column: column, values: value}
}
