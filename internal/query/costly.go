package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// A client chooses what some tests cost. The pattern "%GUESS%____…#" takes a microsecond on a text without the guess, and
// milliseconds on one that has it. If such a test ran on a hidden row, the time of an empty answer would spell that row out.
// So a costly test runs on a row only after the whole read rule has passed it.

// Up to these sizes, a test's values cost about as much as reading a row does. Comparing a row with one long text can take a
// hundred times that, under a collation or as citext.
const mostCheapValues, mostCheapBytes = 16, 256

// isCostlyTest reports whether a condition is one test, whose cost grows with the values that it was given.
func (c *Cond) isCostlyTest() bool {
	op, most := c.Op, overCheap{mostCheapValues}
	if op == Nested {
		op, most.values = c.Nested.Op, 1 // each value is looked for in all of an array
	} else if op == After {
		most.values = len(c.Order)
	}
	return op >= Like && op <= NotILike || op.IsSearch() || is(most, c.values)
}

// overCheap asks whether a run has more than so many values, or more than mostCheapBytes.
type overCheap struct{ values int }

func (most overCheap) Answer(run, _ row.Row) int {
	values, bytes := 0, 0
	for c := range cellsOf(run) {
		values, bytes = values+1, bytes+len(c)
	}
	return int(bit(values > most.values || bytes > mostCheapBytes))
}

func (c *Cond) anywhere(is func(*Cond) bool) bool {
	return is(c) || slices.ContainsFunc(c.Parts, func(p *Cond) bool { return p.anywhere(is) }) ||
		c.Query != nil && c.Query.Where.anywhere(is)
}

// hasCostlyTest is for a client's condition, before the rules are applied to it.
func (c *Cond) hasCostlyTest() bool { return c.anywhere((*Cond).isCostlyTest) }

func (c *Cond) withoutCostlyParts() *Cond {
	return combine(And, slices.DeleteFunc(slices.Clone(c.Conjuncts()), (*Cond).hasCostlyTest)...)
}

// Costly reports whether a condition of a form has, at any depth, a test whose cost the client chooses.
func (c *Cond) Costly() bool { return c.anywhere(func(c *Cond) bool { return c.costly }) }

// Guards reports whether a condition has, at any depth, a part of a rule that the row alone does not decide.
func (c *Cond) Guards() bool {
	return c.anywhere(func(c *Cond) bool { return c.Rule || c.Op.IsMention() })
}

// RulesFirst returns conjuncts in an order in which whatever can find a row to be hidden comes before any costly test.
func RulesFirst(conjuncts []*Cond) []*Cond {
	ordered := slices.Clone(conjuncts)
	if !slices.ContainsFunc(conjuncts, (*Cond).Costly) {
		return ordered
	}
	rank := func(c *Cond) int {
		switch costly, guards := c.Costly(), c.Guards(); {
		case !costly && (guards || c.Local()):
			return 0
		case guards:
			return 1
		case c.Local():
			return 2
		}
		return 3
	}
	slices.SortStableFunc(ordered, func(a, b *Cond) int { return rank(a) - rank(b) })
	return ordered
}

// Shortcut is how the row alone can show that it fails a costly test, although that must come after subqueries.
type Shortcut struct {
	Readable []*Cond // Local; a row that passes these passes all that comes before the costly tests
	Costly   []*Cond // Local
}

// ShortcutOf takes conjuncts in the order of RulesFirst. It returns nil if they have no Shortcut.
func ShortcutOf(conjuncts []*Cond) *Shortcut {
	var s Shortcut
	for _, c := range conjuncts {
		if c.Local() && c.Costly() {
			s.Costly = append(s.Costly, c)
		} else if s.Costly != nil {
			break
		} else if enough := sufficientFor(c); enough.Op != False {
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
func sufficientFor(c *Cond) *Cond {
	switch {
	case c.Op == And || c.Op == Or:
		all := &Cond{Op: c.Op}
		for _, part := range c.Parts {
			if enough := sufficientFor(part); enough.Op != False {
				all.Parts = append(all.Parts, enough)
			} else if c.Op == And {
				return enough
			}
		}
		if all.Parts != nil {
			return all
		}
	case c.Op == NotExists:
		return constant(slices.ContainsFunc(c.Query.Where.Conjuncts(), func(test *Cond) bool { return test.Op == Mention }))
	case c.Local() && !c.costly:
		return c
	}
	return constant(false)
}
