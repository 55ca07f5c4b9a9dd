package query

import (
	"encoding/binary"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// A column is private if it is in no key and no index, and its table's read rule does not look at it. A plan lets no
// private column of a row steer anything until the row is known to be readable: not a test, a join, an order, a route
// or a driver. So the work and the room that a view takes, and with them every refusal, are the same whatever hidden
// rows have in such columns.
//
// A rule is never marked in a query, since a query that says what its rule says makes the rule vanish. What is known
// is that a row is readable if its parent passed, and it meets its join, the tests of ruled columns and the guards.

// privacy is what its read rule makes of a table's columns. The zero value, which hides nothing, serves for the rows
// that a rule itself reads.
type privacy struct {
	ruled, private []bool // by column
	local          bool   // the rule has no subquery, so no parent's facts have taken any of it away
	rules          *Rules
}

func (r *Rules) privacy(t *row.Table, readByRule bool) privacy {
	if readByRule {
		return privacy{}
	}
	rule := r.read[t.ID]
	v := privacy{ruled: make([]bool, len(t.Columns)), local: !rule.hasSubquery(), rules: r}
	rule.markColumns(t, t, v.ruled)
	if rule != nil && rule.op == True {
		return v
	}
	for _, ruled := range v.ruled {
		v.private = append(v.private, !ruled)
	}
	for _, index := range t.Indexes {
		if !r.secret.reveals(index) {
			for _, s := range index.Order {
				v.private[s.Column] = false
			}
			for _, only := range index.Only {
				v.private[only.Column] = false
			}
		}
	}
	return v
}

// key has all that a plan takes from the rule, beside the secrets. It is part of a form, so that a view outlives a
// change of the rule only if its plan would be the same.
func (v privacy) key() []byte {
	key := []byte{bit(v.local)<<1 | bit(v.private == nil)}
	for column, ruled := range v.ruled {
		if ruled {
			key = binary.AppendUvarint(key, uint64(column))
		}
	}
	return key
}

// markColumns marks the columns of a table that a condition on the rows of another, or the same, reads at any depth.
func (t *condTemplate) markColumns(of, here *row.Table, marked []bool) {
	if t == nil {
		return
	}
	for _, part := range t.parts {
		part.markColumns(of, here, marked)
	}
	if t.query != nil {
		for _, j := range t.query.On {
			if here == of {
				marked[j.Parent] = true
			}
			if t.query.Table == of {
				marked[j.Child] = true
			}
		}
		t.query.where.markColumns(of, t.query.Table, marked)
	} else if t.table == of && t.op != After {
		marked[t.column] = true
	}
}

func (t *condTemplate) hasSubquery() bool {
	return t != nil && (t.query != nil || slices.ContainsFunc(t.parts, (*condTemplate).hasSubquery))
}

func (v privacy) isPrivate(column int) bool { return v.private != nil && v.private[column] }
func (v privacy) isUnruled(column int) bool { return v.ruled == nil || !v.ruled[column] }
func (v privacy) joinsBy(j Join) bool       { return v.isPrivate(j.Child) }
func (v privacy) sortsBy(s row.Sort) bool   { return v.isPrivate(s.Column) }

// isRuled reports whether a condition is a test that may be part of the rule.
func (v privacy) isRuled(c *Cond) bool { return c.Local() && !c.reads(v.isUnruled) }

// guards reports whether a conjunct may be a part of the rule that the row alone does not decide, or a fact that the
// rule of a subquery leans on.
func (v privacy) guards(c *Cond) bool {
	return v.rules != nil && !c.Local() && !c.has((*Cond).isQuerys) && !c.reads(v.isPrivate)
}

func (c *Cond) isQuerys() bool { return c.Query != nil && !c.Rule }

// reads reports whether a condition tests, or joins by, one of some columns of its own row.
func (c *Cond) reads(among func(column int) bool) bool {
	switch c.Op {
	case True, False:
		return false
	case And, Or:
		return slices.ContainsFunc(c.Parts, func(p *Cond) bool { return p.reads(among) })
	case After:
		return slices.ContainsFunc(c.Order, func(s row.Sort) bool { return among(s.Column) })
	case Exists, NotExists:
		return slices.ContainsFunc(c.Query.On, func(j Join) bool { return among(j.Parent) })
	}
	return among(c.Column)
}

// pries reports whether a condition reads a private column, of its own row or in a subquery.
func (v privacy) pries(c *Cond) bool {
	return c.reads(v.isPrivate) || c.has(func(sub *Cond) bool {
		if !sub.isQuerys() {
			return false
		}
		child := v.rules.privacy(sub.Query.Table, false)
		return slices.ContainsFunc(sub.Query.On, child.joinsBy) || sub.Query.Where.reads(child.isPrivate)
	})
}

// priesInto reports whether a private column has a say in which rows a query finds, leaving aside the related ones.
func (v privacy) priesInto(q *Query) bool {
	return v.rules != nil &&
		(v.pries(q.Where) || slices.ContainsFunc(q.On, v.joinsBy) || slices.ContainsFunc(q.Order, v.sortsBy))
}

// standsAlone reports whether a subquery's tests have the whole of its rule, whatever its parent.
func (v privacy) standsAlone(q *Query) bool {
	return v.local && !slices.ContainsFunc(q.Where.conjuncts(), v.guards)
}

// nudgesOpenly reports whether every row that meets a subquery's equalities is readable.
func (v privacy) nudgesOpenly(q *Query) bool {
	return v.private == nil || v.standsAlone(q) &&
		!slices.ContainsFunc(q.Where.conjuncts(), func(c *Cond) bool { return v.isRuled(c) && c.Op != Equal })
}

// vouches reports whether every row that has the values of some terms is readable.
func (o *Operator) vouches(terms []Term) bool {
	return !o.exposed && !slices.ContainsFunc(o.Filter, func(c *Cond) bool {
		return o.privacy.isRuled(c) && !slices.ContainsFunc(terms, func(t Term) bool { return t.Cond == c })
	})
}

// discreet returns the terms by which changes may be routed, in place of those given.
func (o *Operator) discreet(terms []Term) []Term {
	if o.vouches(terms) {
		return terms
	}
	return o.privacy.withoutPrivate(terms)
}

func (v privacy) withoutPrivate(terms []Term) []Term {
	return slices.DeleteFunc(slices.Clone(terms), func(t Term) bool { return v.isPrivate(t.Column) })
}

func (o *Operator) walls(t Term) []*Cond {
	walls, _ := split(o.Filter, func(c *Cond) bool {
		return c.Op == Equal && c.Column == t.Column && c != t.Cond && o.privacy.isRuled(c)
	})
	return walls
}

// MaySteer reports whether a column's value may decide which of the changes on the operator's routes reach it.
func (o *Operator) MaySteer(column int) bool {
	return !o.privacy.isPrivate(column) ||
		!slices.ContainsFunc(o.Routed, func(p *Path) bool { return !o.vouches(p.Terms) })
}

// MayHide reports whether a column is private, and an update may have hidden its row without the filter's telling.
// Whether the column has changed must then decide nothing.
func (o *Operator) MayHide(column int, old, updated row.Row) bool {
	if !o.exposed || !o.privacy.isPrivate(column) {
		return false
	}
	for i, ruled := range o.privacy.ruled {
		if ruled && !o.Table.Type(i).Equal(old.Cell(i), updated.Cell(i)) {
			return true
		}
	}
	return false
}

// holdBack sets aside what has to wait until a row is known to be readable. It takes the conjuncts that the row alone
// does not decide, and returns those that are left for Where.
func (o *Operator) holdBack(q *Query, conjuncts []*Cond) []*Cond {
	v := o.privacy
	guards, rest := split(conjuncts, v.guards)
	o.exposed = guards != nil
	o.GuardedOn, o.Joins = split(o.On, v.joinsBy)
	o.TestsFirst = slices.ContainsFunc(o.Order, v.sortsBy)
	if guards == nil || !v.priesInto(q) {
		if o.GuardedOn != nil {
			o.Guarded, o.Filter = split(o.Filter, v.pries)
		}
		return conjuncts
	}
	o.Guard = &Cond{Op: And, Parts: guards}
	o.Guarded, o.Filter = split(o.Filter, v.pries)
	if o.TestsFirst {
		if o.Limit != NoLimit {
			o.Ranking = o.Order
		}
		o.Reach = o.Order[:slices.IndexFunc(o.Order, v.sortsBy)]
		o.Order, o.TestsFirst = o.Table.TotalOrder(o.Reach), false
	}
	return rest
}

func split[T any](all []T, match func(T) bool) (matching, others []T) {
	for _, item := range all {
		if match(item) {
			matching = append(matching, item)
		} else {
			others = append(others, item)
		}
	}
	return matching, others
}

// testRuleFirst has the filter begin with the tests that can show a row to be unreadable.
func (o *Operator) testRuleFirst() {
	slices.SortStableFunc(o.Filter, func(a, b *Cond) int {
		return compareBools(o.privacy.isRuled(b), o.privacy.isRuled(a))
	})
}

// overreaches reports whether the view of a common form may take for readable a row that is hidden from one of its
// users, since a rule may deny them what it grants to somebody whom no row mentions.
func (q *Query) overreaches() bool {
	return q.has(func(c *Cond) bool {
		return c.Op == NotUser || c.Op == NotExists && c.Rule && c.has((*Cond).asksUser)
	})
}

// priesAnywhere is priesInto for a query and all that is related to it.
func (r *Rules) priesAnywhere(q *Query) bool {
	v := r.privacy(q.Table, false)
	return v.priesInto(q) || slices.ContainsFunc(q.Related, func(related Related) bool {
		return r.priesAnywhere(related.Query) ||
			slices.ContainsFunc(related.Query.On, func(j Join) bool { return v.isPrivate(j.Parent) })
	})
}
