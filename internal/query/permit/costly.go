package permit

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// A client chooses what some tests cost. The pattern "%GUESS%____…#" takes a microsecond on a text without the guess, and
// milliseconds on one that has it. If such a test ran on a hidden row, the time of an empty answer would spell that row out.
// So a costly test runs on a row only after the whole read rule has passed it.

// Up to these sizes, a test's values cost about as much as reading a row does. Comparing a row with one long text can take a
// hundred times that, under a collation or as citext.
const mostCheapValues, mostCheapBytes = 16, 256

// isCostlyTest reports whether a condition is one test, whose cost grows with the values or the expression that it was given.
func isCostlyTest(c *query.Cond) bool {
	op, most := c.Op, overCheap{mostCheapValues}
	if op == query.Nested {
		op, most.values = c.Nested.Op, 1 // each value is looked for in all of an array
	} else if op == query.After {
		most.values = len(c.Order)
	}
	return op >= query.Like && op <= query.NotILike || op.IsSearch() || traced.Is(most, c.Operands) ||
		row.IsCostly(c.Column) || slices.ContainsFunc(c.Order, func(s row.Sort) bool { return row.IsCostly(s.Column) })
}

// overCheap asks whether a list has more than so many values, or more than mostCheapBytes.
type overCheap struct{ values int }

func (most overCheap) Answer(cells, _ row.Row) int {
	values, bytes := 0, 0
	for c := range cells.All() {
		values, bytes = values+1, bytes+len(c)
	}
	return traced.Truth(values > most.values || bytes > mostCheapBytes)
}

// hasCostlyTest is for a client's condition, before the rules are applied to it.
func hasCostlyTest(c *query.Cond) bool { return c.Anywhere(isCostlyTest) }

func withoutCostlyParts(c *query.Cond) *query.Cond {
	return query.Combine(query.And, slices.DeleteFunc(slices.Clone(c.Conjuncts()), hasCostlyTest)...)
}

// Guards reports whether a condition has, at any depth, a part of a rule that the row alone does not decide.
func Guards(c *query.Cond) bool {
	return c.Anywhere(func(c *query.Cond) bool { return c.Rule || c.Op.IsMention() })
}

// RulesFirst returns conjuncts in an order in which whatever can find a row to be hidden comes before any costly test.
func RulesFirst(conjuncts []*query.Cond) []*query.Cond {
	ordered := slices.Clone(conjuncts)
	if !slices.ContainsFunc(conjuncts, (*query.Cond).Costly) {
		return ordered
	}
	rank := func(c *query.Cond) int {
		switch costly, guarding := c.Costly(), Guards(c); {
		case !costly && (guarding || c.Local()):
			return 0
		case guarding:
			return 1
		case c.Local():
			return 2
		}
		return 3
	}
	slices.SortStableFunc(ordered, func(a, b *query.Cond) int { return rank(a) - rank(b) })
	return ordered
}

// Shortcut is how the row alone can show that it fails a costly test, although that must come after subqueries.
type Shortcut struct {
	Readable []*query.Cond // Local; a row that passes these passes all that comes before the costly tests
	Costly   []*query.Cond // Local
}

// ShortcutOf takes conjuncts in the order of RulesFirst. It returns nil if they have no Shortcut.
func ShortcutOf(conjuncts []*query.Cond) *Shortcut {
	var s Shortcut
	for _, c := range conjuncts {
		if c.Local() && c.Costly() {
			s.Costly = append(s.Costly, c)
		} else if s.Costly != nil {
			break
		} else if enough := sufficientFor(c); enough.Op != query.False {
			s.Readable = append(s.Readable, enough)
		} else {
			return nil
		}
	}
	if s.Costly == nil {
		return nil
	}
	return &s
}

// sufficientFor returns a condition that implies another, and is Local and not costly. It is for a form that has a costly test,
// and so is granted no token.
func sufficientFor(c *query.Cond) *query.Cond {
	switch {
	case c.Op == query.And || c.Op == query.Or:
		all := &query.Cond{Op: c.Op}
		for _, part := range c.Parts {
			if enough := sufficientFor(part); enough.Op != query.False {
				all.Parts = append(all.Parts, enough)
			} else if c.Op == query.And {
				return enough
			}
		}
		if all.Parts != nil {
			return all
		}
	case c.Op == query.NotExists:
		return query.Constant(slices.ContainsFunc(c.Query.Where.Conjuncts(), func(test *query.Cond) bool { return test.Op == query.Mention }))
	case c.Local() && !c.CostlyTest:
		return c
	}
	return query.Constant(false)
}
