package protocol

import (
	"cmp"
	"maps"
)

// Table returns the name of the operation's table.
func (op Op) Table() string { return cmp.Or(op.Insert, op.Update, op.Upsert, op.Delete, op.Expect) }

// ValueTypes gathers the Types and the Seen of a write's operations, by table.
type ValueTypes map[string]struct{ types, seen map[string]string }

// Next returns the write's next operation with all the Types and Seen that hold for it. Those are valid until the following call.
func (v ValueTypes) Next(op Op) Op {
	known := v[op.Table()]
	known.types, known.seen = gather(known.types, op.Types), gather(known.seen, op.Seen)
	v[op.Table()], op.Types, op.Seen = known, known.types, known.seen
	return op
}

func gather(known, more map[string]string) map[string]string {
	if known == nil {
		return maps.Clone(more)
	}
	maps.Copy(known, more)
	return known
}
