package replica

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Tx is one pending write, as it is laid on the replica. It is valid only during the call that receives it.
type Tx struct {
	// Now stands in for a time that Postgres has yet to make.
	Now time.Time
	// Edits has what the write has done so far.
	Edits []Edit

	replica *Replica
	claims  Values
}

// Try lays a pending write on the rows shown. If it fails or panics, nothing of it is shown.
func (r *Replica) Try(claims Values, write func(*Tx) error) (err error) {
	mark, unknowns, guesses := len(r.undo), len(r.unknowns.all), len(r.unknowns.guesses)
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v", p)
		}
		if err != nil {
			r.rewind(mark)
			r.unknowns.rewind(unknowns, guesses)
		}
	}()
	return write(&Tx{replica: r, claims: claims})
}

// Query answers a query from the rows shown, this write's own changes included.
func (tx *Tx) Query(text []byte, params Values) ([]Row, error) {
	q, err := tx.replica.Compile(text, params, tx.claims)
	if err != nil {
		return nil, err
	}
	q.Complete = q.HasStatements && slices.ContainsFunc(tx.replica.CompleteQueries(), q.isSame)
	rows := tx.replica.Answer(q, nil)
	tx.replica.noteRead(q, rows)
	return rows, nil
}

// Apply guesses what Postgres will make of a row operation. A column that a new row leaves out is Absent,
// since only Postgres knows its value. An operation has no effect if it leaves out part of the key, or updates a row
// that is not held: the row may well exist, outside the replica. So may a table or a column that the replica lacks,
// if Postgres has been migrated since, and the rest of the write is shown without it.
func (tx *Tx) Apply(op protocol.Op) error {
	r := tx.replica
	name := op.Table()
	t := r.whole.TableCalled(name)
	if t == nil {
		return nil
	} else if op.Expect != "" {
		tx.noteCondition(op)
		return nil
	}
	given, zoneless, err := parseCells(t, op)
	if err != nil {
		return err
	}
	for _, column := range t.Key {
		if given[column] == nil {
			return nil
		}
	}
	next := merge(t, nil, given)
	old := r.find(t, next)
	tx.noteWritten(t, next, old, op, given)
	known := func(data row.Row) row.Row {
		if data == nil {
			return nil
		}
		return r.absent.known(t, data)
	}
	knownBefore := known(old)
	if op.Insert == "" {
		r.noteUnseen(t, op, given, old)
	} else {
		r.unknowns.noteInsert(t, op, next)
	}
	r.unknowns.noteRespelled(t, given, old)
	switch {
	case old == nil && (op.Insert != "" || op.Upsert != ""):
		r.leaveOut(t, next, allColumns(t), given)
		r.absent.upserted[itemOf(t, next)] = op.Upsert != ""
		r.guess(t, nil, merge(t, merge(t, placeholders(t, tx.Now), zoneless), given))
	case old == nil:
	case op.Insert != "":
		return fmt.Errorf("%s already has a row with this key", name)
	case op.Delete != "":
		r.guess(t, old, nil)
	default:
		for _, column := range t.Key { // an equal key can be spelled differently, and the row keeps its own
			delete(given, column)
		}
		r.leaveOut(t, old, r.unknownAfter(t, old, given, zoneless), given)
		r.guess(t, old, merge(t, merge(t, old, zoneless), given))
	}
	shown := r.find(t, next)
	if shown != nil {
		r.noteShown(t, shown)
	}
	r.unknowns.noteGuess(t, shift{old, shown}, knownBefore, known(shown))
	return nil
}

// leaveOut notes which of a row's unknown columns stay absent after the edit that comes next. That edit may change no
// byte, as when it gives NULL to an absent column, so the row is touched here.
func (r *Replica) leaveOut(t *row.Table, data row.Row, unknown []int, given map[int]row.Cell) {
	if len(unknown) == 0 {
		return
	}
	left := slices.DeleteFunc(slices.Clone(unknown), func(column int) bool {
		_, has := given[column]
		return has && t.Columns[column].Sources == nil
	})
	r.absent.set(len(r.undo), t, data, left)
	r.touched = append(r.touched, touch{t.ID, data})
}

// unknownAfter returns a row's absent columns, and the generated ones of which an update changes a source.
func (r *Replica) unknownAfter(t *row.Table, old row.Row, given, zoneless map[int]row.Cell) []int {
	changes := func(source string) bool {
		column := t.Column(source)
		cell, has := given[column]
		_, lacksZone := zoneless[column]
		return has && !reflect.DeepEqual(cell, old.Cell(column)) || lacksZone
	}
	absent := slices.Concat(r.absent.of(t, old), slices.Collect(maps.Keys(zoneless)))
	return slices.DeleteFunc(allColumns(t), func(column int) bool {
		return !slices.Contains(absent, column) && !slices.ContainsFunc(t.Columns[column].Sources, changes)
	})
}

func allColumns(t *row.Table) []int {
	columns := make([]int, len(t.Columns))
	for i := range columns {
		columns[i] = i
	}
	return columns
}

// find returns the row whose key equals that of another row, or nil.
func (r *Replica) find(t *row.Table, like row.Row) row.Row {
	if !slices.ContainsFunc(t.Key, func(column int) bool { return !t.Type(column).Canonical() }) {
		return r.get(t, t.AppendKey(nil, like))
	}
	if same := r.group(t, t.Key, appendGroupKey(nil, t, t.Key, like)); len(same) > 0 {
		return same[0]
	}
	return nil
}

// parseCells sets apart the columns whose times have no offset. Postgres reads those in its own zone, so they are Absent,
// and the same times in UTC stand in for them.
func parseCells(t *row.Table, op protocol.Op) (cells, zoneless map[int]row.Cell, _ error) {
	cells, zoneless = make(map[int]row.Cell, len(op.Row)), map[int]row.Cell{}
	for name, literal := range op.Row {
		column := t.ColumnCalled(name)
		if column < 0 {
			continue
		}
		literal, err := t.Type(column).WrittenFor(op.Types[name], literal)
		if err == nil {
			cells[column], err = t.Type(column).ParseJSON(literal)
		}
		if errors.Is(err, row.ErrNoOffset) {
			zoneless[column] = inUTC(t.Type(column), literal)
			delete(cells, column)
		} else if err != nil {
			return nil, nil, fmt.Errorf("%s.%s: %w", t.Name, name, err)
		} else {
			cells[column] = t.Columns[column].Fitted(cells[column])
		}
	}
	return cells, zoneless, nil
}

// inUTC reads a time that has no offset, or an array of times, as in UTC. NULL stands in for any other value.
func inUTC(t *row.Type, literal []byte) row.Cell {
	plain := &row.Type{Kind: row.Timestamp, Name: "timestamp"}
	if t.Kind == row.Array {
		plain = &row.Type{Kind: row.Array, Elem: plain}
	}
	cell, _ := plain.ParseJSON(literal)
	return cell
}

// merge returns the old row, or a row of NULLs if there is none, with the given cells in place of its own.
func merge(t *row.Table, old row.Row, given map[int]row.Cell) row.Row {
	var merged row.Row
	for column := range t.Columns {
		cell, ok := given[column]
		if !ok && old != nil {
			cell = old.Cell(column)
		}
		merged = merged.Append(cell)
	}
	return merged
}
