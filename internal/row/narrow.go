package row

import "slices"

// Narrow returns what is left of a schema under a later one: a table that is not the same any more is hidden, such a
// column has lost its name but kept its place, and the rules are the later ones. Whoever goes on under s, and uses only
// what is left, still gives true answers, for as long as every changed row Fits.
//
// It returns nil if nobody can go on, because a plan may need an index that is gone, or a key has been renamed.
// It may be called again on its own result.
func (s *Schema) Narrow(later *Schema) *Schema {
	left := s.Clone()
	left.Rules = later.Rules
	for id, t := range left.Tables {
		for i, x := range t.Indexes {
			x.Unbuilt = s.Tables[id].Indexes[i].Unbuilt
		}
		switch now := later.Table(t.Name); {
		case t.Hidden || id == LedgerTable:
		case now == nil || now.ID != t.ID || !t.Indexes[0].Same(now.Indexes[0]):
			t.Hidden = true
			delete(left.byName, t.Name)
		case !t.narrow(now):
			return nil
		}
	}
	return left
}

func (t *Table) narrow(now *Table) (ok bool) {
	for i := range t.Columns {
		c := &t.Columns[i]
		place := now.Column(c.Name)
		if place < 0 || now.Columns[place].ID != c.ID || !c.Type.admits(now.Type(place)) {
			c.Name, c.Nullable = "", true
		}
	}
	lost := func(column int) bool { return t.Columns[column].Name == "" }
	return !slices.ContainsFunc(t.Key, lost) && !slices.ContainsFunc(t.Indexes, func(x *Index) bool {
		// No plan chooses an index that begins with a column that it cannot name, unless for its being partial.
		unused := lost(x.Order[0].Column) &&
			(x.Only == nil || slices.ContainsFunc(x.Only, func(r Restriction) bool { return lost(r.Column) }))
		i := slices.IndexFunc(now.Indexes, x.Same)
		return x.Usable() && !unused && (i < 0 || now.Indexes[i].Unbuilt)
	})
}

// admits reports whether a later type of the same column is this one, but for further labels, which Fits looks out for.
func (t *Type) admits(later *Type) bool {
	if t.Elem != nil {
		return t.Name == later.Name && slices.Equal(t.Elem.Labels, later.Elem.Labels)
	}
	return t.Name == later.Name
}

// Fits reports whether a row of the table, which was cast from a later one, has no NULL and no label that is new.
func (t *Table) Fits(r Row) bool {
	for i := 0; len(r) > 0; i++ {
		var cell Cell
		cell, r = r.Next()
		switch c := &t.Columns[i]; {
		case c.Name == "":
		case cell == nil && !c.Nullable,
			cell != nil && c.Type.Kind == Enum && !slices.Contains(c.Type.Labels, string(cell)):
			return false
		}
	}
	return true
}
