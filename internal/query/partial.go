package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// indexSet has a bit for each of a table's first 64 indexes.
type indexSet uint64

// partialIndexes returns the partial indexes that have every row for which the query's condition can hold. That depends
// on its values, so it is part of its shape.
func (q *Query) partialIndexes() (usable indexSet) {
	for _, index := range q.Table.Indexes {
		unmet := func(only row.Restriction) bool { return !q.implies(only) }
		if len(index.Only) > 0 && !slices.ContainsFunc(index.Only, unmet) {
			usable |= 1 << index.Number
		}
	}
	return usable
}

var rangeTests = map[Op]string{
	Equal: "=", In: "=", NotEqual: "!=", Less: "<", LessEqual: "<=", Greater: ">", GreaterEqual: ">=",
	IsNull: "is null", NotNull: "is not null",
}

func (q *Query) implies(only row.Restriction) bool {
	within := func(ranges []row.Range) bool {
		outside := func(r row.Range) bool { return !only.Allows(q.Table.Type(only.Column), r) }
		return len(ranges) > 0 && !slices.ContainsFunc(ranges, outside)
	}
	return slices.ContainsFunc(q.Where.conjuncts(), func(c *Cond) bool {
		return c.Column == only.Column && within(row.Ranges(rangeTests[c.Op], c.Values...))
	}) || slices.ContainsFunc(q.On, func(j Join) bool { return j.Child == only.Column }) && within(row.Ranges("is not null"))
}
