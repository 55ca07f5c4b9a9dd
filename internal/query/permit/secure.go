package permit

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Secure joins a query with one user's read rules.
//
// Rules name the user, so taken as they stand they would give each user a view of their own, with a subquery for each
// row. So a rule that the surrounding query already implies is dropped, and a subquery is made to depend on as little of the row
// as it can. One that then needs nothing of the row can become a gate.
func (b *Book) Secure(q *query.Query, claims *query.Binding) *query.Query {
	u := securer{claims, b, map[*row.Table]*query.Cond{}}
	return u.query(q, nil)
}

// securer joins one query with the rules.
type securer struct {
	claims *query.Binding
	rules  *Book
	bound  map[*row.Table]*query.Cond
}

// query applies the read rules to every table that q names.
func (u *securer) query(q *query.Query, parent *scope) *query.Query {
	if q.IsRankedJunction() {
		q = q.RankedJunction()
	} else if q.HasMeasure() {
		q = q.Measured()
	}
	rule := u.bound[q.Table]
	if rule == nil {
		rule = u.rules.on(q.Table).bindRead(q.Table, u.claims)
		u.bound[q.Table] = rule
	}
	rule = u.rules.on(q.Table).withFamilies(rule, q.Table, q.Families, u.claims)
	here := newScope(q.Table, q.On, parent, q.Where, rule)
	left := here.simplifyTop(rule)
	if hasCostlyTest(q.Where) {
		// The rule must be decided before that test, so neither the test nor a parent row may stand in for the rule. A node
		// also reads rows before it knows their parents: when they change, and when they drive a lookup.
		left = newScope(q.Table, nil, nil, withoutCostlyParts(q.Where), rule).simplifyTop(rule)
	}

	// Only now is the rule a fact, or it would prove itself. What follows matters only for rows that meet it.
	here.facts = append(here.facts, rule.Conjuncts()...)
	out := *q
	out.Where, out.Related = query.Combine(query.And, left, u.cond(q.Where, here)), nil
	if out.Where.Op == query.False || out.Limit == 0 {
		out.Where = query.Never
		return &out
	}
	out.Related = slices.Grow(out.Related, len(q.Related))
	for _, r := range q.Related {
		out.Related = append(out.Related, query.Related{Name: r.Name, Query: u.query(r.Query, here)})
	}
	out.Related = append(out.Related, u.pieces(q, here)...)
	return &out
}

func (u *securer) cond(c *query.Cond, here *scope) *query.Cond {
	switch {
	case isCostlyTest(c):
		marked := *c
		marked.CostlyTest = true
		return &marked
	case c.Local() && !hasCostlyTest(c):
		return c
	case c.Query == nil:
		return c.MapParts(func(p *query.Cond) *query.Cond { return u.cond(p, here) })
	}
	where := u.query(c.Query, here).Where
	for i := 0; c.Query.Aggregate != nil && i < len(c.Query.On); i++ { // a measure of very many rows is routed by its constants alone
		if value, ok := here.pinned(c.Query.On[i].Parent); ok {
			where = query.Combine(query.And, where, query.EqualTo(c.Query.On[i].Child, value))
		}
	}
	return c.WithWhere(c.Query.On, where)
}
