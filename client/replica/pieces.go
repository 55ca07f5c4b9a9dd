package replica

import (
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// A row of a table with column families arrives as one piece for each family (row/family.go). Patches, the digest and the
// undo list deal in pieces. Queries read joined rows, which have the cells of all the held pieces, and whose last cell says
// which families those are.

// familyCellSize is the size of the cell that ends the key of a piece.
const familyCellSize = 2

// wholeSchema takes a schema as patches have it, and returns the one that queries name.
func wholeSchema(sent *row.Schema) (*row.Schema, error) {
	tables := slices.Clone(sent.Tables)
	for id, t := range tables {
		if last := len(t.Columns) - 1; t.Families() != 0 && (len(t.Key) < 2 || slices.Index(t.Key, last) != len(t.Key)-1) {
			return nil, fmt.Errorf("schema: %s has column families, but its key does not end with the family", t.Name)
		}
		tables[id] = t.Whole()
	}
	return sent.With(tables, nil), nil
}

// visible returns the rows that queries read, by key.
func (t *table) visible(of *row.Table) map[string]row.Row {
	if of.Families() != 0 {
		return t.joined
	}
	return t.rows
}

func pieceKey(key string, family row.Families) string {
	return string(row.Row(key).Append(row.Cell{byte(family)}))
}

// join makes the joined row with a key anew. It returns that row as it was and as it is.
func (t *table) join(of *row.Table, key string) (was, now row.Row) {
	var held row.Families
	cells := make([]row.Cell, len(of.Columns))
	for family := range of.Families().Each() {
		piece := t.rows[pieceKey(key, family)]
		for column := 0; piece != nil && column < len(cells); column++ {
			var c row.Cell
			if c, piece = piece.Next(); c != nil {
				cells[column], held = c, held|family // a piece has at least its key
			}
		}
	}
	if held != 0 {
		for _, c := range cells {
			now = now.Append(c)
		}
		now = now.Append(row.Cell{byte(held)})
	}
	was = t.joined[key]
	store(&t.joined, key, now)
	return was, now
}

// guess lays one row of a pending write on the replica. Either of old and next may be nil. An update changes only the
// pieces that are held, since the rest of a family's cells are not known.
func (r *Replica) guess(t *row.Table, old, next row.Row) {
	known, families := next, t.Families()
	if old != nil {
		known = old
	}
	key := string(t.AppendKey(nil, known))
	if families == 0 {
		r.edit(t.ID, key, next)
		return
	} else if old != nil {
		families = t.FamiliesIn(old)
	}
	for family := range families.Each() {
		var piece row.Row
		if next != nil {
			piece = t.AppendPiece(nil, next, family)
		}
		r.edit(t.ID, pieceKey(key, family), piece)
	}
}
