package replica

import (
	"errors"

	"github.com/levada-sync/levada/internal/row"
)

// Absent is the value of a column that a pending insert has left out, or an upsert of a row that the replica lacked.
// Only Postgres can tell what the column holds. Queries sort and filter the row as if that were its constant
// default, or else the present time, NULL, zero or an empty value. A column that a row does not show is Absent too.
type Absent struct{}

func (Absent) String() string { return "<absent>" }

// ErrAbsent says that an Absent value was used where it cannot be left out.
var ErrAbsent = errors.New("the row lacks the value, or Postgres has yet to make it: test Row.Has, and leave the value out")

// MarshalJSON fails, since any JSON would pass for a value.
func (Absent) MarshalJSON() ([]byte, error) { return nil, ErrAbsent }

// absences has the Absent columns of the pending rows. It is empty whenever the replica's undo list is.
type absences struct {
	columns map[Item][]int // no list ever changes
	undo    []absenceEdit

	// upserted has the rows that may exist outside the replica, with any values.
	upserted map[Item]bool
}

type absenceEdit struct {
	edits int // the length of the replica's undo list before it
	item  Item
	data  row.Row
	old   []int
}

func itemOf(t *row.Table, data row.Row) Item { return Item{t.ID, string(t.AppendKey(nil, data))} }

func (a *absences) of(t *row.Table, data row.Row) []int {
	if len(a.undo) == 0 {
		return nil
	}
	return a.columns[itemOf(t, data)]
}

func (a *absences) set(edits int, t *row.Table, data row.Row, columns []int) {
	if len(a.undo) == 0 {
		a.columns, a.upserted = map[Item][]int{}, map[Item]bool{}
	}
	item := itemOf(t, data)
	a.undo = append(a.undo, absenceEdit{edits, item, data, a.columns[item]})
	a.columns[item] = columns
}

// rewind goes back to when the replica had so many edits, and returns the rows that this changes.
func (a *absences) rewind(edits int) (changed []touch) {
	for last := len(a.undo) - 1; last >= 0 && a.undo[last].edits >= edits; last-- {
		e := a.undo[last]
		a.columns[e.item], a.undo = e.old, a.undo[:last]
		changed = append(changed, touch{e.item.Table, e.data})
	}
	return changed
}
