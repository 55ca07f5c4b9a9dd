package replica

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Showing is a row as it was shown at some moment, or as a copy has it.
type Showing struct {
	table *row.Table
	data  row.Row          // nil if there is no row
	over  map[int]row.Cell // is laid on data
}

// Mark is the hash of a column's name, or of that and a value. It may be stored.
type Mark uint32

// MarkOf returns the mark of a column's name.
func MarkOf(column string) Mark { return Mark(xxhash.Sum64String(column)) }

// Before returns the row that an edit found.
func (e Edit) Before() Showing { return Showing{table: e.table, data: e.found} }

// With returns the row with the values that some edits give, or else with those that they expect.
func (s Showing) With(edits []Edit, expected bool) Showing {
	s.over = map[int]row.Cell{}
	for _, e := range edits {
		for column, cell := range e.cells {
			if e.table != s.table {
				column = s.table.ColumnCalled(e.table.Columns[column].Name)
			}
			if e.Expects == expected && column >= 0 {
				s.over[column] = cell
			}
		}
	}
	return s
}

// Exists reports whether it is laid on a row.
func (s Showing) Exists() bool { return s.data != nil }

// Bytes is about how much memory it takes.
func (s Showing) Bytes() int { return len(s.data) }

func (s Showing) cell(name string) (column int, _ row.Cell, has bool) {
	t := s.table
	if t == nil {
		return -1, nil, false
	} else if column = t.ColumnCalled(name); column < 0 {
		return -1, nil, false
	} else if cell, given := s.over[column]; given {
		return column, cell, true
	} else if s.data == nil || t.Families() != 0 && t.FamiliesIn(s.data)&t.FamilyOf(column) == 0 {
		return column, nil, false
	}
	return column, s.data.Cell(column), true
}

// Seen returns a column's value, if it has one.
func (s Showing) Seen(name string) (Sight, bool) {
	column, cell, has := s.cell(name)
	if !has {
		return Sight{}, false
	}
	return sightOf(s.table, column, cell), true
}

// Mark returns that of a column's value, or 0 if it has none.
func (s Showing) Mark(name string) Mark {
	column, cell, has := s.cell(name)
	if !has {
		return 0
	}
	return Mark(xxhash.Sum64(row.Row(s.table.Columns[column].Name).Append(cell)))
}

// Gives reports whether a column's value is one that With has laid on the row.
func (s Showing) Gives(name string) bool {
	column, _, has := s.cell(name)
	_, given := s.over[column]
	return has && given
}

// Columns returns the names of those outside the key.
func (s Showing) Columns() (names []string) {
	for column := 0; s.table != nil && column < len(s.table.Columns); column++ {
		if name := s.table.Columns[column].Name; name != "" && !slices.Contains(s.table.Key, column) {
			names = append(names, name)
		}
	}
	return names
}

// Ahead returns the columns that some edits of this row change, and in which a condition among them that names no write
// expects another value than it has.
func (s Showing) Ahead(edits []Edit) (names []string) {
	for _, e := range edits {
		if !e.Expects || len(e.After) > 0 || e.table != s.table {
			continue
		}
		for column, expected := range e.cells {
			name := e.table.Columns[column].Name
			_, found, has := s.cell(name)
			changes := func(other Edit) bool {
				cell, gives := other.cells[column]
				return gives && !other.Expects && !cell.Same(found)
			}
			if has && !expected.Same(found) && !row.HoldsJSON(e.table.Type(column).Label()) && slices.ContainsFunc(edits, changes) {
				names = append(names, name)
			}
		}
	}
	return names
}

// Counted returns the integer columns that some edits of this row change, and that no condition among them compares.
// If there was no row, that is all of them.
func (s Showing) Counted(edits []Edit) (names []string) {
	if !s.Exists() {
		return slices.DeleteFunc(s.Columns(), func(name string) bool {
			return s.table.Type(s.table.ColumnCalled(name)).Kind != row.Int
		})
	}
	for _, e := range edits {
		if e.Expects || e.table != s.table {
			continue
		}
		for column, cell := range e.cells {
			compares := func(other Edit) bool { return other.Expects && other.cells[column] != nil }
			if s.table.Type(column).Kind == row.Int && !cell.Same(s.data.Cell(column)) && !slices.ContainsFunc(edits, compares) {
				names = append(names, s.table.Columns[column].Name)
			}
		}
	}
	return names
}

// IsTimestamp reports whether a column has that type, with a zone or without.
func (s Showing) IsTimestamp(name string) bool {
	column, _, _ := s.cell(name)
	return column >= 0 && s.table.Type(column).Kind == row.Timestamp
}

// Showings returns the row that an operation names as it is shown now, and the values that the operation has for it.
func (r *Replica) Showings(op protocol.Op) (now, given Showing) {
	t := r.whole.TableCalled(op.Table())
	if t == nil {
		return now, given
	}
	now, given = Showing{table: t}, Showing{table: t, over: map[int]row.Cell{}}
	if _, key := r.keyOf(op); key != nil {
		now.data = r.find(t, key)
	}
	for name, literal := range op.Row { // one that does not fit its column leaves the others
		cells, _, _ := parseCells(t, protocol.Op{Row: map[string]json.RawMessage{name: literal}, Types: op.Types})
		maps.Copy(given.over, cells)
	}
	return now, given
}
