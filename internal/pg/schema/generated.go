package schema

import (
	"slices"
	"strings"
)

// Before version 18, Postgres leaves generated columns out of the replication stream. So a table that has one gets the
// row trigger levada_generated, which follows each insert and update with a message in the same transaction, holding the
// row's key and its generated values. The change itself leaves those columns as they were, or NULL in a new row, and the
// message becomes a second update that sets them. Nodes show only whole transactions, so nobody sees the step between.
//
// The trigger is part of a table's shape. While it is missing or disabled, or names other columns, the generated columns
// are not served. The reconciler then creates it, and they are backfilled like any new column.

// emitted describes that trigger on one leaf.
type emitted struct {
	Arguments []byte // the names of the columns that it sends, each ended by a zero byte
	Prefix    string // of its messages
	Trace     string // the transaction that last made or enabled it
}

func (e *emitted) Columns() []string {
	if e == nil {
		return nil
	}
	return strings.Split(strings.TrimSuffix(string(e.Arguments), "\x00"), "\x00")
}

// emits reports whether a trigger that works sends the column, with the key, for every row of the table.
func (t *TableShape) emits(column string) bool {
	return !slices.ContainsFunc(t.Leaves, func(l LeafShape) bool {
		sent := l.Emitted.Columns()
		unsent := func(name string) bool { return !slices.Contains(sent, name) }
		gone := func(name string) bool { return t.Named(name).Number == 0 }
		return unsent(column) || slices.ContainsFunc(t.Key, unsent) || slices.ContainsFunc(sent, gone)
	})
}

// TriggerColumns returns the columns that the table's trigger should send, or nil if it needs none.
func (n *Note) TriggerColumns() (columns []string) {
	for _, c := range n.Shape.Columns {
		if c.Generated && !c.Virtual && !c.Type.PrintsNames() && n.admits(c.Name) {
			columns = append(columns, c.Name)
		}
	}
	if columns == nil {
		return nil
	}
	return slices.Concat(n.Shape.Key, columns)
}
