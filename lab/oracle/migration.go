package oracle

import (
	"cmp"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// A migration changes the rules, or what no query of a case names: one extra column of a table, and its indexes. Or it
// hides a table for a time. So the reference needs nothing but the rules of each version.

// Migration is a change of one table.
type Migration struct {
	Table    string   `json:"table"`
	Does     string   `json:"does"`
	Rule     any      `json:"rule,omitempty"`
	Families []Family `json:"families,omitempty"`
	After    int      `json:"after,omitempty"` // so many changes of its commit
}

// What a migration does.
const (
	addColumn    = "add" // in place of any extra column that the table has
	dropColumn   = "drop"
	renameColumn = "rename"
	setRule      = "rule"     // to Rule
	setFamilies  = "families" // to Families
	tieRule      = "tie"      // or untie it: a tied rule names the extra column, and is broken without it
	retireIndex  = "retire"
	hideTable    = "hide" // or bring it back, with all its rows
)

const extraName = "extra"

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
	*Case
	layouts map[string]layout
	engine  *row.Schema
}

func firstSchemaVersion(c *Case) *schemaVersion {
	e := &schemaVersion{Case: c, layouts: map[string]layout{}}
	for _, name := range c.Knobs.Extra {
		e.layouts[name] = layout{extra: extraName, indexed: c.Knobs.Indexed}
	}
	e.engine = e.build(0)
	return e
}

func (e *schemaVersion) next(m *Migration, version uint64) *schemaVersion {
	c, number, l := *e.Case, e.engine.Number+1, e.layouts[m.Table]
	next := &schemaVersion{Case: &c, layouts: maps.Clone(e.layouts)}
	switch m.Does {
	case addColumn:
		l.extra, l.added, l.revision = extraName, version, number
	case dropColumn:
		l.extra, l.revision = "", number
	case renameColumn:
		l.extra, l.revision = map[string]string{extraName: "renamed", "renamed": extraName}[l.extra], number
	case setRule:
		c.Rules = object{}
		maps.Copy(c.Rules, e.Rules)
		c.Rules[m.Table] = cmp.Or(m.Rule, any(false))
	case setFamilies:
		c.Families, l.revision = map[string][]Family{}, number
		maps.Copy(c.Families, e.Families)
		c.Families[m.Table] = m.Families
	case tieRule:
		l.tied = !l.tied
	case retireIndex:
		l.retired++
	case hideTable:
		l.hidden, l.birth, l.revision = !l.hidden, number, number
	}
	next.layouts[m.Table] = l
	next.engine = next.build(number)
	return next
}

// extraPlace is where a table has its extra column.
func extraPlace(t *row.Table) int { return (int(t.ID) + t.Key[0]) % (len(t.Columns) + 1) }

func (e *schemaVersion) build(number uint32) *row.Schema {
	s, rules := e.schema(), Case{Rules: maps.Clone(e.Rules), Families: e.Families}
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
			always := object{"or": [][]any{{extraName, "is", nil}, {extraName, "is not", nil}}}
			rules.Rules[t.Name] = object{"and": []any{rule, always}}
		}
		if l.hidden {
			s.Tables[id], s.Lacks[t.Name] = row.Vacancy(), row.Absence{Reason: "it is hidden", Passing: true}
			s.Tables[id].ID = t.ID
		}
		t.Lacks = nil
		if l.extra != extraName {
			t.Lacks = map[string]row.Absence{extraName: {Reason: "it is gone"}}
		}
	}
	for s.Tables[len(s.Tables)-1].Hidden { // as a tailer leaves no vacancy at the end
		s.Tables = s.Tables[:len(s.Tables)-1]
	}
	s.Rules = rules.rulesJSON()
	return s.Clone()
}

// addExtra gives an index only to a column of the first schema: when a later one is built would depend on the clock.
func (l layout) addExtra(t *row.Table) {
	place := extraPlace(t)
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
	for i, place := 0, extraPlace(plain); i <= len(plain.Columns); i++ {
		cell := l.cell(written)
		if i != place {
			cell, cells = cells.Next()
		}
		wide = wide.Append(cell)
	}
	return wide
}

// withoutExtra takes a row under any schema, and returns it as the model has it.
func withoutExtra(plain *row.Table, cells row.Row) (rest row.Row) {
	var all []row.Cell
	for len(cells) > 0 {
		var cell row.Cell
		cell, cells = cells.Next()
		all = append(all, cell)
	}
	for i, cell := range all {
		if len(all) == len(plain.Columns) || i != extraPlace(plain) {
			rest = rest.Append(cell)
		}
	}
	return rest
}

// engineOps returns a commit as the log would have it. Toast is as for engineOp.
func (h *history) engineOps(v *version, toast bool) (ops []row.Op) {
	add := func(e *schemaVersion, c change) {
		op, l, plain := h.engineOp(c, toast), e.layouts[c.table.Name], h.engine.Table(c.table.Name)
		op.Row = l.widen(plain, op.Row, cmp.Or(h.born[c.new], v.number))
		for i, column := range op.Kept {
			if l.extra != "" && column >= extraPlace(plain) {
				op.Kept[i]++
			}
		}
		if !l.hidden {
			ops = append(ops, op)
		}
	}
	m, changes := v.migration, v.changes
	if m != nil {
		before := h.versions[v.commits-1].schemaVersion
		for range min(m.After, len(changes)) {
			add(before, changes[0])
			changes = changes[1:]
		}
		ops = append(ops, row.Op{Kind: row.Migrate, Row: amendment(before.engine, v.engine)})
	}
	refilled := func(c change) bool { return m != nil && m.Does == hideTable && c.table.Name == m.Table }
	for _, c := range changes {
		if !refilled(c) {
			add(v.schemaVersion, c)
		}
	}
	for _, t := range h.Tables {
		for _, r := range v.db[t.Name] {
			if c := (change{table: t, new: r}); refilled(c) {
				add(v.schemaVersion, c)
			}
		}
	}
	return ops
}

// migrations adds some steps to a case that is otherwise whole.
func (g *generator) migrations() {
	first := g.c.Rules
	defer func() { g.c.Rules = first }()
	for _, t := range g.c.Tables {
		if g.chance(60) {
			g.c.Knobs.Extra = append(g.c.Knobs.Extra, t.Name)
		}
	}
	g.c.Knobs.Indexed, g.c.Knobs.Linger = g.chance(30), g.chance(50)
	if g.c.Knobs.Linger && g.chance(50) {
		g.migrateEarly()
	}
	for range pick(g, 1, 2, 4, 8) {
		m := &Migration{Table: pick(g, g.c.Tables...).Name, After: pick(g, 0, 0, 1, 3)}
		m.Does = pick(g, addColumn, dropColumn, dropColumn, renameColumn, setRule, setRule, tieRule, retireIndex, hideTable)
		g.rules()
		if m.Does == setRule {
			m.Rule = g.c.Rules[m.Table]
		}
		for range pick(g, 1, 2) { // the second time undoes some
			at := 1 + g.IntN(len(g.c.Steps))
			if at == len(g.c.Steps) || g.c.Steps[at].Do != doCommit || g.c.Steps[at].Migration != nil {
				g.c.Steps = slices.Insert(g.c.Steps, at, Step{Do: doCommit, Noise: g.c.Steps[at-1].Noise})
			}
			g.c.Steps[at].Migration = m
		}
	}
}

// migrateEarly changes each table once the first queries are open, so that most of the case runs on former tables.
func (g *generator) migrateEarly() {
	at := 1 + slices.IndexFunc(g.c.Steps[1:], func(s Step) bool { return s.Do != doOpen })
	for _, t := range g.c.Tables {
		m := &Migration{Table: t.Name, Does: pick(g, addColumn, renameColumn, renameColumn, retireIndex)}
		g.c.Steps = slices.Insert(g.c.Steps, max(at, 1), Step{Do: doCommit, Migration: m})
	}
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
