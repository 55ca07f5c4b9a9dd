package access

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Each time zone gives a query another computed column, and an index or a route for each would use up what a table may
// have. So those go by the column's twin in UTC (row.Computed). Covers have no term or range for the column itself: its
// tests come with tests of the twin (query.Query.WithTwinTests). This file has what an order by such a column needs.

// shareable leaves out the tests of a column that has a twin.
func shareable(t *row.Table, tests []*query.Cond) []*query.Cond {
	return slices.DeleteFunc(slices.Clone(tests), func(c *query.Cond) bool {
		return testsCell(c) && t.Twin(c.Column) != 0
	})
}

// zonedEqualities returns the terms that a cover lacks because their columns have twins.
func zonedEqualities(t *row.Table, tests []*query.Cond) (terms []Term) {
	for _, c := range tests {
		if (c.Op == query.Equal || c.Op == query.IsNull) && t.Twin(c.Column) != 0 {
			terms = append(terms, Term{Column: c.Column, From: FromTest, Test: c})
		}
	}
	return terms
}

// withoutFixedZoned drops from an order the columns with twins in which all rows that pass some tests agree.
func withoutFixedZoned(t *row.Table, order []row.Sort, tests []*query.Cond) []row.Sort {
	for _, term := range zonedEqualities(t, tests) {
		order = slices.DeleteFunc(slices.Clone(order), func(by row.Sort) bool { return by.Column == term.Column })
	}
	return order
}

// inUTC returns an order with twins in the place of their columns.
func inUTC(t *row.Table, order []row.Sort) (twins []row.Sort) {
	for _, by := range order {
		if twin := t.Twin(by.Column); twin != 0 {
			by.Column = twin
		}
		twins = append(twins, by)
	}
	return twins
}

// firstZoned returns the place in an order of the first column that has a twin, or -1.
func firstZoned(t *row.Table, order []row.Sort) int {
	return slices.IndexFunc(order, func(by row.Sort) bool { return t.Twin(by.Column) != 0 })
}

// lastTwin returns the last value, in an order's direction, that the twin can have in a row which does not follow
// another.
func lastTwin(t *row.Table, by row.Sort, cells row.Row) row.Cell {
	column := t.Computed(by.Column)
	return column.Reach(column.Value(cells), !by.Desc)
}

// roughOrder is the start of an order whose first column an index has only the twin of.
type roughOrder struct {
	table *row.Table
	by    row.Sort
	then  []row.Sort // as far as the index has the rest of the order, for each value of the twin
}

// newRoughOrder takes an order and the columns of an index, each from that first column on.
func newRoughOrder(t *row.Table, order, index []row.Sort, reverse bool) *roughOrder {
	n := 1
	for ; n < min(len(order), len(index)); n++ {
		wanted, has := order[n], index[n]
		if !sameKeys(wanted, has) || reverse != (wanted.Desc != has.Desc) ||
			wanted.NullsLow != has.NullsLow && t.ColumnAt(has.Column).Nullable {
			break
		}
	}
	return &roughOrder{t, order[0], order[1:n]}
}

// isBeyond reports whether all rows from one on, as the index has them, follow a last one in the order.
func (o *roughOrder) isBeyond(r *Reader, cells, last row.Row) bool {
	t, column := o.table, o.table.Computed(o.by.Column)
	twin, value := t.Cell(cells, column.Twin), column.Value(last)
	if place := o.by.Compare(t, twin, column.Reach(value, !o.by.Desc)); place != 0 {
		return place > 0
	}
	// No later twin can matter. If no row of this one comes before the last row's value, the rest of the order decides.
	if value != nil && value.Int() != row.Infinity && value.Int() != row.MinusInfinity {
		before := row.AppendInt(nil, value.Int()+int64(2*count(o.by.Desc)-1))
		if o.by.Compare(t, twin, column.Reach(before, !o.by.Desc)) <= 0 {
			return false
		}
	}
	return r.Steps().Compare(t, o.then, cells, last) > 0
}

// AppendLastKey adds the start of a sort key on the source's first axis, which no row passes unless it follows a last
// one.
func (s *Source) AppendLastKey(dst []byte, axis []row.Sort, last row.Row, enough int) []byte {
	i, end := firstZoned(s.Table, s.Order), len(axis)-1
	if i < 0 || axis[end].Column != s.Table.Twin(s.Order[i].Column) {
		return s.Table.AppendKeyStart(dst, axis, last, enough)
	}
	start := len(dst)
	if dst = s.Table.AppendKeyStart(dst, axis[:end], last, enough); len(dst)-start == enough {
		return dst
	}
	return axis[end].AppendKey(dst, s.Table, lastTwin(s.Table, s.Order[i], last))
}
