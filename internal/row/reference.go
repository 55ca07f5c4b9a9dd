package row

import "slices"

// Reference says that in every row of a table, some columns have a NULL or else the key of a row of another. Postgres
// ensures that with a validated foreign key. So no row refers to a key that an insert can take.
type Reference struct {
	Table   uint32 `json:"table"`
	Columns []int  `json:"columns"` // in the order of that table's key
}

// RefersBy reports whether a join of t to a parent follows a reference. joins tests for one pair of its columns.
func (t *Table) RefersBy(parent *Table, joins func(column, parentColumn int) bool) bool {
	return slices.ContainsFunc(t.References, func(r Reference) bool {
		return r.Table == parent.ID && slices.EqualFunc(r.Columns, parent.Key, joins)
	})
}

// referencesKeptBy returns those of t's references that a later revision of it still has.
func (t *Table) referencesKeptBy(later *Table) (kept []Reference) {
	sameColumn := func(was, now int) bool { return t.Columns[was].ID == later.Columns[now].ID }
	for _, was := range t.References {
		stays := func(now Reference) bool {
			return now.Table == was.Table && slices.EqualFunc(was.Columns, now.Columns, sameColumn)
		}
		if slices.ContainsFunc(later.References, stays) {
			kept = append(kept, was)
		}
	}
	return kept
}
