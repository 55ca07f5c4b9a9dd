package replica

import (
	"errors"
	"fmt"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// ErrNotSeen says that the replica lacks a row, or a value of it.
var ErrNotSeen = errors.New("a condition needs a value that this client has not seen")

// writtenItem is the same for keys that are equal, however they are spelled.
func writtenItem(t *row.Table, data row.Row) Item {
	return Item{t.ID, string(appendGroupKey(nil, t, t.Key, data))}
}

// premises are the values that pending writes expect of a row, in the columns that they leave alone. Those writes hide what
// others have done to the row since, so a newer version under them is none that the user has seen.
type premises map[int]row.Cell

type writtenCell struct {
	Item
	column int
}

func (tx *Tx) noteWritten(t *row.Table, data row.Row, op protocol.Op, given map[int]row.Cell) {
	r, item := tx.replica, writtenItem(t, data)
	if r.written == nil {
		r.written = map[Item]premises{}
	}
	if _, has := r.written[item]; !has || op.Insert != "" || op.Delete != "" {
		r.written[item] = nil
	}
	if op.Insert != "" {
		return
	} else if tx.sets == nil {
		tx.sets = map[writtenCell]bool{}
	}
	for column := range given {
		delete(r.written[item], column)
		tx.sets[writtenCell{item, column}] = true
	}
}

// notePremises takes a condition, which follows the other operations of its write.
func (tx *Tx) notePremises(op protocol.Op) {
	r := tx.replica
	t, key := r.keyOf(op)
	if key == nil {
		return
	}
	item := writtenItem(t, key)
	if known, written := r.written[item]; !written {
		return
	} else if known == nil {
		r.written[item] = premises{}
	}
	expected, _, _ := parseCells(t, op) // one that no longer fits its table gives none
	for column, cell := range expected {
		if !tx.sets[writtenCell{item, column}] {
			r.written[item][column] = cell
		}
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

// IsWritten reports whether a pending write names the row that an operation does, be that held or not.
func (r *Replica) IsWritten(op protocol.Op) bool {
	t, key := r.keyOf(op)
	if key == nil {
		return false
	}
	_, written := r.written[writtenItem(t, key)]
	return written
}

// Seen returns the key and some columns of the row that an operation names, as Row.Get gives them. A pending row has the
// constant defaults that it was left to, and its premises.
func (r *Replica) Seen(op protocol.Op, columns []string) (map[string]any, error) {
	var shown row.Row
	t, key := r.keyOf(op)
	if key != nil {
		shown = r.find(t, key)
	}
	if shown == nil {
		return nil, fmt.Errorf("%w: it has no such row of %s", ErrNotSeen, op.Table())
	}
	seen := map[string]any{}
	for _, column := range t.Key {
		seen[t.Columns[column].Name] = value(t.Type(column), shown.Cell(column))
	}
	for _, name := range columns {
		switch column := t.ColumnCalled(name); {
		case column < 0 || name == "":
			return nil, fmt.Errorf("%w: %s has no synced column %q", ErrNotSeen, t.Name, name)
		case t.Families() != 0 && t.FamiliesIn(shown)&t.FamilyOf(column) == 0:
			return nil, fmt.Errorf("%w: %s.%s is hidden, or no open query has it", ErrNotSeen, t.Name, name)
		case r.absent.isUnknown(t, shown, column):
			return nil, fmt.Errorf("%w: Postgres has yet to make %s.%s", ErrNotSeen, t.Name, name)
		default:
			cell, expected := r.written[writtenItem(t, key)][column]
			if !expected {
				cell = shown.Cell(column)
			}
			seen[name] = value(t.Type(column), cell)
		}
	}
	return seen, nil
}
