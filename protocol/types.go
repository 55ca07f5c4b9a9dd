package protocol

import (
	"cmp"
	"maps"
)

// Table returns the name of the operation's table.
func (op Op) Table() string { return cmp.Or(op.Insert, op.Update, op.Upsert, op.Delete) }

// ValueTypes gathers the Types of a write's operations, by table.
type ValueTypes map[string]map[string]string

// Next returns the write's next operation with all the Types that hold for it. Those are valid until the following call.
func (v ValueTypes) Next(op Op) Op {
	if known := v[op.Table()]; known != nil {
		maps.Copy(known, op.Types)
	} else {
		v[op.Table()] = maps.Clone(op.Types)
	}
	op.Types = v[op.Table()]
	return op
}
