package query

import (
	"math"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// scope is what is known of a row at one place in a query, whenever that row matters to the answer.
type scope struct {
	table  *row.Table
	on     []Join
	parent *scope
	facts  []*Cond
	room   [4]*Cond // for the first facts
}

// newScope takes as facts the tests among the conjuncts of conds, and what the parent's facts say through the join.
func newScope(table *row.Table, on []Join, parent *scope, conds ...*Cond) *scope {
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
func (s *scope) inherit(c *Cond) *Cond {
	joined := func(parent int) int {
		if i := slices.IndexFunc(s.on, func(j Join) bool { return j.Parent == parent }); i >= 0 {
			return s.on[i].Child
		}
		return -1
	}
	switch c.Op {
	case True, False, After, Nested, Search, NotSearch:
		return nil
	case And, Or:
		parts := make([]*Cond, len(c.Parts))
		for i, p := range c.Parts {
			if parts[i] = s.inherit(p); parts[i] == nil {
				return nil
			}
		}
		return combine(c.Op, parts...)
	case Exists, NotExists:
		on := slices.Clone(c.Query.On)
		for i := range on {
			if on[i].Parent = joined(on[i].Parent); on[i].Parent < 0 {
				return nil
			}
		}
		return exists(c.Op, c.Rule, c.Query, on, c.Query.Where)
	}
	if column := joined(c.Column); column >= 0 {
		own, parents := s.table.Type(column), s.parent.table.Type(c.Column)
		if c.Op >= Like && c.Op <= NotILike && own.Width != parents.Width {
			return nil // the two are equal but for their padding, which a pattern sees
		} else if c.Op.ignoresCase() && own.Lower != parents.Lower {
			return nil
		} else if c.Op >= Less && c.Op <= GreaterEqual && own.Collated != parents.Collated {
			return nil
		}
		return &Cond{Op: c.Op, Column: column, values: c.values}
	}
	return nil
}

// pinned returns the one value that a column can have, if there is one.
func (s *scope) pinned(column int) (_ traced.Value, ok bool) {
	for _, fact := range s.facts {
		if fact.Op == Equal && fact.Column == column {
			return fact.values, true
		}
	}
	return traced.Value{}, false
}

// simplifyTop simplifies a condition whose own tests are among the facts, and so have to stay.
func (s *scope) simplifyTop(c *Cond) *Cond {
	part := func(p *Cond) *Cond {
		if p.Local() {
			return p
		}
		return s.simplify(p)
	}
	if c.Op == And {
		return c.mapParts(part)
	}
	return part(c)
}

// simplify returns a condition of a rule that agrees with c on every row that meets the facts.
func (s *scope) simplify(c *Cond) *Cond {
	if slices.ContainsFunc(s.facts, func(fact *Cond) bool { return sameCond(fact, c) }) {
		return always
	}
	switch c.Op {
	case True, False, After:
		return c
	case And, Or:
		return c.mapParts(s.simplify)
	case Exists, NotExists:
		if s.witnessed(c.Query) {
			return constant(c.Op == Exists)
		}
		return s.detach(c)
	}
	if value, ok := s.pinned(c.Column); ok && c.Op == Nested { // which is too rare to be worth a question
		return constant(c.testCell(s.table.Type(c.Column), value.Bytes().Cell(0), nil, &Steps{Left: math.MaxInt}))
	} else if ok {
		return constant(traced.Compare(passes{s.table.Type(c.Column), c.Op}, value, c.values) != 0)
	}
	return c
}

// detach turns each join to a pinned column into a test, so that the subquery depends on less of the row, or none.
func (s *scope) detach(c *Cond) *Cond {
	on, parts := c.Query.On, append(make([]*Cond, 0, 4), c.Query.Where)
	for _, j := range c.Query.On {
		if value, ok := s.pinned(j.Parent); ok {
			parts = append(parts, equalTo(j.Child, value))
			on = slices.DeleteFunc(slices.Clone(on), func(other Join) bool { return other == j })
		}
	}
	where := combine(And, parts...)
	if where.Local() {
		return c.withWhere(on, where)
	}
	// The subquery is given no parent: were it a gate, it would be run with none.
	return c.withWhere(on, newScope(c.Query.Table, on, nil, where).simplifyTop(where))
}

// witnessed reports whether this row, or its parent, is itself a row that the subquery finds.
func (s *scope) witnessed(q *Query) bool {
	itself := func(j Join) bool { return j.Child == j.Parent && s.notNull(j.Child) }
	itsParent := func(j Join) bool { return slices.Contains(s.on, Join{Child: j.Parent, Parent: j.Child}) }
	return s.isWitness(q, s, itself) || s.parent != nil && s.parent.isWitness(q, s, itsParent)
}

func (s *scope) isWitness(q *Query, asker *scope, joined func(Join) bool) bool {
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
	return s.simplify(q.Where).Op == True
}

func (s *scope) notNull(column int) bool {
	return !s.table.Columns[column].Nullable || slices.ContainsFunc(s.on, func(j Join) bool { return j.Child == column })
}
