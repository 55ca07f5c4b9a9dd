package query

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// secrets has, for each table, the columns that are sent to those who may read a row, but steer no query: none is
// tested, joined or ordered by, and no index that has one is read. So neither the time nor the budget that a query
// takes depends on their values.
type secrets map[uint32][]int

func secretsOf(rules ruleBook, tables []*row.Table) secrets {
	s := secrets{}
	for _, t := range tables {
		if columns := rules.on(t).secret[t.ID]; columns != nil {
			s[t.ID] = columns
		}
	}
	return s
}

func (s secrets) parse(t *row.Table, tree any) error {
	names, ok := tree.([]any)
	if !ok && tree != nil {
		return fmt.Errorf("rules.%s.secret must be a list of columns", t.Name)
	}
	for _, name := range names {
		column, err := findColumn(t, name, nil)
		if err != nil {
			return fmt.Errorf("rules.%s.secret: %w", t.Name, err)
		}
		if slices.Contains(t.Key, column) {
			return fmt.Errorf("rules.%s.secret: %s is part of the key, by which every list is ordered", t.Name, name)
		}
		s[t.ID] = append(s[t.ID], column)
	}
	return nil
}

func (s secrets) checkColumn(t *row.Table, column int) error {
	if slices.Contains(s[t.ID], column) {
		return fmt.Errorf("%s.%s is secret, so no query may test it, join on it or order by it",
			t.Name, t.Columns[column].Name)
	}
	return nil
}

func (s secrets) checkQuery(q, parent *queryTemplate) error {
	errs := []error{s.checkCond(q.where, q)}
	for _, j := range q.On {
		errs = append(errs, s.checkColumn(q.Table, j.Child), s.checkColumn(parent.Table, j.Parent))
	}
	for _, sort := range q.Order { // which has the cursor's columns too
		errs = append(errs, s.checkColumn(q.Table, sort.Column))
	}
	for _, column := range q.Aggregate.Columns() {
		errs = append(errs, s.checkColumn(q.Table, column))
	}
	for _, r := range q.related {
		errs = append(errs, s.checkQuery(r.query, q))
	}
	return cmp.Or(errs...)
}

func (s secrets) checkCond(c *condTemplate, of *queryTemplate) (err error) {
	for _, part := range c.parts {
		err = cmp.Or(err, s.checkCond(part, of))
	}
	switch {
	case c.query != nil:
		return s.checkQuery(c.query, of)
	case c.op.IsSearch():
		for _, searched := range c.order {
			err = cmp.Or(err, s.checkColumn(c.table, searched.Column))
		}
	case c.table != nil && c.op != After:
		return s.checkColumn(c.table, c.column)
	}
	return err
}

// reveals reports whether the place of a row in an index, or its being there, depends on a secret.
func (s secrets) reveals(index *row.Index) bool {
	return slices.ContainsFunc(s[index.Table.ID], func(column int) bool {
		return slices.ContainsFunc(index.Order, func(s row.Sort) bool { return s.Column == column }) ||
			slices.ContainsFunc(index.Only, func(r row.Restriction) bool { return r.Column == column })
	})
}
