package sim

import (
	"cmp"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/oracle/cases"
)

// layout is what migrations have made of a table.
type layout struct {
	extra    string // the name of the extra column, if there is one
	added    uint64 // the version that added it
	indexed  bool   // see Knobs
	tied     bool
	hidden   bool
	retired  int    // of its last indexes
	birth    uint32 // of its stored rows
	revision uint32
}

// schemaVersion is the tables and rules from one migration until the next. It is never changed.
type schemaVersion struct {
	*cases.Case
	layouts map[string]layout
	engine  *row.Schema
}

func firstSchemaVersion(c *cases.Case) *schemaVersion {
	e := &schemaVersion{Case: c, layouts: map[string]layout{}}
	for _, name := range c.Knobs.Extra {
		e.layouts[name] = layout{extra: cases.ExtraName, indexed: c.Knobs.Indexed}
	}
	e.engine = e.build(0)
	return e
}

func (e *schemaVersion) next(m *cases.Migration, version uint64) *schemaVersion {
	c, number, l := *e.Case, e.engine.Number+1, e.layouts[m.Table]
	next := &schemaVersion{Case: &c, layouts: maps.Clone(e.layouts)}
	switch m.Does {
	case cases.AddColumn:
		l.extra, l.added, l.revision = cases.ExtraName, version, number
	case cases.DropColumn:
		l.extra, l.revision = "", number
	case cases.RenameColumn:
		l.extra, l.revision = map[string]string{cases.ExtraName: "renamed", "renamed": cases.ExtraName}[l.extra], number
	case cases.SetRule:
		c.Rules = object{}
		maps.Copy(c.Rules, e.Rules)
		c.Rules[m.Table] = cmp.Or(m.Rule, any(false))
	case cases.SetFamilies:
		c.Families, l.revision = map[string][]cases.Family{}, number
		maps.Copy(c.Families, e.Families)
		c.Families[m.Table] = m.Families
	case cases.TieRule:
		l.tied = !l.tied
	case cases.RetireIndex:
		l.retired++
	case cases.HideTable:
		l.hidden, l.birth, l.revision = !l.hidden, number, number
	}
	next.layouts[m.Table] = l
	next.engine = next.build(number)
	return next
}

func (e *schemaVersion) build(number uint32) *row.Schema {
	s, rules := e.Schema(), cases.Case{Rules: maps.Clone(e.Rules), Families: e.Families}
	s.Number, s.Lacks = number, map[string]row.Absence{}
	for id, t := range s.Tables {
		l := e.layouts[t.Name]
		t.Birth, t.Revision = l.birth, l.revision
		for i, x := range t.Indexes[1:] {
			x.Retired = i >= len(t.Indexes)-1-l.retired
		}
		if l.extra != "" {
			l.addExtra(t)
		}
		for i := range t.Columns {
			t.Columns[i].ID += l.birth << 20
		}
		if rule := rules.Rules[t.Name]; l.tied && rule != nil {
			always := object{"or": [][]any{{cases.ExtraName, "is", nil}, {cases.ExtraName, "is not", nil}}}
			rules.Rules[t.Name] = object{"and": []any{rule, always}}
		}
		if l.hidden {
			s.Tables[id], s.Lacks[t.Name] = row.Vacancy(), row.Absence{Reason: "it is hidden", Passing: true}
			s.Tables[id].ID = t.ID
		}
		t.Lacks = nil
		if l.extra != cases.ExtraName {
			t.Lacks = map[string]row.Absence{cases.ExtraName: {Reason: "it is gone"}}
		}
	}
	for s.Tables[len(s.Tables)-1].Hidden { // as a tailer leaves no vacancy at the end
		s.Tables = s.Tables[:len(s.Tables)-1]
	}
	s.Rules = rules.RulesJSON()
	return s.Clone()
}

// addExtra gives an index only to a column of the first schema: when a later one is built would depend on the clock.
func (l layout) addExtra(t *row.Table) {
	place := cases.ExtraPlace(t)
	shift := func(column *int) {
		if *column >= place {
			*column++
		}
	}
	for i := range t.Key {
		shift(&t.Key[i])
	}
	for _, x := range t.Indexes {
		for i := range x.Order {
			shift(&x.Order[i].Column)
		}
		for i := range x.Only {
			shift(&x.Only[i].Column)
		}
	}
	t.Columns = slices.Insert(t.Columns, place, row.Column{
		Name: l.extra, Type: row.Type{Kind: row.Int, Name: "int8"}, Nullable: true,
		ID: 100 + uint32(l.added), Missing: l.cell(0),
	})
	if order := []row.Sort{{Column: t.Column("p")}, {Column: place}}; l.added == 0 && t.ID%3 > 0 {
		t.Indexes = append(t.Indexes, &row.Index{Order: order[t.ID%3-1:]})
	}
	if l.added == 0 && l.indexed {
		for _, name := range []string{"p", "u"} {
			order := []row.Sort{{Column: t.Column(name)}, {Column: place}}
			t.Indexes = slices.Insert(t.Indexes, 1, &row.Index{Order: order})
		}
	}
}

// cell is the extra value of a row that was last written at a version. It falls as often as it rises.
func (l layout) cell(written uint64) row.Cell {
	return row.AppendInt(nil, int64(max(written, l.added)*19%30))
}

// widen gives a row its extra cell, if it has one.
func (l layout) widen(plain *row.Table, cells row.Row, written uint64) (wide row.Row) {
	if l.extra == "" || cells == nil {
		return cells
	}
	for i, place := 0, cases.ExtraPlace(plain); i <= len(plain.Columns); i++ {
		cell := l.cell(written)
		if i != place {
			cell, cells = cells.Next()
		}
		wide = wide.Append(cell)
	}
	return wide
}

// engineOps returns a commit as the log would have it. Toast is as for engineOp.
func (h *History) engineOps(v *Version, toast bool) (ops []row.Op) {
	add := func(e *schemaVersion, c cases.Change) {
		op, l, plain := h.EngineOp(c, toast), e.layouts[c.Table.Name], h.Engine.Table(c.Table.Name)
		op.Row = l.widen(plain, op.Row, cmp.Or(h.born[c.New], v.number))
		for i, column := range op.Kept {
			if l.extra != "" && column >= cases.ExtraPlace(plain) {
				op.Kept[i]++
			}
		}
		if !l.hidden {
			ops = append(ops, op)
		}
	}
	m, changes := v.migration, v.Changes
	if m != nil {
		before := h.Versions[v.Commits-1].schemaVersion
		for range min(m.After, len(changes)) {
			add(before, changes[0])
			changes = changes[1:]
		}
		ops = append(ops, row.Op{Kind: row.Migrate, Row: amendment(before.engine, v.engine)})
	}
	refilled := func(c cases.Change) bool { return m != nil && m.Does == cases.HideTable && c.Table.Name == m.Table }
	for _, c := range changes {
		if !refilled(c) {
			add(v.schemaVersion, c)
		}
	}
	for _, t := range h.Tables {
		for _, r := range v.db[t.Name] {
			if c := (cases.Change{Table: t, New: r}); refilled(c) {
				add(v.schemaVersion, c)
			}
		}
	}
	return ops
}

// amendment leaves out the tables that have not changed, as a tailer does.
func amendment(was, now *row.Schema) []byte {
	tables := slices.Clone(now.Tables)
	for id, t := range tables {
		if id < len(was.Tables) && t.Same(was.Tables[id]) {
			tables[id] = was.Tables[id]
		}
	}
	return now.Replacing(tables).TextAfter(was)
}
