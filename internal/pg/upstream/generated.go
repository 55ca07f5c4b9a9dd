package upstream

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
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

func (e *emitted) columns() []string {
	if e == nil {
		return nil
	}
	return strings.Split(strings.TrimSuffix(string(e.Arguments), "\x00"), "\x00")
}

// emits reports whether a trigger that works sends the column, with the key, for every row of the table.
func (t *tableShape) emits(column string) bool {
	return !slices.ContainsFunc(t.Leaves, func(l leafShape) bool {
		sent := l.Emitted.columns()
		unsent := func(name string) bool { return !slices.Contains(sent, name) }
		gone := func(name string) bool { return t.named(name).Number == 0 }
		return unsent(column) || slices.ContainsFunc(t.Key, unsent) || slices.ContainsFunc(sent, gone)
	})
}

// triggerColumns returns the columns that the table's trigger should send, or nil if it needs none.
func (n *note) triggerColumns() (columns []string) {
	for _, c := range n.Shape.Columns {
		if c.Generated && !c.Virtual && !c.Type.printsNames() && n.admits(c.Name) {
			columns = append(columns, c.Name)
		}
	}
	if columns == nil {
		return nil
	}
	return slices.Concat(n.Shape.Key, columns)
}

const generatedPrefix = "levada.generated "

// generatedValues is a message of the trigger. It has no values if the trigger failed.
type generatedValues struct {
	Leaf   uint32
	Values map[string]*string
}

var errUnsent = errors.New("the trigger did not send a column")

// generated turns a message of the trigger into an update of each table that has the leaf's rows.
func (d *decoder) generated(prefix string, content []byte) error {
	var sent generatedValues
	if err := d.settle(); err != nil || len(content) > maxValueBytes || json.Unmarshal(content, &sent) != nil {
		return err // or else the message is forged
	}
	r := d.relations[sent.Leaf]
	for _, name := range d.state.namesOf(sent.Leaf) {
		leaf := d.state.Entries[name].Note.Shape.leaf(sent.Leaf)
		if r != nil && leaf != nil && leaf.Emitted != nil && leaf.Emitted.Prefix == prefix {
			return d.addOps(sent.Leaf, r, func(t *target) error { return d.makeGeneratedOp(t, sent.Values) })
		}
	}
	return nil
}

func (d *decoder) makeGeneratedOp(t *target, values map[string]*string) (err error) {
	op := &t.op
	*op = row.Op{Table: t.table.ID, Row: op.Row[:0], Kept: op.Kept[:0]}
	firstGenerated := slices.IndexFunc(t.table.Columns, func(c row.Column) bool { return c.Generated })
	if firstGenerated < 0 {
		return nil
	}
	for column, c := range t.table.Columns {
		isKey := slices.Contains(t.table.Key, column)
		value, sent := values[c.Name]
		switch {
		case !c.Generated && !isKey:
			op.Row, op.Kept = op.Row.Append(nil), append(op.Kept, column)
		case !sent || isKey && value == nil:
			err = errUnsent
		case value == nil:
			op.Row = op.Row.Append(nil)
		default:
			op.Row, err = appendText(op.Row, &c.Type, append([]byte{}, *value...))
		}
		if err != nil && isKey { // only the generated columns are in doubt, and each is given up in its turn
			return d.misfit(t.table, firstGenerated, err)
		} else if err != nil {
			return d.misfit(t.table, column, err)
		}
	}
	op.Kind = row.Update
	return nil
}
