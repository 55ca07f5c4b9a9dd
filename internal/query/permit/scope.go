package permit

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// scope is what is known of a row at one place in a query, whenever that row matters to the answer.
type scope struct {
	table  *row.Table
	on     []query.Join
	parent *scope
	facts  []*query.Cond
	room   [4]*query.Cond // for the first facts
}

// newScope takes as facts the tests among the conjuncts of conds, and what the parent's facts say through the join.
func newScope(table *row.Table, on []query.Join, parent *scope, conds ...*query.Cond) *scope {
	s := &scope{table: table, on: on, parent: parent}
	s.facts = s.room[:0]
	for _, c := range conds {
		for _, part := range c.Conjuncts() {
			if part.Local() {
				s.facts = append(s.facts, part)
			}
		}
	}
	if parent != nil {
		for _, fact := range parent.facts {
			if inherited := s.inherit(fact); inherited != nil {
				s.facts = append(s.facts, inherited)
			}
		}
	}
	return s
}

// inherit restates a condition on the parent as one on this row, or returns nil if it reads a column outside the join.
func (s *scope) inherit(c *query.Cond) *query.Cond {
	joined := func(parent int) int {
		if i := slices.IndexFunc(s.on, func(j query.Join) bool { return j.Parent == parent }); i >= 0 {
			return s.on[i].Child
		}
		return -1
	}
	switch c.Op {
	case query.True, query.False, query.After, query.Nested, query.Search, query.NotSearch, query.Compare:
		return nil
	case query.And, query.Or:
		parts := make([]*query.Cond, len(c.Parts))
		for i, p := range c.Parts {
			if parts[i] = s.inherit(p); parts[i] == nil {
				return nil
			}
		}
		return query.Combine(c.Op, parts...)
	case query.Exists, query.NotExists:
		on := slices.Clone(c.Query.On)
		for i := range on {
			if on[i].Parent = joined(on[i].Parent); on[i].Parent < 0 {
				return nil
			}
		}
		return query.NewExists(c.Op, c.Rule, c.Query, on, c.Query.Where)
	}
	if column := joined(c.Column); column >= 0 {
		own, parents := s.table.Type(column), s.parent.table.Type(c.Column)
		if c.Op >= query.Like && c.Op <= query.NotILike && own.Width != parents.Width {
			return nil // the two are equal but for their padding, which a pattern sees
		} else if c.Op.IgnoresCase() && own.Lower != parents.Lower {
			return nil
		} else if c.Op >= query.Less && c.Op <= query.GreaterEqual && own.Collated != parents.Collated {
			return nil
		}
		return &query.Cond{Op: c.Op, Column: column, Operands: c.Operands}
	}
	return nil
}

// pinned returns the one value that a column can have, if there is one.
func (s *scope) pinned(column int) (_ traced.Value, ok bool) {
	for _, fact := range s.facts {
		if fact.Op == query.Equal && fact.Column == column {
			return fact.Operands, true
		}
	}
	return traced.Value{}, false
}

// simplifyTop simplifies a condition whose own tests are among the facts, and so have to stay.
func (s *scope) simplifyTop(c *query.Cond) *query.Cond {
	part := func(p *query.Cond) *query.Cond {
		if p.Local() {
			return p
		}
		return s.simplify(p)
	}
	if c.Op == query.And {
		return c.MapParts(part)
	}
	return part(c)
}

// simplify returns a condition of a rule that agrees with c on every row that meets the facts.
func (s *scope) simplify(c *query.Cond) *query.Cond {
	if slices.ContainsFunc(s.facts, func(fact *query.Cond) bool { return query.Same(fact, c) }) {
		return query.Always
	}
	switch c.Op {
	case query.True, query.False, query.After, query.Compare:
		return c
	case query.And, query.Or:
		return c.MapParts(s.simplify)
	case query.Exists, query.NotExists:
		if s.witnessed(c.Query) {
			return query.Constant(c.Op == query.Exists)
		}
		return s.detach(c)
	}
	if value, ok := s.pinned(c.Column); ok {
		return query.Constant(c.PassedBy(s.table.Type(c.Column), value))
	}
	return c
}

// detach turns each join to a pinned column into a test, so that the subquery depends on less of the row, or none.
func (s *scope) detach(c *query.Cond) *query.Cond {
	on, parts := c.Query.On, append(make([]*query.Cond, 0, 4), c.Query.Where)
	for _, j := range c.Query.On {
		if value, ok := s.pinned(j.Parent); ok {
			parts = append(parts, query.EqualTo(j.Child, value))
			on = slices.DeleteFunc(slices.Clone(on), func(other query.Join) bool { return other == j })
		}
	}
	where := query.Combine(query.And, parts...)
	if where.Local() {
		return c.WithWhere(on, where)
	}
	// The subquery is given no parent: were it a gate, it would be run with none.
	return c.WithWhere(on, newScope(c.Query.Table, on, nil, where).simplifyTop(where))
}

// witnessed reports whether this row, or its parent, is itself a row that the subquery finds.
func (s *scope) witnessed(q *query.Query) bool {
	itself := func(j query.Join) bool { return j.Child == j.Parent && s.notNull(j.Child) }
	itsParent := func(j query.Join) bool { return slices.Contains(s.on, query.Join{Child: j.Parent, Parent: j.Child}) }
	return s.isWitness(q, s, itself) || s.parent != nil && s.parent.isWitness(q, s, itsParent)
}

func (s *scope) isWitness(q *query.Query, asker *scope, joined func(query.Join) bool) bool {
	if q.Table != s.table {
		return false
	}
	for _, j := range q.On {
		value, pinned := s.pinned(j.Child)
		asked, known := asker.pinned(j.Parent)
		if !joined(j) && (!pinned || !known || traced.Compare(equalAs{s.table.Type(j.Child)}, value, asked) == 0) {
			return false
		}
	}
	return s.simplify(q.Where).Op == query.True
}

func (s *scope) notNull(column int) bool {
	return !s.table.ColumnAt(column).Nullable || slices.ContainsFunc(s.on, func(j query.Join) bool { return j.Child == column })
}

// equalAs asks whether two single values are equal.
type equalAs struct{ *row.Type }

func (t equalAs) Answer(a, b row.Row) int { return traced.Truth(t.Equal(a.Cell(0), b.Cell(0))) }
