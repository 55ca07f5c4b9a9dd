package row

import "slices"

// An older app knows tables and columns by the names that they had when it was built. A former name stands for its column until
// another column takes it. Postgres's notes decide that, so a schema lists only the former names that stand.

// ColumnCalled returns the place of the column that a name stands for, or -1.
func (t *Table) ColumnCalled(name string) int {
	if column := t.Column(name); column >= 0 {
		return column
	}
	return slices.IndexFunc(t.Columns, func(c Column) bool { return c.Name != "" && slices.Contains(c.Formerly, name) })
}

// ByColumn returns values by their columns' places, given those by names that may be former ones.
func ByColumn[V any](t *Table, byName map[string]V) map[int]V {
	values := make(map[int]V, len(byName))
	for name, value := range byName {
		if column := t.ColumnCalled(name); column >= 0 {
			values[column] = value
		}
	}
	return values
}

// TableCalled is ColumnCalled for the served tables.
func (s *Schema) TableCalled(name string) *Table {
	if t := s.byName[name]; t != nil {
		return t
	} else if t = s.formerly[name]; t != nil {
		return s.byName[t.Name]
	}
	return nil
}

// PresentName returns today's name of the table that an app calls so, which may be hidden. Any other name stays as it is.
func (s *Schema) PresentName(table string) string {
	if t := s.formerly[table]; t != nil && s.byName[table] == nil {
		return t.Name
	}
	return table
}

// HasFormerNames reports whether a table or a column has had another name.
func (s *Schema) HasFormerNames() bool { return s.renamed }

func (s *Schema) indexFormerNames() {
	s.formerly, s.renamed = map[string]*Table{}, false
	for _, t := range s.Tables {
		for _, name := range t.Formerly {
			s.formerly[name] = t
		}
		s.renamed = s.renamed || len(t.Formerly) > 0 || slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Formerly != nil })
	}
}
