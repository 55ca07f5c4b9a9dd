package replica

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// MarkSame names, in each update and upsert, the columns that only repeat what the replica has synced and shows. A program may
// save a whole row, and Postgres may by then have another value in a column that the user cannot write.
func (r *Replica) MarkSame(ops []protocol.Op) {
	for i, op := range ops {
		if op.Update == "" && op.Upsert == "" {
			continue
		}
		t, key := r.keyOf(op)
		if key == nil {
			continue
		}
		names := make([]string, 0, len(op.Row))
		for name := range op.Row {
			names = append(names, name)
		}
		if names = repeated(t, op, names, r.find(t, key)); len(names) > 0 && len(r.undo) > 0 {
			names = repeated(t, op, names, r.withoutPending().find(t, key))
		}
		if slices.Sort(names); len(names) > 0 {
			ops[i].Same = names
		}
	}
}

// repeated keeps the names of the columns outside the key for which an operation gives the value that a row has.
func repeated(t *row.Table, op protocol.Op, names []string, data row.Row) []string {
	return slices.DeleteFunc(names, func(name string) bool {
		column := t.ColumnCalled(name)
		if data == nil || column < 0 || slices.Contains(t.Key, column) ||
			t.Families() != 0 && t.FamiliesIn(data)&t.FamilyOf(column) == 0 {
			return true
		}
		given, err := t.Type(column).ParseJSON(op.Row[name])
		return err != nil || !given.Same(data.Cell(column))
	})
}
