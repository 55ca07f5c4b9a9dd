package row

import "slices"

// An older app knows tables and columns by the names that they had when it was built. A former name stands for its column for as
// long as no other column has had it. After that, nothing says which of them an app means.

// Unplaced is the position of a name that has passed on so lately that Postgres has yet to say when.
const Unplaced = 0

// ColumnCalled returns the place of the column that has a name, or else of the only one that has ever had it, or -1.
func (t *Table) ColumnCalled(name string) int {
	column := t.Column(name)
	if _, reused := t.Reused[name]; column >= 0 || reused {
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
	} else if t = s.renamedFrom(name); t != nil {
		return s.byName[t.Name]
	}
	return nil
}

// PresentName returns today's name of the table that an app calls so, which may be hidden. Any other name stays as it is.
func (s *Schema) PresentName(table string) string {
	if t := s.renamedFrom(table); t != nil && s.byName[table] == nil {
		return t.Name
	}
	return table
}

func (s *Schema) renamedFrom(name string) *Table {
	if _, ceded := s.Ceded(name); ceded || len(s.formerly[name]) == 0 {
		return nil
	}
	return s.formerly[name][0]
}

// Ceded reports whether a name has passed from one table to another, and the position by which it last did.
func (s *Schema) Ceded(name string) (position uint64, ceded bool) {
	for _, t := range s.ceders[name] {
		if t.Ceded[name] == Unplaced {
			return Unplaced, true
		}
		position, ceded = max(position, t.Ceded[name]), true
	}
	return position, ceded
}

// HasFormerNames reports whether a table or a column has had another name, or a name another column.
func (s *Schema) HasFormerNames() bool { return s.renamed }

func (s *Schema) indexFormerNames() {
	s.formerly, s.ceders, s.renamed = map[string][]*Table{}, map[string][]*Table{}, false
	for _, t := range s.Tables {
		for _, name := range t.Formerly {
			s.formerly[name] = append(s.formerly[name], t)
		}
		for name := range t.Ceded {
			s.ceders[name] = append(s.ceders[name], t)
		}
		s.renamed = s.renamed || len(t.Formerly)+len(t.Reused)+len(t.Ceded) > 0 ||
			slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Formerly != nil })
	}
}
