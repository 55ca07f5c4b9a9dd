package replica

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A pending row may have values that only Postgres knows: a trigger's, or those of a row that an upsert meets. A
// program that cannot tell Absent from NULL is given a stand-in there, which is the column's constant default or NULL.

// StandIns returns the names to which an operation gives just the stand-in for a value that the replica lacks.
func (r *Replica) StandIns(op protocol.Op) (names []string) {
	if op.Update == "" && op.Upsert == "" || len(r.absent.undo) == 0 {
		return nil
	}
	t, key := r.keyOf(op)
	if key == nil || r.find(t, key) == nil {
		return nil
	}
	shown := r.find(t, key)
	unknown := r.absent.unknown(t, shown)
	if len(unknown) == 0 {
		return nil
	}
	given, _, _ := parseCells(t, op) // a node rejects one that does not fit
	for name := range op.Row {
		column := t.ColumnCalled(name)
		cell, has := given[column]
		if has && slices.Contains(unknown, column) && cell.Same(standInOf(t, shown, column)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func standInOf(t *row.Table, data row.Row, column int) row.Cell {
	if row.IsComputed(column) || !isConstantDefault(t, column, data.Cell(column)) {
		return nil
	}
	return data.Cell(column)
}

// HasStandIn reports whether the program was given one for a column.
func (r Row) HasStandIn(name string) bool {
	return r.reading != nil && slices.ContainsFunc(r.reading.columns, func(c readColumn) bool {
		return c.Name == name && !c.Absent && !r.has(c.place)
	})
}
