package cases

import (
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Record is one row at one time. It is never changed.
type Record struct {
	Table  *Table
	Values object
	Cells  row.Row
	Label  string // how answers and reports write it
	Engine *row.Table
	Whole  *Record // of a piece, which has no values
}

// Database is every row at one version, by table. It is never changed.
type Database map[string][]*Record

// Change is an Op as it turned out: an insert, an update, a delete, or with neither row a truncate.
type Change struct {
	Table    *Table
	Old, New *Record
}

// Model turns a case's operations into rows and changes.
type Model struct {
	*Case
	Engine *row.Schema
}

func NewModel(c *Case) *Model { return &Model{c, c.Schema()} }

// Record fills in the columns that values lacks, so that a case can shrink by leaving them out.
func (m *Model) Record(t *Table, values object) *Record {
	r := &Record{Table: t, Values: make(object, len(t.Columns))}
	table := m.Engine.Table(t.Name)
	for i, column := range t.Columns {
		v := values[column.Name]
		if v == nil && !column.Nullable {
			v = column.Palette().Values[len(column.Palette().Values)/2]
		}
		text := Encode(v)
		if column.Type == "jsonb" {
			text = []byte(printJSON(v))
		}
		cell, err := table.Type(i).ParseJSON(text)
		if err != nil {
			panic(err)
		}
		r.Values[column.Name], r.Cells = v, r.Cells.Append(cell)
	}
	r.Engine, r.Label = table, Label(table, r.Cells)
	return r
}

func Label(t *row.Table, cells row.Row) string {
	text, separator := []byte(t.Name), byte('[')
	for i := range t.Columns {
		text, separator = t.Type(i).AppendJSON(append(text, separator), cells.Cell(i)), ','
	}
	return string(append(text, ']'))
}

// find returns the row with the same key as like, or nil.
func (db Database) find(like *Record) *Record {
	t := like.Table
	for _, r := range db[t.Name] {
		differs := func(name string) bool { return t.Column(name).Compare(r.Values[name], like.Values[name]) != 0 }
		if !slices.ContainsFunc(t.Key, differs) {
			return r
		}
	}
	return nil
}

// Apply returns the database after a transaction, and what Postgres would report of it.
func (m *Model) Apply(before Database, ops []Op) (Database, []Change) {
	db := Database{}
	maps.Copy(db, before)
	var changes []Change
	do := func(c Change) {
		rows := slices.DeleteFunc(slices.Clone(db[c.Table.Name]), func(r *Record) bool { return r == c.Old })
		if c.New != nil {
			rows = append(rows, c.New)
		} else if c.Old == nil {
			rows = nil
		}
		db[c.Table.Name], changes = rows, append(changes, c)
	}
	for _, op := range ops {
		c := Change{Table: m.Table(op.Table)}
		if op.Delete != nil {
			c.Old = db.find(m.Record(c.Table, op.Delete))
		}
		if op.Put != nil {
			c.New = m.Record(c.Table, op.Put)
			switch taken := db.find(c.New); {
			case c.Old == nil:
				c.Old = taken
			case taken != nil && taken != c.Old:
				do(Change{Table: c.Table, Old: taken})
			}
		}
		if c.Old != nil || c.New != nil || op.Truncate {
			do(c)
		}
	}
	return db, changes
}

// EngineOp returns a change as the slot would give it. With toast, an update leaves out the values that stay the same.
func (m *Model) EngineOp(c Change, toast bool) row.Op {
	t := m.Engine.Table(c.Table.Name)
	switch {
	case c.Old == nil && c.New == nil:
		return row.Op{Kind: row.Truncate, Table: t.ID}
	case c.Old == nil:
		return row.Op{Kind: row.Insert, Table: t.ID, Row: c.New.Cells}
	case c.New == nil:
		return row.Op{Kind: row.Delete, Table: t.ID, Key: t.AppendKey(nil, c.Old.Cells)}
	}
	op := row.Op{Kind: row.Update, Table: t.ID}
	if key := t.AppendKey(nil, c.Old.Cells); !slices.Equal(key, t.AppendKey(nil, c.New.Cells)) {
		op.Key = key
	}
	for column := range t.Columns {
		cell := c.New.Cells.Cell(column)
		if toast && len(cell) > 0 && slices.Equal(cell, c.Old.Cells.Cell(column)) && !slices.Contains(t.Key, column) {
			cell, op.Kept = nil, append(op.Kept, column)
		}
		op.Row = op.Row.Append(cell)
	}
	return op
}
