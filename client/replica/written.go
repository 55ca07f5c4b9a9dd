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

func (r *Replica) noteWritten(t *row.Table, data row.Row) {
	if r.written == nil {
		r.written = map[Item]bool{}
	}
	r.written[writtenItem(t, data)] = true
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
	return key != nil && r.written[writtenItem(t, key)]
}

// Seen returns the key and some columns of the row that an operation names, as Row.Get gives them. A pending row has the
// constant defaults that it was left to.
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
			seen[name] = value(t.Type(column), shown.Cell(column))
		}
	}
	return seen, nil
}
