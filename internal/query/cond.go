package query

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// The two constant conditions.
var (
	Always = &Cond{Op: True}
	Never  = &Cond{Op: False}
)

// Constant returns Always or Never.
func Constant(truth bool) *Cond {
	if truth {
		return Always
	}
	return Never
}

// Combine makes a canonical And or Or: flat, without constants or repeats, and sorted, which puts cheap parts first.
func Combine(op Op, parts ...*Cond) *Cond {
	neutral := Constant(op == And)
	matters := func(p *Cond) bool { return p.Op != neutral.Op }
	if i := slices.IndexFunc(parts, matters); i >= 0 && !slices.ContainsFunc(parts[i+1:], matters) {
		return parts[i] // and not a copy, or every condition around it would be copied too
	}
	flat := make([]*Cond, 0, 16)
	for _, p := range parts {
		switch p.Op {
		case neutral.Op:
		case True, False:
			return p
		case op:
			flat = append(flat, p.Parts...)
		default:
			flat = append(flat, p)
		}
	}
	// Of two equal tests, the one whose value came from a claim is kept, because that tells the planner whose rows it finds.
	// A rule's test is kept before that, because it must not wait for the rest of the rule as a client's costly one does.
	slices.SortFunc(flat, func(a, b *Cond) int {
		return cmp.Or(compareConds(a, b), compareBools(a.Costly(), b.Costly()), cmp.Compare(b.Claims, a.Claims))
	})
	switch flat = slices.CompactFunc(flat, Same); len(flat) {
	case 0:
		return neutral
	case 1:
		return flat[0]
	}
	return &Cond{Op: op, Parts: slices.Clone(flat)}
}

// NewExists makes a canonical Exists or NotExists of a subquery, with another join and condition.
func NewExists(op Op, rule bool, q *Query, on []Join, where *Cond) *Cond {
	if where.Op == False {
		return Constant(op != Exists)
	}
	first := &Query{Table: q.Table, On: on, Where: where, Order: q.Table.Indexes[0].Order, Limit: 1, Families: q.Families}
	return &Cond{Op: op, Rule: rule, Query: first}
}

// MapParts rebuilds an And or an Or from what f makes of its parts.
func (c *Cond) MapParts(f func(*Cond) *Cond) *Cond {
	parts := make([]*Cond, 0, 16)
	for _, p := range c.Parts {
		parts = append(parts, f(p))
	}
	if slices.Equal(parts, c.Parts) {
		return c
	}
	return Combine(c.Op, parts...)
}

// Conjuncts returns the conditions that must all be true for c to be.
func (c *Cond) Conjuncts() []*Cond {
	switch c.Op {
	case True:
		return nil
	case And:
		return c.Parts
	}
	return []*Cond{c}
}

// Local reports whether c has no subquery, Mention or Deferred, so that Test can decide it.
func (c *Cond) Local() bool {
	return c.Query == nil && !c.Op.IsMention() && c.Op != Deferred &&
		!slices.ContainsFunc(c.Parts, func(p *Cond) bool { return !p.Local() })
}

// Same reports whether two canonical conditions are one.
func Same(a, b *Cond) bool { return compareConds(a, b) == 0 }

func compareConds(a, b *Cond) int {
	if a == b {
		return 0
	}
	if c := cmp.Or(cmp.Compare(a.Op, b.Op), cmp.Compare(a.Compares, b.Compares), compareBools(b.Rule, a.Rule), cmp.Compare(a.Column, b.Column)); c != 0 {
		return c
	}
	if c := cmp.Or(compareBools(a.Inclusive, b.Inclusive), cmp.Compare(a.Token.Number, b.Token.Number), compareNested(a.Nested, b.Nested)); c != 0 {
		return c
	}
	if a.Query != nil {
		x, y := a.Query, b.Query
		if c := cmp.Or(cmp.Compare(x.Table.ID, y.Table.ID), slices.CompareFunc(x.On, y.On, compareJoins)); c != 0 {
			return c
		}
		return cmp.Or(cmp.Compare(x.Families, y.Families), compareConds(x.Where, y.Where))
	}
	return cmp.Or(
		slices.CompareFunc(a.Parts, b.Parts, compareConds),
		compareValues(a.Operands, b.Operands),
		slices.CompareFunc(a.Order, b.Order, func(x, y row.Sort) int {
			return cmp.Or(cmp.Compare(x.Column, y.Column), compareBools(x.Desc, y.Desc), compareBools(x.NullsLow, y.NullsLow))
		}))
}

func compareJoins(a, b Join) int {
	return cmp.Or(cmp.Compare(a.Child, b.Child), cmp.Compare(a.Parent, b.Parent))
}

func compareBools(a, b bool) int { return cmp.Compare(bit(a), bit(b)) }

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// WithWhere returns an Exists or a NotExists with another condition, and with some or all of its joins.
func (c *Cond) WithWhere(on []Join, where *Cond) *Cond {
	if where == c.Query.Where && len(on) == len(c.Query.On) {
		return c
	} else if c.Column > 0 {
		return ranking(c.Op, c.Column, c.Query, where)
	}
	return NewExists(c.Op, c.Rule, c.Query, on, where)
}

// EqualTo makes the test that a column has a value.
func EqualTo(column int, value traced.Value) *Cond {
	return &Cond{Op: Equal, Column: column, Operands: value}
}

// Anywhere reports whether a function is true of a condition or of any part of it, at any depth.
func (c *Cond) Anywhere(is func(*Cond) bool) bool {
	return is(c) || slices.ContainsFunc(c.Parts, func(p *Cond) bool { return p.Anywhere(is) }) ||
		c.Query != nil && c.Query.Where.Anywhere(is)
}

// Costly reports whether a condition of a form has, at any depth, a test whose cost the client chooses.
func (c *Cond) Costly() bool { return c.Anywhere(func(c *Cond) bool { return c.CostlyTest }) }

// NamesKey reports whether a join has all the key columns of the parent, so that a child has at most one parent.
func NamesKey(on []Join, parent *row.Table) bool {
	return !slices.ContainsFunc(parent.Key, func(column int) bool {
		return !slices.ContainsFunc(on, func(j Join) bool { return j.Parent == column })
	})
}
