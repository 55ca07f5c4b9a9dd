package oracle

import (
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// record is one row at one time. It is never changed.
type record struct {
	table  *Table
	values object
	cells  row.Row
	label  string // how answers and reports write it
	engine *row.Table
	whole  *record // of a piece, which has no values
}

// database is every row at one version, by table. It is never changed.
type database map[string][]*record

// change is an Op as it turned out: an insert, an update, a delete, or with neither row a truncate.
type change struct {
	table    *Table
	old, new *record
}

// model turns a case's operations into rows and changes.
type model struct {
	*Case
	engine *row.Schema
}

func newModel(c *Case) *model { return &model{c, c.schema()} }

// record fills in the columns that values lacks, so that a case can shrink by leaving them out.
func (m *model) record(t *Table, values object) *record {
	r := &record{table: t, values: make(object, len(t.Columns))}
	table := m.engine.Table(t.Name)
	for i, column := range t.Columns {
		v := values[column.Name]
		if v == nil && !column.Nullable {
			v = column.palette().values[len(column.palette().values)/2]
		}
		text := encode(v)
		if column.Type == "jsonb" {
			text = []byte(printJSON(v))
		}
		cell, err := table.Type(i).ParseJSON(text)
		if err != nil {
			panic(err)
		}
		r.values[column.Name], r.cells = v, r.cells.Append(cell)
	}
	r.engine, r.label = table, label(table, r.cells)
	return r
}

func label(t *row.Table, cells row.Row) string {
	text, separator := []byte(t.Name), byte('[')
	for i := range t.Columns {
		text, separator = t.Type(i).AppendJSON(append(text, separator), cells.Cell(i)), ','
	}
	return string(append(text, ']'))
}

// find returns the row with the same key as like, or nil.
func (db database) find(like *record) *record {
	t := like.table
	for _, r := range db[t.Name] {
		differs := func(name string) bool { return t.column(name).compare(r.values[name], like.values[name]) != 0 }
		if !slices.ContainsFunc(t.Key, differs) {
			return r
		}
	}
	return nil
}

// apply returns the database after a transaction, and what Postgres would report of it.
func (m *model) apply(before database, ops []Op) (database, []change) {
	db := database{}
	maps.Copy(db, before)
	var changes []change
	do := func(c change) {
		rows := slices.DeleteFunc(slices.Clone(db[c.table.Name]), func(r *record) bool { return r == c.old })
		if c.new != nil {
			rows = append(rows, c.new)
		} else if c.old == nil {
			rows = nil
		}
		db[c.table.Name], changes = rows, append(changes, c)
	}
	for _, op := range ops {
		c := change{table: m.table(op.Table)}
		if op.Delete != nil {
			c.old = db.find(m.record(c.table, op.Delete))
		}
		if op.Put != nil {
			c.new = m.record(c.table, op.Put)
			switch taken := db.find(c.new); {
			case c.old == nil:
				c.old = taken
			case taken != nil && taken != c.old:
				do(change{table: c.table, old: taken})
			}
		}
		if c.old != nil || c.new != nil || op.Truncate {
			do(c)
		}
	}
	return db, changes
}

// engineOp returns a change as the slot would give it. With toast, an update leaves out the values that stay the same.
func (m *model) engineOp(c change, toast bool) row.Op {
	t := m.engine.Table(c.table.Name)
	switch {
	case c.old == nil && c.new == nil:
		return row.Op{Kind: row.Truncate, Table: t.ID}
	case c.old == nil:
		return row.Op{Kind: row.Insert, Table: t.ID, Row: c.new.cells}
	case c.new == nil:
		return row.Op{Kind: row.Delete, Table: t.ID, Key: t.AppendKey(nil, c.old.cells)}
	}
	op := row.Op{Kind: row.Update, Table: t.ID}
	if key := t.AppendKey(nil, c.old.cells); !slices.Equal(key, t.AppendKey(nil, c.new.cells)) {
		op.Key = key
	}
	for column := range t.Columns {
		cell := c.new.cells.Cell(column)
		if toast && len(cell) > 0 && slices.Equal(cell, c.old.cells.Cell(column)) && !slices.Contains(t.Key, column) {
			cell, op.Kept = nil, append(op.Kept, column)
		}
		op.Row = op.Row.Append(cell)
	}
	return op
}
