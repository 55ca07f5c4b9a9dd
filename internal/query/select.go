package query

import (
	"errors"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// parseSelect returns the columns that an answer shows, in the table's order, or nil for all. The key and the columns of the
// order are always among them, so that any row of an answer can serve as a cursor.
func parseSelect(tree any, q *Query) (columns []int, _ error) {
	if tree == nil {
		return nil, nil
	}
	names, ok := tree.([]any)
	if !ok {
		return nil, errors.New("it must be a list of columns")
	} else if q.Aggregate != nil {
		return nil, errors.New("an aggregate has no rows, so it has no columns to choose")
	}
	for _, name := range names {
		column, err := FindColumn(q.Table, name, nil)
		if err != nil {
			return nil, err
		}
		columns = append(columns, column)
	}
	for _, s := range q.Order {
		columns = append(columns, s.Column)
	}
	columns = slices.DeleteFunc(columns, row.IsComputed)
	slices.Sort(columns)
	return slices.Compact(columns), nil
}

// findFamilies fills in Families and Chosen, for a query that is not part of a rule and for all that it has. A rule reads
// whole rows. What counts is the query as it is written, because that is all that a client has to go by.
func (q *queryTemplate) findFamilies(shown bool) {
	q.ownColumns(func(column int) { q.Families |= q.Table.FamilyOf(column) & q.Table.Families() })
	q.where.subqueries(func(c *condTemplate) { c.query.findFamilies(false) })
	for _, r := range q.related {
		r.query.findFamilies(shown)
	}
	if !shown || q.Junction || q.Aggregate != nil {
		return
	}
	if q.Select == nil {
		q.Chosen = q.Table.Families()
	}
	for _, column := range q.Select {
		q.Chosen |= q.Table.FamilyOf(column) & q.Table.Families()
	}
}

// Needs returns the families without which a client cannot count a row that it has as one of the query's. A guarded family
// that is only chosen is not among them, since its absence may mean that it is hidden.
func (q *Query) Needs() row.Families { return q.Families | q.Chosen&^q.Table.Guarded() }

// Unshown visits each column of the base family that some part of the query leaves out of its select and does not test.
// A client is sent those for nothing.
func (t *Template) Unshown(visit func(t *row.Table, column int)) { t.root.unshown(visit) }

func (q *queryTemplate) unshown(visit func(t *row.Table, column int)) {
	needed := slices.Concat(q.Select, q.computedFrom)
	q.where.ownColumns(func(column int) { needed = append(needed, column) })
	for column, c := range q.Table.Columns {
		if q.Select != nil && c.Family == 0 && !slices.Contains(needed, column) {
			visit(q.Table, column)
		}
	}
	for _, r := range q.related {
		r.query.unshown(visit)
	}
}
