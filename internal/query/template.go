package query

import (
	"fmt"

	"github.com/levada-sync/levada/internal/row"
)

// ExplainSize adds to the error of a query that needs too many rows what a limit cannot do for it. That depends on the
// query alone, so it tells nothing of hidden rows.
func (t *Template) ExplainSize(err error) error { return t.root.explainSize("", err) }

func (q *queryTemplate) explainSize(name string, err error) error {
	if q.Junction && q.related[0].query.Limit != NoLimit && q.related[0].query.Assertion == nil {
		err = fmt.Errorf("%w. The limit of the many-to-many relation %.60q does not bound its junction rows: "+
			"upgrade the client", err, name)
	} else if q.Aggregate == nil && q.Limit != NoLimit && q.Assertion == nil && q.where.denies() {
		err = fmt.Errorf("%w. The limit of %s does not bound the evidence for its negated exists: upgrade the client", err, q.Table.Name)
	} else if q.Aggregate != nil && q.Aggregate.Group != nil && (q.Aggregate.Top == nil || q.Aggregate.Top.Limit == NoLimit) {
		err = fmt.Errorf("%w. No limit bounds the groups of %s: give them one, filter its rows, or group them by fewer columns",
			err, q.Table.Name)
	}
	for _, r := range q.related {
		err = r.query.explainSize(r.name, err)
	}
	return err
}

// Steering visits each column that the query tests, joins on, orders by or aggregates, at any depth.
func (t *Template) Steering(visit func(t *row.Table, column int)) { t.root.steering(visit) }

func (q *queryTemplate) steering(visit func(t *row.Table, column int)) {
	q.ownColumns(func(column int) { visit(q.Table, column) })
	q.where.subqueries(func(c *condTemplate) { c.query.steering(visit) })
	for _, r := range q.related {
		r.query.steering(visit)
	}
}

// ownColumns visits the stored columns of a query's own table that steer it. So do all that it computes a column from.
func (q *queryTemplate) ownColumns(visitStored func(column int)) {
	visit := func(column int) {
		if !row.IsComputed(column) {
			visitStored(column)
		}
	}
	for _, column := range q.computedFrom {
		visit(column)
	}
	q.where.ownColumns(visit)
	for _, j := range q.On {
		visit(j.Child)
	}
	for _, s := range q.Order { // which has the key, and the cursor's columns
		visit(s.Column)
	}
	for _, column := range q.Aggregate.Columns() {
		visit(column)
	}
	for _, r := range q.related {
		for _, j := range r.query.On {
			visit(j.Parent)
		}
	}
}

// ownColumns visits the columns that a condition reads of the row that it is about.
func (c *condTemplate) ownColumns(visit func(column int)) {
	for _, part := range c.parts {
		part.ownColumns(visit)
	}
	switch {
	case c.query != nil:
		for _, join := range c.query.On {
			visit(join.Parent)
		}
	case len(c.order) > 0: // a cursor, a search, or a comparison of columns
		for _, sort := range c.order {
			visit(sort.Column)
		}
	case c.table != nil:
		visit(c.column)
	}
}

// subqueries visits the outermost Exists and NotExists of a condition.
func (c *condTemplate) subqueries(visit func(*condTemplate)) {
	for _, part := range c.parts {
		part.subqueries(visit)
	}
	if c.query != nil {
		visit(c)
	}
}

// denies reports whether a condition has a NotExists, at any depth.
func (c *condTemplate) denies() (found bool) {
	c.subqueries(func(sub *condTemplate) { found = found || sub.op == NotExists || sub.query.where.denies() })
	return found
}
