package query

import (
	"bytes"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// A query that compares columns with the token's sub is different for each user, and yet most users get the same rows:
// those of somebody whom no row mentions. Its common form is the query for that somebody, with IsUser and NotUser in
// place of the comparisons. Its view takes note of the values that those tests meet, and is right for every other user.

func (c *Compiler) common(q *Query) (Form, row.Cell) {
	if q, user := c.anonymous(q); q != nil {
		return c.form(q, common), user
	}
	return Form{}, nil
}

// anonymous returns a query without its user. It returns nil if the query names none, or if without the user it would
// find nothing, lose its last route, or go by the private columns of rows that are hidden from the user.
func (c *Compiler) anonymous(q *Query) (*Query, row.Cell) {
	if !q.has((*Cond).namesSub) || q.Where.needsUser() {
		return nil, nil
	}
	a := anonymizer{rules: c.rules}
	out := a.query(q, false)
	if a.user == nil || a.indiscreet || out.overreaches() && c.rules.priesAnywhere(out) ||
		c.form(out, common).Plan.unrouted && !c.form(q, notAGate).Plan.unrouted {
		return nil, nil
	}
	return out, a.user
}

func (c *Cond) namesSub() bool { return c.personal && (c.Op == Equal || c.Op == NotEqual) }

func (c *Cond) asksUser() bool { return c.Op == IsUser || c.Op == NotUser }

func (q *Query) has(match func(*Cond) bool) bool {
	return q.Where.has(match) || slices.ContainsFunc(q.Related, func(r Related) bool { return r.Query.has(match) })
}

func (c *Cond) has(match func(*Cond) bool) bool {
	for _, p := range c.Parts {
		if p.has(match) {
			return true
		}
	}
	return match(c) || c.Query != nil && c.Query.Where.has(match)
}

// needsUser reports whether a condition can hold only by a row that mentions the user.
func (c *Cond) needsUser() bool {
	switch c.Op {
	case And:
		return slices.ContainsFunc(c.Parts, (*Cond).needsUser)
	case Or:
		return !slices.ContainsFunc(c.Parts, func(p *Cond) bool { return !p.needsUser() })
	case Exists:
		return c.Query.Where.needsUser()
	}
	return c.Op == Equal && c.personal
}

// anonymizer takes the user out of a query. A claim can be read as several types, and only the first is taken out,
// unless equal values of it can differ in their bytes.
type anonymizer struct {
	rules      *Rules
	user       row.Cell
	indiscreet bool // whom a row mentions would depend on a private column
}

func (a *anonymizer) query(q *Query, rule bool) *Query {
	out, v := *q, a.rules.privacy(q.Table, rule)
	out.Where, out.Related = a.cond(q.Table, q.Where), nil
	conjuncts := out.Where.conjuncts()
	a.indiscreet = a.indiscreet || slices.ContainsFunc(conjuncts, func(c *Cond) bool {
		return !c.Local() && !c.has((*Cond).isQuerys) && c.reads(v.isPrivate)
	})
	if i := slices.IndexFunc(conjuncts, func(c *Cond) bool { return c.Op == IsUser }); i >= 0 {
		// No row passes, so no subquery matters. Without them a row can be judged once, and need not be kept.
		parts := []*Cond{conjuncts[i]}
		for _, c := range conjuncts {
			if c.Local() && !c.reads(v.isPrivate) {
				parts = append(parts, c)
			}
		}
		if slices.ContainsFunc(q.Order, v.sortsBy) {
			out.Order = q.Table.Indexes[0].Order
		}
		a.indiscreet = a.indiscreet || slices.ContainsFunc(q.On, v.joinsBy)
		out.Where = combine(And, parts...)
		return &out
	}
	for _, r := range q.Related {
		out.Related = append(out.Related, Related{r.Name, a.query(r.Query, false)})
	}
	return &out
}

func (a *anonymizer) cond(t *row.Table, c *Cond) *Cond {
	switch {
	case c.namesSub() && t.Type(c.Column).Canonical() && (a.user == nil || bytes.Equal(a.user, c.Values[0])):
		a.user = c.Values[0]
		return &Cond{Op: choose(c.Op == NotEqual, IsUser, NotUser), Column: c.Column}
	case c.Query != nil && c.has((*Cond).namesSub):
		return &Cond{Op: c.Op, Rule: c.Rule, Query: a.query(c.Query, c.Rule)}
	case c.Parts == nil:
		return c
	}
	out := c.mapParts(func(p *Cond) *Cond { return a.cond(t, p) })
	if out != c && out.Parts != nil {
		// A row mentions nobody if the other parts decide.
		slices.SortStableFunc(out.Parts, func(x, y *Cond) int {
			return compareBools(x.has((*Cond).asksUser), y.has((*Cond).asksUser))
		})
	}
	return out
}

// planUser finds the columns by which a row can mention a user. If no row passes without, it also finds how to look
// up one user's rows.
func (o *Operator) planUser() {
	var visit func(c *Cond)
	visit = func(c *Cond) {
		for _, p := range c.Parts {
			visit(p)
		}
		if c.asksUser() && !slices.Contains(o.Mentions, c.Column) {
			o.Mentions = append(o.Mentions, c.Column)
		}
	}
	for _, c := range o.Conjuncts() {
		visit(c)
	}
	if o.Guard != nil || o.Where == nil || o.Where.Parts[0].Op != IsUser || len(o.Where.Parts) > 1 {
		return
	}
	everyones := o.Paths[0]
	o.Own = o.scans(append(o.terms(nil), Term{Column: o.Mentions[0], From: FromUser}))[0]
	o.Blind = len(everyones.Prefix) == 0 || o.Own.seeksBy(func(t Term) bool {
		return t.From != FromUser && !everyones.seeksBy(func(u Term) bool { return u.Column == t.Column })
	})
}
