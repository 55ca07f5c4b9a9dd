// Package replica has the tables that a node has described to a client, and the rows that the client has of them, with
// their column families and what a pending write leaves unknown. A Row or a Table never changes, so goroutines share them.
package replica

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/protocol"
)

// Row is a row on a client. It never changes, so states share it.
type Row struct {
	Table    *Table
	Data     []byte
	Families translate.Families // that are held
	Sights   []pgdata.Sight     // by column, if a pending write has made the row
}

func (t *Table) Cells(data []byte) ([]pgdata.Cell, error) {
	cells, err := pgdata.SplitCells(data)
	if want := len(t.Sent) + len(t.Nameless); err != nil {
		return cells, err
	} else if len(cells) != want {
		return cells, fmt.Errorf("a row of %s has %d cells, not %d", t.Name, len(cells), want)
	}
	for _, place := range slices.Backward(t.Nameless) {
		cells = slices.Delete(cells, place, place+1)
	}
	return cells, err
}

func (r *Row) Cells() []pgdata.Cell {
	cells, _ := r.Table.Cells(r.Data)
	return cells
}

// Place returns the name under which a replica keeps a row: the item of its key.
func (t *Table) Place(cells []pgdata.Cell) string {
	var key []byte
	for _, position := range t.KeyCells {
		key = pgdata.AppendCell(key, cells[position])
	}
	return string(protocol.Items{}.Append(t.ID, key))
}

func (t *Table) DescribeRow(cells []pgdata.Cell) string {
	key := make([]string, len(t.KeyCells))
	for i, position := range t.KeyCells {
		key[i], _ = t.Sent[position].Type.Text(cells[position])
	}
	return t.Describe(key)
}

// Literals returns a row from values by column, on top of an older row if there is one.
func (t *Table) Literals(values map[string]json.RawMessage) ([]pgdata.Cell, error) {
	cells := make([]pgdata.Cell, len(t.Sent))
	for i, c := range t.Sent {
		if value := givenTo(c, values); value != nil {
			var err error
			if cells[i], err = c.Type.Literal(value); err != nil {
				return nil, fmt.Errorf("%s.%s: %w", t.Name, c.Name, err)
			}
		}
	}
	return cells, nil
}

func givenTo(c *pgdata.Column, values map[string]json.RawMessage) json.RawMessage {
	value := values[c.Name]
	for i := 0; value == nil && i < len(c.Former); i++ {
		value = values[c.Former[i]]
	}
	return value
}

// RowSet copies in constant time, which is what lets every state of a client be kept.
type RowSet = btree.Map[string, *Row]

func NewRowSet() *RowSet { return btree.NewMap[string, *Row](8) }

// OpTarget returns an op's verb and table.
func OpTarget(op protocol.Op) (verb, table string) {
	switch {
	case op.Insert != "":
		return "insert", op.Insert
	case op.Update != "":
		return "update", op.Update
	case op.Upsert != "":
		return "upsert", op.Upsert
	}
	return "delete", op.Delete
}

// Find returns the row with the key that these cells have, and its place. A numeric key has many spellings, such as 1.5
// and 1.50, which all name one row.
func (t *Table) Find(rows *RowSet, cells []pgdata.Cell) (place string, found *Row) {
	place = t.Place(cells)
	found, _ = rows.Get(place)
	if found != nil || !slices.ContainsFunc(t.KeyCells, func(i int) bool { return t.Sent[i].Type.Kind == "numeric" }) {
		return place, found
	}
	rows.Scan(func(at string, held *Row) bool {
		differs := func(i int) bool { return !t.Sent[i].Type.Same(held.Cells()[i], cells[i]) }
		if held.Table.ID == t.ID && !slices.ContainsFunc(t.KeyCells, differs) {
			place, found = at, held
		}
		return found == nil
	})
	return place, found
}

// Run passes over the tables and the columns that the schema lacks, as spec/client.md says that a client does.
func (s Schema) Run(ops []protocol.Op, rows *RowSet, fitter *pgdata.Fitter) error {
	for _, op := range ops {
		verb, name := OpTarget(op)
		t, err := s.Named(name)
		if err != nil {
			continue
		}
		cells, err := t.Literals(op.Row)
		if err != nil {
			return err
		}
		gives := func(c *pgdata.Column) bool { return givenTo(c, op.Row) != nil }
		for i, c := range t.Sent {
			if finds := verb == "update" || verb == "delete"; !finds || !slices.Contains(t.KeyCells, i) {
				cells[i] = fitter.Fit(c.Type, cells[i])
			}
		}
		place, older := t.Find(rows, cells)
		var sights []pgdata.Sight
		switch {
		case verb == "delete":
			rows.Delete(place)
			continue
		case verb == "update" && older == nil, slices.ContainsFunc(t.KeyCells, func(i int) bool { return cells[i] == nil }):
			continue
		case verb != "insert" && older != nil:
			for i, kept := range older.Cells() {
				if !gives(t.Sent[i]) {
					cells[i] = kept
				}
			}
			sights = older.afterUpdate(gives)
		default:
			sights = t.fillIn(verb, gives, cells)
		}
		for _, place := range t.Nameless {
			cells = slices.Insert(cells, place, nil)
		}
		var data []byte
		for _, c := range cells {
			data = pgdata.AppendCell(data, c)
		}
		held := t.All()
		if older != nil && verb != "insert" {
			held = older.Families
		}
		made := t.Mix(data, held, nil)
		made.Sights = sights
		rows.Set(place, made)
	}
	return nil
}

// HashOf takes a row's columns as Postgres prints them, with nil for NULL. It hashes the row, or one piece of it.
func (t *Table) HashOf(texts [][]byte, family translate.Families) (uint32, error) {
	var data []byte
	for i, text := range texts {
		var value pgdata.Cell
		if text != nil {
			var err error
			if value, err = t.Sent[i].Type.Parse(string(text)); err != nil {
				return 0, err
			}
		}
		data = pgdata.AppendCell(data, value)
	}
	return protocol.Hash(t.ID, t.Mix(data, family, nil).Pieces()[0]), nil
}
