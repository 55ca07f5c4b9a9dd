package row

import (
	"encoding/json"
	"iter"
	"math/bits"
	"slices"
)

// A table's rules can divide its columns into families, so that a list of titles need not carry the bodies, and so that
// a column can have a read rule of its own. The log and the copy still have whole rows. A client is sent pieces instead:
// a piece is the row with NULL in every column but the key's and one family's, and with one more cell that names the
// family. That cell is part of the piece's key, so patches, digests, records and resuming take a piece for an ordinary
// row. protocol/README.md describes them, under "Column families".

// Families is a set of one table's column families. Bit n stands for the columns whose Family is n.
type Families uint8

const (
	// BaseFamily has the key, and every column that is in no other family.
	BaseFamily Families = 1
	// MaxFamilies is how many others a table can have, so that any set of them is an integer cell of one byte.
	MaxFamilies = 6
)

// Several reports whether the set has more than one family.
func (f Families) Several() bool { return f&(f-1) != 0 }

// Each yields every family of the set, as a set of its own.
func (f Families) Each() iter.Seq[Families] {
	return func(yield func(Families) bool) {
		for rest := f; rest != 0 && yield(rest&-rest); rest &= rest - 1 {
		}
	}
}

// Divide gives the columns of a table that is yet to be completed the families that the table's rules name. It passes over
// mistakes, for which package query refuses the rules. A generated column that the rules do not name joins the guarded family
// that it is computed from, if there is just one, since half of a salary tells as much as the salary.
func (t *Table) Divide(rules json.RawMessage) {
	var given struct {
		Families []struct {
			Columns []string
			Read    any
		}
	}
	_ = json.Unmarshal(rules, &given) // there may be none
	for i, family := range given.Families[:min(len(given.Families), MaxFamilies)] {
		for _, name := range family.Columns {
			if column := t.Column(name); column >= 0 && !slices.Contains(t.Key, column) {
				t.Columns[column].Family, t.Columns[column].Guarded = uint8(i+1), family.Read != nil
			}
		}
	}
	for i := range t.Columns {
		if from := t.GuardedSources(i); t.Columns[i].Family == 0 && from != 0 && !from.Several() && !slices.Contains(t.Key, i) {
			t.Columns[i].Family, t.Columns[i].Guarded = uint8(bits.TrailingZeros8(uint8(from))), true
		}
	}
}

// GuardedSources returns the guarded families of the columns that a generated column is computed from.
func (t *Table) GuardedSources(column int) (families Families) {
	for _, name := range t.Columns[column].Sources {
		if source := t.Column(name); source >= 0 && t.Columns[source].Guarded {
			families |= t.FamilyOf(source)
		}
	}
	return families
}

// completeFamilies is the part of Complete that works out what follows from the columns' families.
func (t *Table) completeFamilies() {
	t.families, t.guarded, t.pieces = 0, 0, nil
	for i, c := range t.Columns {
		if c.Family > 0 {
			t.families |= BaseFamily | t.FamilyOf(i)
		}
		if c.Guarded {
			t.guarded |= t.FamilyOf(i)
		}
	}
	if t.families != 0 {
		t.pieces = t.Public()
	}
}

// Families returns all of the table's families, or none if it is not divided.
func (t *Table) Families() Families { return t.families }

// Guarded returns the families that have a read rule of their own.
func (t *Table) Guarded() Families { return t.guarded }

// FamilyOf returns the family of a column.
func (t *Table) FamilyOf(column int) Families { return 1 << t.Columns[column].Family }

// Sent returns the table that describes the rows that clients are sent: the table itself, or else that of its pieces.
func (t *Table) Sent() *Table {
	if t.pieces != nil {
		return t.pieces
	}
	return t
}

// addFamilyColumn turns the description of a divided table into that of its pieces.
func (t *Table) addFamilyColumn() {
	t.Key = append(slices.Clip(t.Key), len(t.Columns))
	t.Columns = append(t.Columns, Column{Type: Type{Kind: Int, Name: "int2"}})
}

// Whole takes a table as clients are told of it, and returns the table that their queries name. For a divided table, that
// lacks the last column and the last part of the key.
func (t *Table) Whole() *Table {
	if t.families == 0 {
		return t
	}
	whole := &Table{ID: t.ID, Name: t.Name, Columns: t.Columns[:len(t.Columns)-1], Key: t.Key[:len(t.Key)-1]}
	whole.Formerly, whole.Lacks = t.Formerly, t.Lacks
	whole.Complete()
	return whole
}

// AppendPiece adds to dst a row that has only the key and some families' cells, followed by the cell that names those
// families. With a single family, that is a piece.
func (t *Table) AppendPiece(dst, cells Row, families Families) Row {
	for column := range t.Columns {
		var c Cell
		if c, cells = cells.Next(); t.FamilyOf(column)&families == 0 && !slices.Contains(t.Key, column) {
			c = nil
		}
		dst = dst.Append(c)
	}
	return dst.Append(Cell{byte(families)})
}

// FamiliesIn returns the families whose cells a row from AppendPiece has.
func (t *Table) FamiliesIn(piece Row) Families { return Families(piece.Cell(len(t.Columns))[0]) }
