package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Reads reports whether a query tests, joins, orders by or aggregates a column for which the function reports true.
func (q *Query) Reads(column func(*row.Table, int) bool) bool {
	return q.reads(nil, func(t *row.Table, read int) bool {
		return slices.ContainsFunc(t.Stored(read), func(stored int) bool { return column(t, stored) })
	})
}

func (q *Query) reads(parent *row.Table, column func(*row.Table, int) bool) bool {
	own := func(c int) bool { return column(q.Table, c) }
	return q.Where.reads(q.Table, column) || slices.ContainsFunc(q.Aggregate.Columns(), own) ||
		slices.ContainsFunc(q.Order, func(s row.Sort) bool { return own(s.Column) }) ||
		slices.ContainsFunc(q.On, func(j Join) bool { return own(j.Child) || parent != nil && column(parent, j.Parent) }) ||
		slices.ContainsFunc(q.Exports, func(columns []int) bool { return slices.ContainsFunc(columns, own) }) ||
		slices.ContainsFunc(q.Related, func(r Related) bool { return r.Query.reads(q.Table, column) })
}

func (c *Cond) reads(t *row.Table, column func(*row.Table, int) bool) bool {
	switch c.Op {
	case True, False:
		return false
	case And, Or:
		return slices.ContainsFunc(c.Parts, func(part *Cond) bool { return part.reads(t, column) })
	case Exists, NotExists, Lookup:
		return c.Query.reads(t, column)
	case After, Search, NotSearch, Compare, Deferred:
		return slices.ContainsFunc(c.Order, func(s row.Sort) bool { return column(t, s.Column) })
	}
	return column(t, c.Column)
}

// AppendColumns adds the columns of its own row that a condition reads.
func (c *Cond) AppendColumns(columns []int) []int {
	add := func(column int) {
		if !slices.Contains(columns, column) {
			columns = append(columns, column)
		}
	}
	switch {
	case c.Query != nil:
		for _, j := range c.Query.On {
			add(j.Parent)
		}
	case len(c.Order) > 0:
		for _, s := range c.Order {
			add(s.Column)
		}
	case c.Op != And && c.Op != Or && c.Op != True && c.Op != False:
		add(c.Column)
	}
	for _, part := range c.Parts {
		columns = part.AppendColumns(columns)
	}
	return columns
}
