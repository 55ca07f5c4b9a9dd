package replica

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A list of a large table is read from an index that starts with the columns which the query fixes, and goes on in the query's order.
// So it reads from its cursor to its limit. The index depends only on the query's shape, and serves any values.

// Below leastIndexed rows, a table is read whole in 0.1 ms, and an index would only take memory. The same goes for a parent's rows.
const leastIndexed, leastIndexedGroup = 1024, 128

// plan says where in an index the rows of a list are.
type plan struct {
	table *row.Table
	fixed []fixing // by column
	// rest is the list's order without those columns. It is used only if walks is set.
	rest         []row.Sort
	walks        bool
	starts, ends []func(row.Row) bool // each is true of rows that come before all that match, or after
}

// fixing has the values of which a column must have one. At most one fixing of a plan has several.
type fixing struct {
	column int
	values []row.Cell
}

func (p *plan) fixes(column int) bool {
	return slices.ContainsFunc(p.fixed, func(f fixing) bool { return f.column == column })
}

func (p *plan) fix(column int, values ...row.Cell) {
	if !row.IsComputed(column) && p.table.Type(column).Ordered() && !p.fixes(column) {
		p.fixed = append(p.fixed, fixing{column, values})
	}
}

// planFor takes a parent that has all the values of the join.
func planFor(q *query.Query, parent row.Row) *plan {
	p, filters := &plan{table: q.Table}, filtersOf(q.Where)
	for _, join := range q.On {
		p.fix(join.Child, parent.Cell(join.Parent))
	}
	var list *query.Cond // of which the key is the best
	for _, c := range filters {
		switch {
		case c.Op == query.Equal:
			p.fix(c.Column, c.Values()...)
		case c.Op == query.IsNull:
			p.fix(c.Column, nil)
		case c.Op == query.In && (list == nil || slices.Contains(q.Table.Key, c.Column)):
			list = c
		}
	}
	if list != nil {
		p.fix(list.Column, list.Values()...)
	}
	slices.SortFunc(p.fixed, func(a, b fixing) int { return a.column - b.column })
	p.rest = slices.DeleteFunc(slices.Clone(q.Order), func(s row.Sort) bool { return p.fixes(s.Column) })
	if q.Ranking != nil || q.Aggregate != nil || slices.ContainsFunc(p.rest, func(s row.Sort) bool { return row.IsComputed(s.Column) }) {
		return p
	}
	for _, c := range filters {
		p.bound(q, c)
	}
	p.walks = q.Limit != query.NoLimit || len(p.starts)+len(p.ends) > 0
	return p
}

// bound notes a filter that rules out the rows before or after some place in the order.
func (p *plan) bound(q *query.Query, c *query.Cond) {
	if c.Op == query.After && len(c.Order) <= len(q.Order) && slices.Equal(c.Order, q.Order[:len(c.Order)]) {
		p.starts = append(p.starts, func(data row.Row) bool { return !c.Test(q.Table, data) })
	}
	if len(p.rest) == 0 {
		return
	}
	by, orNull := p.rest[0], false
	if isNull := func(part *query.Cond) bool { return part.Op == query.IsNull && part.Column == by.Column }; c.Op == query.Or && len(c.Parts) == 2 {
		if at := slices.IndexFunc(c.Parts, isNull); at >= 0 {
			c, orNull = c.Parts[1-at], true
		}
	}
	if c.Op < query.Less || c.Op > query.GreaterEqual || c.Column != by.Column {
		return
	}
	value, nullsFirst := c.Values()[0], by.Desc != by.NullsLow
	side := func(data row.Row) int { return by.Compare(q.Table, data.Cell(by.Column), value) }
	if isStart := (c.Op >= query.Greater) != by.Desc; isStart && !(orNull && nullsFirst) {
		p.starts = append(p.starts, func(data row.Row) bool { return side(data) < 0 })
	} else if !isStart && !(orNull && !nullsFirst) {
		p.ends = append(p.ends, func(data row.Row) bool { return side(data) > 0 })
	}
}

// eachPrefix yields each choice of values for the fixed columns, by column.
func (p *plan) eachPrefix(yield func(map[int]row.Cell) bool) {
	cells, several := map[int]row.Cell{}, fixing{-1, []row.Cell{nil}}
	for _, f := range p.fixed {
		if len(f.values) == 1 {
			cells[f.column] = f.values[0]
		} else {
			several = f
		}
	}
	for _, value := range several.values {
		if cells[several.column] = value; !yield(cells) {
			return
		}
	}
}

// candidates offers take all rows of q's table that may be in its list for a parent, some perhaps twice. Take reports whether
// the row passes. Once enough have passed for the list's limit, those that come after them may be left out.
func (r *Replica) candidates(q *query.Query, parent row.Row, take func(row.Row) bool) {
	indexed := r.indexesAll || r.Indexed && len(r.tables[q.Table.ID].visible(q.Table)) >= leastIndexed
	if !indexed || !r.readIndex(q, parent, take) {
		for _, data := range r.joined(q, parent) {
			take(data)
		}
	}
}

// readIndex is candidates if an index is of use, and otherwise returns false.
func (r *Replica) readIndex(q *query.Query, parent row.Row, take func(row.Row) bool) bool {
	if joinsNothing(q, parent) || joinsOnKey(q) {
		return false
	} else if columns, key := appendJoinKey(nil, nil, q, parent); len(q.On) > 0 && !r.indexesAll &&
		len(r.tables[q.Table.ID].groups(q.Table, columns)[string(key)]) < leastIndexedGroup {
		return false
	}
	t, p := q.Table, planFor(q, parent)
	if !p.walks && len(p.fixed) <= len(q.On) || slices.ContainsFunc(q.On, func(join query.Join) bool { return !p.fixes(join.Child) }) {
		return false
	}
	// A join is no filter, so take does not test it.
	joins := func(data row.Row) bool { return mayJoin(q, unknown{data: data}, parent) }
	if !slices.ContainsFunc(t.Key, func(column int) bool { return !p.fixes(column) }) {
		for cells := range p.eachPrefix {
			if data := r.find(t, merge(t, nil, cells)); data != nil && joins(data) {
				take(data)
			}
		}
		return true
	}
	order := make([]row.Sort, len(p.fixed))
	for i, f := range p.fixed {
		order[i].Column = f.column
	}
	limit := query.NoLimit
	if p.walks {
		order, limit = append(order, p.rest...), q.Limit
	}
	overlay := r.beneath[t.ID]
	for cells := range p.eachPrefix {
		prefix := merge(t, nil, cells)
		p.walk(r.tables[t.ID].sortedBy(t, order), prefix, limit, func(data row.Row) bool { return !overlay.hides(data) && take(data) })
		if overlay != nil {
			p.walk(overlay.sortedBy(t, order), prefix, limit, take)
		}
	}
	return true
}

// walk offers take the rows that have the fixed columns of a prefix, until so many have passed.
func (p *plan) walk(x *sorted, prefix row.Row, limit int, take func(row.Row) bool) {
	side := func(data row.Row) int { return p.table.Compare(x.order[:len(p.fixed)], data, prefix) }
	anyOf := func(tests []func(row.Row) bool, data row.Row) bool {
		return slices.ContainsFunc(tests, func(test func(row.Row) bool) bool { return test(data) })
	}
	precedes := func(data row.Row) bool {
		at := side(data)
		return at < 0 || at == 0 && anyOf(p.starts, data)
	}
	passed := 0
	x.from(precedes, func(data row.Row) bool {
		if passed == limit || side(data) != 0 || anyOf(p.ends, data) {
			return false
		}
		if take(data) {
			passed++
		}
		return true
	})
}
