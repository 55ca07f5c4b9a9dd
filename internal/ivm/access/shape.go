package access

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// These say what the shape of a condition promises, whatever its values. They choose what is worth an analysis (bounds.go).

// ensures reports whether every row that passes a condition passes one of its tests of some kind.
func ensures(c *query.Cond, kind func(*query.Cond) bool) bool {
	switch c.Op {
	case query.And:
		return ensuresAny(c.Parts, kind)
	case query.Or:
		return !slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return !ensures(part, kind) })
	}
	return kind(c)
}

func ensuresAny(conjuncts []*query.Cond, kind func(*query.Cond) bool) bool {
	return slices.ContainsFunc(conjuncts, func(c *query.Cond) bool { return ensures(c, kind) })
}

// names reports whether a condition has a cursor or a test of one cell that is about a column.
func names(t *row.Table, c *query.Cond, column int) bool {
	if c.Op == query.After {
		return hasColumn(c.Order, column) || hasColumn(inUTC(t, c.Order), column)
	}
	return testsCell(c) && c.Column == column ||
		slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return names(t, part, column) })
}

func hasColumn(order []row.Sort, column int) bool {
	return slices.ContainsFunc(order, func(s row.Sort) bool { return s.Column == column })
}

// bounds reports whether a condition rules out some ranges of what one column of an order goes by.
func bounds(c *query.Cond, by row.Sort) bool {
	if by.Path != "" {
		return isRange(c) && rangeOrder(c) == row.Sort{Column: by.Column, Path: by.Path}
	}
	return ensures(c, func(c *query.Cond) bool { return testsCell(c) && !isPattern(c) && c.Column == by.Column })
}

func isPattern(c *query.Cond) bool { return c.Op >= query.Like && c.Op <= query.NotILike }

// A lookup yields rows that fail the tests which it leaves to its caller, and those must come in order too. So only the tests
// that it runs count for an order.

// fixes reports whether all the rows that a lookup yields by a cover have one value in a column.
func (c *Cover) fixes(column int) bool {
	t := c.term(column)
	return t != nil && (t.From == FromParent || t.From == FromTest && slices.Contains(c.checked, t.Test))
}

// yieldsNoNull reports whether none of those rows is NULL in a column.
func (c *Cover) yieldsNoNull(column int) bool {
	return ensuresAny(c.checked, func(c *query.Cond) bool { return testsCell(c) && c.Op != query.IsNull && c.Column == column })
}

// comparison returns what a test does with its column, or with the part of it that it is about.
func comparison(c *query.Cond) query.Op {
	if c.Op == query.Nested {
		return c.Nested.Op
	}
	return c.Op
}

func isUpperBound(c *query.Cond) bool {
	return comparison(c) == query.Less || comparison(c) == query.LessEqual
}

// isRange reports whether a test bounds its column, or a part of that, from above or below.
func isRange(c *query.Cond) bool {
	return isUpperBound(c) || comparison(c) == query.Greater || comparison(c) == query.GreaterEqual
}

// rangeOrder returns the order in which the rows that pass a test of one column lie together.
func rangeOrder(c *query.Cond) row.Sort {
	if c.Op == query.Nested {
		return row.Sort{Column: c.Column, Path: row.NewPath(c.Nested.Path)}
	}
	return row.Sort{Column: c.Column}
}

// ranged is a column, or a part of one, that some tests bound.
type ranged struct {
	by    row.Sort
	sides int // 1 or 2
}

// rangesAmong returns what some conjuncts bound by ranges: first what they bound on both sides.
func rangesAmong(t *row.Table, tests []*query.Cond) (all []ranged) {
	var visit func(c *query.Cond)
	visit = func(c *query.Cond) {
		for _, part := range c.Parts {
			visit(part)
		}
		if !isRange(c) || t.Twin(c.Column) != 0 || slices.ContainsFunc(all, func(r ranged) bool {
			return r.by == rangeOrder(c)
		}) {
			return
		}
		r := ranged{by: rangeOrder(c)}
		for _, upper := range []bool{false, true} {
			r.sides += count(ensuresAny(tests, func(c *query.Cond) bool {
				return (isRange(c) && isUpperBound(c) == upper || c.Op == query.Equal || c.Op == query.In) && rangeOrder(c) == r.by
			}))
		}
		if r.sides > 0 {
			all = append(all, r)
		}
	}
	for _, c := range tests {
		visit(c)
	}
	slices.SortStableFunc(all, func(a, b ranged) int { return b.sides - a.sides })
	return all
}
