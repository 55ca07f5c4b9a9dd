package replica

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// ErrNotSeen says that the replica lacks a row, or a value of it.
var ErrNotSeen = errors.New("a condition needs a value that this client has not seen")

// writtenItem is the same for keys that are equal, however they are spelled.
func writtenItem(t *row.Table, data row.Row) Item {
	return Item{t.ID, string(appendGroupKey(nil, t, t.Key, data))}
}

// Span has the writes that are pending at some moment: those whose refs are above After, up to Last.
type Span struct{ After, Last uint64 }

// Sight is a value that the app has been shown, as Row.Get gives it, with the label of its type.
type Sight struct {
	Value any
	Type  string
}

func sightOf(t *row.Table, column int, cell row.Cell) Sight {
	return Sight{value(t.Type(column), cell), t.Type(column).Label()}
}

// Edit is what one of a write's operations or conditions says of its row.
type Edit struct {
	Item
	Op       protocol.Op
	Replaces bool     // it is an insert or a delete
	Expects  bool     // it is a condition
	After    []string // as in that

	table *row.Table
	cells map[int]row.Cell
	found row.Row
}

// Found returns the value that its row had in a column before it.
func (e Edit) Found(name string) (Sight, bool) {
	t := e.table
	if e.found == nil {
		return Sight{}, false
	}
	column := t.ColumnCalled(name)
	if column < 0 || t.Families() != 0 && t.FamiliesIn(e.found)&t.FamilyOf(column) == 0 {
		return Sight{}, false
	}
	return sightOf(t, column, e.found.Cell(column)), true
}

// Compares reports whether it is a condition on more than its row's key.
func (e Edit) Compares() bool { return e.Expects && len(e.cells) > len(e.table.Key) }

// WithoutFound lets go of that row.
func (e Edit) WithoutFound() Edit {
	e.found = nil
	return e
}

// MayHaveGiven reports whether a copy of a row has a value that an operation changed, and that is either compared or is not
// the row's present one. The copy is in the form of an operation.
func (r *Replica) MayHaveGiven(op, copied protocol.Op, compared []string) bool {
	t, key := r.keyOf(op)
	if key == nil {
		return false
	}
	given, _, _ := parseCells(t, op)
	now, gave := r.find(t, key), false
	for name, literal := range copied.Row {
		column := t.ColumnCalled(name)
		cell, gives := given[column]
		if !gives || slices.Contains(t.Key, column) {
			continue
		}
		has, _, err := parseCells(t, protocol.Op{Row: map[string]json.RawMessage{name: literal}, Types: copied.Types})
		same, isCompared := err == nil && cell.Same(has[column]), slices.Contains(compared, name)
		if isCompared && !same {
			return false
		}
		gave = gave || same && !slices.Contains(op.Same, name) && (isCompared || now == nil || !cell.Same(now.Cell(column)))
	}
	return gave
}

// Outdates reports whether a copy of a row has another value in a compared column than one of a write's conditions expects.
// If that write is pending, the value has come beneath it, with a change that the write hides.
func Outdates(copied protocol.Op, compared []string, write []Edit) bool {
	return slices.ContainsFunc(write, func(e Edit) bool {
		return e.Expects && slices.ContainsFunc(compared, func(name string) bool {
			column := e.table.ColumnCalled(name)
			expected, expects := e.cells[column]
			has, _, err := parseCells(e.table, protocol.Op{Row: map[string]json.RawMessage{name: copied.Row[name]}, Types: copied.Types})
			return expects && err == nil && !expected.Same(has[column])
		})
	})
}

// Gives returns the value that it sets or expects in a column.
func (e Edit) Gives(name string) (Sight, bool) {
	column := e.table.ColumnCalled(name)
	cell, given := e.cells[column]
	if !given {
		return Sight{}, false
	}
	return sightOf(e.table, column, cell), true
}

// Bytes is about how much memory it takes.
func (e Edit) Bytes() int {
	n := 256 + 16*len(e.After) + len(e.found)
	for _, cell := range e.cells {
		n += len(cell)
	}
	return n
}

func (tx *Tx) noteWritten(t *row.Table, data, old row.Row, op protocol.Op, given map[int]row.Cell) {
	r, item := tx.replica, writtenItem(t, data)
	if r.written == nil {
		r.written = map[Item]bool{}
	}
	r.written[item] = true
	tx.Edits = append(tx.Edits, Edit{Item: item, Op: op, Replaces: op.Insert != "" || op.Delete != "", table: t, cells: given, found: old})
}

func (tx *Tx) noteCondition(op protocol.Op) {
	if t, key := tx.replica.keyOf(op); key != nil {
		cells, _, _ := parseCells(t, op) // one that no longer fits its table gives none
		tx.Edits = append(tx.Edits, Edit{Item: writtenItem(t, key), Op: op, Expects: true, After: op.After, table: t, cells: cells})
	}
}

// keyOf returns a row that has only the key which an operation gives, or nil if that does not fit a table.
func (r *Replica) keyOf(op protocol.Op) (*row.Table, row.Row) {
	t := r.whole.TableCalled(op.Table())
	if t == nil {
		return nil, nil
	}
	key := map[int]row.Cell{}
	given := row.ByColumn(t, op.Row)
	for _, column := range t.Key {
		if key[column], _ = t.Type(column).ParseJSON(given[column]); key[column] == nil {
			return nil, nil
		}
		key[column] = t.Columns[column].Fitted(key[column])
	}
	return t, merge(t, nil, key)
}

// ItemOf names the row of an operation, unless that does not fit a table.
func (r *Replica) ItemOf(op protocol.Op) (Item, bool) {
	t, key := r.keyOf(op)
	if key == nil {
		return Item{}, false
	}
	return writtenItem(t, key), true
}

// OnlyKey returns an operation without the values outside its key, and whether it has a key that fits its table.
func (r *Replica) OnlyKey(op protocol.Op) (protocol.Op, bool) {
	t, key := r.keyOf(op)
	op.Row, op.Types = maps.Clone(op.Row), maps.Clone(op.Types)
	for name := range op.Row {
		if key != nil && !slices.Contains(t.Key, t.ColumnCalled(name)) {
			delete(op.Row, name)
		}
	}
	maps.DeleteFunc(op.Types, func(name, _ string) bool { return op.Row[name] == nil })
	return op, key != nil
}

// IsWritten reports whether a pending write names the row that an operation does, be that held or not.
func (r *Replica) IsWritten(op protocol.Op) bool {
	item, fits := r.ItemOf(op)
	return fits && r.written[item]
}

// Seen returns a column of the row that an operation names. A pending row has the constant defaults that it was left to.
func (r *Replica) Seen(op protocol.Op, name string) (Sight, error) {
	var shown row.Row
	t, key := r.keyOf(op)
	if key != nil {
		shown = r.find(t, key)
	}
	if shown == nil {
		return Sight{}, fmt.Errorf("%w: it has no such row of %s", ErrNotSeen, op.Table())
	}
	switch column := t.ColumnCalled(name); {
	case column < 0 || name == "":
		return Sight{}, fmt.Errorf("%w: %s has no synced column %q", ErrNotSeen, t.Name, name)
	case t.Families() != 0 && t.FamiliesIn(shown)&t.FamilyOf(column) == 0:
		return Sight{}, fmt.Errorf("%w: %s.%s is hidden, or no open query has it", ErrNotSeen, t.Name, name)
	case r.absent.isUnknown(t, shown, column):
		return Sight{}, fmt.Errorf("%w: Postgres has yet to make %s.%s", ErrNotSeen, t.Name, name)
	default:
		return sightOf(t, column, shown.Cell(column)), nil
	}
}

// Seen returns a stored column's value as the replica had it, if the row has one.
func (r Row) Seen(name string) (Sight, bool) {
	if r.query == nil || name == "" {
		return Sight{}, false
	}
	t := r.query.Table
	column := t.ColumnCalled(name)
	if column < 0 || !r.has(column) {
		return Sight{}, false
	}
	return sightOf(t, column, r.data.Cell(column)), true
}

// Pending returns the writes that were pending when the row was first answered with its values.
func (r Row) Pending() Span {
	if r.pending == nil {
		return Span{}
	}
	return *r.pending
}

// HasSameValues reports whether two rows of one table show the same, apart from their related rows.
func (r Row) HasSameValues(other Row) bool {
	return bytes.Equal(r.data, other.data) && slices.Equal(r.absent, other.absent)
}

// RowsOf yields the rows of an answer, at any depth, that an operation names.
func (r *Replica) RowsOf(answer []Row, op protocol.Op) iter.Seq[Row] {
	t, key := r.keyOf(op)
	var wanted, buffer []byte
	if key != nil {
		wanted = appendGroupKey(nil, t, t.Key, key)
	}
	var visit func([]Row, *Reading, func(Row) bool) bool
	visit = func(rows []Row, reading *Reading, yield func(Row) bool) bool {
		for _, shown := range rows {
			shown.reading = cmp.Or(shown.reading, reading)
			// An answer may be from before a migration, and an aggregate's table has no name.
			if own := shown.query.Table; own.ID == t.ID && own.Name != "" {
				if buffer = appendGroupKey(buffer[:0], own, own.Key, shown.data); bytes.Equal(buffer, wanted) && !yield(shown) {
					return false
				}
			}
			for i, related := range shown.related {
				if !visit(related, shown.reading.ofRelation(i), yield) {
					return false
				}
			}
		}
		return true
	}
	return func(yield func(Row) bool) { _ = key != nil && visit(answer, nil, yield) }
}

// ItemsOf calls note for each row of an answer, at any depth.
func ItemsOf(answer []Row, note func(Item)) {
	for _, shown := range answer {
		if t := shown.query.Table; t.Name != "" {
			note(writtenItem(t, shown.data))
		}
		for _, related := range shown.related {
			ItemsOf(related, note)
		}
	}
}
