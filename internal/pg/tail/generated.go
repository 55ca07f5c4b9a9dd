package tail

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/row"
)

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
	if err := d.settle(); err != nil || len(content) > cell.MaxValueBytes || json.Unmarshal(content, &sent) != nil {
		return err // or else the message is forged
	}
	r := d.relations[sent.Leaf]
	for _, name := range d.state.NamesOf(sent.Leaf) {
		leaf := d.state.Entries[name].Note.Shape.Leaf(sent.Leaf)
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
			op.Row, err = cell.AppendText(op.Row, &c.Type, append([]byte{}, *value...))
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
