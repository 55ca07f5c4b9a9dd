package query

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// indexSet has a bit for each of a table's first 64 indexes.
type indexSet uint64

// partialIndexes returns the partial indexes that have every row for which the query's condition can hold, but for
// those that they leave out only for a NULL. That depends on its values, so it is part of its shape.
func (q *Query) partialIndexes() (usable indexSet) {
	for _, index := range q.Table.Indexes {
		unmet := func(only row.Restriction) bool { return !barsOnlyNull(q.Table, only) && !q.implies(only) }
		if len(index.Only) > 0 && !slices.ContainsFunc(index.Only, unmet) {
			usable |= 1 << index.Number
		}
	}
	return usable
}

// branchIndexes gives the partialIndexes of each branch of the query's conjuncts, by its place in those and in the Or.
func (q *Query) branchIndexes(yield func(conjunct, branch int, usable indexSet)) {
	if !slices.ContainsFunc(q.Table.Indexes, func(x *row.Index) bool { return x.Only != nil }) {
		return
	}
	for i, c := range q.Where.conjuncts() {
		for j, branch := range c.Parts {
			both := &Cond{Op: And, Parts: slices.Concat(q.Where.conjuncts(), branch.conjuncts())}
			narrower := Query{Table: q.Table, Where: both}
			yield(i, j, narrower.partialIndexes())
		}
	}
}

func barsOnlyNull(t *row.Table, only row.Restriction) bool {
	return only.Allows(t.Type(only.Column), row.Ranges("is not null")[0])
}

// covers reports whether a path's index has every row that it has to find. A NULL is ruled out by a test or a join of
// the operator, or by a value that the path alone seeks: that of a driver, or of one branch of an Or.
func (o *Operator) covers(p *Path) bool {
	mayLack := func(only row.Restriction) bool {
		rulesOutNull := func(c *Cond) bool { return c.Column == only.Column && c.Op != IsNull && rangeTests[c.Op] != "" }
		return barsOnlyNull(o.Table, only) && !slices.ContainsFunc(o.Filter, rulesOutNull) &&
			!slices.ContainsFunc(slices.Concat(o.On, o.drives), func(j Join) bool { return j.Child == only.Column }) &&
			!p.seeksBy(func(t Term) bool { return t.Column == only.Column && t.From != FromNull })
	}
	return p.Index.Only == nil || o.partial>>p.Index.Number&1 == 1 && !slices.ContainsFunc(p.Index.Only, mayLack)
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
	})
}
