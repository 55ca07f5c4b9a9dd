package replica

import (
	"fmt"
	"slices"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/translate"
)

// undivide takes the column that names a piece's family out of the description of a table, if that has families.
func (d *DescribedTable) undivide() (byPlace []translate.Families, _ error) {
	divided := false
	for _, c := range d.Columns {
		byPlace, divided = append(byPlace, 1<<c.Family), divided || c.Family > 0
	}
	last := len(d.Columns) - 1
	if !divided {
		return nil, nil
	} else if d.Columns[last].Name != "" || slices.Index(d.Key, last) != len(d.Key)-1 {
		return nil, fmt.Errorf("%s has families, but its key does not end with the family", d.Name)
	}
	d.Columns, d.Key = d.Columns[:last], d.Key[:len(d.Key)-1]
	for _, place := range d.Key {
		if place >= 0 && place < last {
			byPlace[place] = translate.EveryFamily
		}
	}
	return byPlace[:last], nil
}

// All returns the families that a row of the table can have. An undivided table has just family 0.
func (t *Table) All() translate.Families {
	all := translate.Families(1)
	for _, family := range t.families {
		if family != translate.EveryFamily {
			all |= family
		}
	}
	return all
}

// FamilyOf returns the family that the node's schema gives one of t.columns.
func (t *Table) FamilyOf(column int) translate.Families {
	for _, place := range t.Nameless {
		if place <= column {
			column++
		}
	}
	if t.families == nil {
		return 1
	}
	return t.families[column]
}

// SplitPiece takes a row or a key from a patch, and returns it without the cell that names its family.
func (t *Table) SplitPiece(data []byte) (rest []byte, _ translate.Families, _ error) {
	if t.families == nil {
		return data, 1, nil
	}
	n := len(data) - 2
	if n < 0 || data[n] != 2 || !slices.Contains(t.All().Each(), translate.Families(data[n+1])) {
		return nil, 0, fmt.Errorf("a piece of %s names none of its families", t.Name)
	}
	return data[:n], translate.Families(data[n+1]), nil
}

// Mix returns a row with the key and some families from data, and the other families of an older row, if there is one.
func (t *Table) Mix(data []byte, taken translate.Families, older *Row) *Row {
	if t.families == nil {
		return &Row{Table: t, Data: data, Families: 1}
	}
	mixed := &Row{Table: t, Families: taken}
	cells, _ := pgdata.SplitCells(data) // both rows have been checked
	kept := make([]pgdata.Cell, len(cells))
	if older != nil {
		kept, _ = pgdata.SplitCells(older.Data)
		mixed.Families |= older.Families
	}
	for place, c := range cells {
		if t.families[place]&taken == 0 {
			c = kept[place]
		}
		mixed.Data = pgdata.AppendCell(mixed.Data, c)
	}
	return mixed
}

// Pieces returns what a node has sent of a row, which may be nil.
func (r *Row) Pieces() (pieces [][]byte) {
	if r == nil {
		return nil
	} else if r.Table.families == nil {
		return [][]byte{r.Data}
	}
	for _, family := range r.Families.Each() {
		pieces = append(pieces, pgdata.AppendCell(r.Table.Mix(r.Data, family, nil).Data, pgdata.Cell{byte(family)}))
	}
	return pieces
}

// ShownBy returns a held row's cells, with NULL in those that a query does not show.
func (r *Row) ShownBy(q *translate.Query) []pgdata.Cell {
	cells := r.Cells()
	for i, c := range r.Table.Sent {
		if !q.Shows(c.Name, slices.Contains(r.Table.KeyCells, i)) {
			cells[i] = nil
		}
	}
	return cells
}
