package permit

import (
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Secrets has, for each table, the columns that are sent to those who may read a row, but steer no query: none is
// tested, joined or ordered by, and no index that has one is read. So neither the time nor the budget that a query
// takes depends on their values.
type Secrets map[uint32][]int

// Secrets returns those of some tables.
func (b *Book) Secrets(tables []*row.Table) Secrets {
	s := Secrets{}
	for _, t := range tables {
		if columns := b.on(t).secret[t.ID]; columns != nil {
			s[t.ID] = columns
		}
	}
	return s
}

// IsSecret reports whether no query may be steered by a column.
func (r *Rules) IsSecret(t *row.Table, column int) bool {
	return slices.Contains(r.secret[t.ID], column)
}

func (s Secrets) parse(t *row.Table, tree any) error {
	names, ok := tree.([]any)
	if !ok && tree != nil {
		return fmt.Errorf("rules.%s.secret must be a list of columns", t.Name)
	}
	for _, name := range names {
		column, err := query.FindColumn(t, name, nil)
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

// Reveals reports whether the place of a row in an index, or its being there, depends on a secret.
func (s Secrets) Reveals(index *row.Index) bool {
	return slices.ContainsFunc(s[index.Table.ID], func(column int) bool {
		return slices.ContainsFunc(index.Order, func(s row.Sort) bool { return slices.Contains(index.Table.Stored(s.Column), column) }) ||
			slices.ContainsFunc(index.Only, func(r row.Restriction) bool { return r.Column == column })
	})
}

func (s Secrets) check(q *query.Template) (err error) {
	q.Steering(func(t *row.Table, column int) {
		if err == nil && slices.Contains(s[t.ID], column) {
			err = fmt.Errorf("%s.%s is secret, so no query may test it, join on it or order by it", t.Name, t.Columns[column].Name)
		}
	})
	return err
}
