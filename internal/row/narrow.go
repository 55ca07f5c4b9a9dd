package row

import (
	"bytes"
	"encoding/json"
	"slices"
)

// Has reports whether this very table is one of the schema's.
func (s *Schema) Has(t *Table) bool { return int(t.ID) < len(s.Tables) && s.Tables[t.ID] == t }

// With returns a schema like this one, with other tables and rules. It shares the tables, and is not for plans.
func (s *Schema) With(tables []*Table, rules json.RawMessage) *Schema {
	with := &Schema{Tables: tables, Rules: rules, Lacks: s.Lacks, Number: s.Number}
	with.index()
	return with
}

// HasSessionRule reports whether one table's rules have the session rule, on which all other tables depend too.
func HasSessionRule(rules json.RawMessage) bool {
	var kinds struct{ Session json.RawMessage }
	return json.Unmarshal(rules, &kinds) == nil && kinds.Session != nil
}

// ReadRule is texts that change with a table's read rule, its being public, its families, and its secrets.
type ReadRule struct{ Read, Secret string }

// ReadRules returns each table's.
func (s *Schema) ReadRules() map[string]ReadRule {
	var tables map[string]struct{ Read, Secret, Public, Families json.RawMessage }
	_ = json.Unmarshal(s.Rules, &tables) // there may be none
	texts := map[string]ReadRule{}
	for name, rules := range tables {
		read, _ := json.Marshal(rules.Read) // they came out of JSON
		secret, _ := json.Marshal(rules.Secret)
		families, _ := json.Marshal(rules.Families)
		texts[name] = ReadRule{string(read) + string(rules.Public) + string(families), string(secret)}
	}
	return texts
}

// Inherit readies a schema that nobody uses yet to follow another. It takes over the very tables that are the same to a
// plan, so that their views go on, and gives the others the next generation. A read rule is no part of that: forms
// have what matters of it.
func (s *Schema) Inherit(old *Schema) {
	s.generation = old.generation + 1
	var was, now map[string]ReadRule
	if !bytes.Equal(old.Rules, s.Rules) {
		was, now = old.ReadRules(), s.ReadRules()
	}
	for id, t := range s.Tables {
		if id < len(old.Tables) && was[t.Name].Secret == now[t.Name].Secret && t.Same(old.Tables[id]) {
			s.Tables[id] = old.Tables[id]
			continue
		}
		if old.Has(t) {
			s.Tables[id] = t.Clone()
			for i, x := range t.Indexes {
				s.Tables[id].Indexes[i].Unbuilt = x.Unbuilt
			}
		}
		s.Tables[id].Generation = s.generation
	}
	s.index()
}

// Same reports whether two tables differ in nothing but their generation.
func (t *Table) Same(other *Table) bool {
	if t == other {
		return true
	}
	a, _ := json.Marshal(t) // nothing in a Table can fail to marshal
	b, _ := json.Marshal(other)
	return bytes.Equal(a, b) && slices.EqualFunc(t.Indexes, other.Indexes, func(x, y *Index) bool {
		return x.Unbuilt == y.Unbuilt
	})
}

// Narrow returns what is left of a table under a later schema: a column that is not the same any more has lost its name
// but kept its place. One that was only renamed has its new name, if the former one still stands for it.
// Whoever goes on with the table, and uses only what is left, still gives true answers, for as long as every changed row Fits.
//
// It returns nil if nobody can go on, because the table or its key is gone, or a plan may need an index that is.
// It may be called again on its own result.
func (t *Table) Narrow(later *Schema) *Table {
	now := later.Table(t.Name)
	if now == nil || now.ID != t.ID || !t.Indexes[0].Same(now.Indexes[0]) {
		return nil
	}
	left := *t
	left.Columns = slices.Clone(t.Columns)
	left.Formerly, left.Partial = now.Formerly, now.Partial
	for i := range left.Columns {
		c := &left.Columns[i]
		place := now.ColumnCalled(c.Name)
		if place < 0 || now.Columns[place].ID != c.ID || !c.Type.admits(now.Type(place)) {
			c.Name, c.Nullable, c.Default, c.Formerly = "", true, nil, nil
		} else {
			c.Default, c.Fit = now.Columns[place].publicDefault(), now.Columns[place].Fit // a client's next write gets these
			c.Name, c.Formerly, c.Sources = now.Columns[place].Name, now.Columns[place].Formerly, now.Columns[place].Sources
		}
	}
	lost := func(column int) bool { return left.Columns[column].Name == "" }
	missed := func(x *Index) bool {
		// No plan chooses an index that begins with a column that it cannot name, unless for its being partial.
		unused := lost(x.Order[0].Column) &&
			(x.Only == nil || slices.ContainsFunc(x.Only, func(r Restriction) bool { return lost(r.Column) }))
		// A plan may keep its rows in the index's order, which a lost column's cells no longer follow.
		disordered := slices.ContainsFunc(x.Order, func(s Sort) bool { return lost(s.Column) })
		i := slices.IndexFunc(now.Indexes, x.Same)
		return x.Usable() && !unused && (disordered || i < 0 || now.Indexes[i].Unbuilt)
	}
	if slices.ContainsFunc(t.Key, lost) || slices.ContainsFunc(t.Indexes, missed) {
		return nil
	}
	left.Lacks = t.lacksOf(&left, now)
	return &left
}

// admits reports whether a later type of the same column is this one, but for further labels, which Fits looks out for.
func (t *Type) admits(later *Type) bool {
	if t.Elem != nil {
		return t.Name == later.Name && slices.Equal(t.Elem.Labels, later.Elem.Labels)
	}
	return t.Name == later.Name && t.Width == later.Width && t.Collation == later.Collation &&
		t.Unmatched == later.Unmatched && t.Lower == later.Lower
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
