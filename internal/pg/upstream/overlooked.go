package upstream

import (
	"cmp"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// command is a row of levada.touched: a DDL whose event trigger could read only its transaction's snapshot.
type command struct {
	Objects []uint32 // the tables and types that it has touched; nil if that may be any
	Next    uint64   // the snapshot shows the transactions before this one; 0 if the trigger has failed
	Open    []uint64 // the transactions before Next that it does not show

	Added *addition // all that the row has, if it is that of a new partition
}

// saw reports whether the trigger, which ran in the transaction own, could read a note.
func (c *command) saw(n *note, own uint32) bool {
	return c.Next != 0 && (uint32(n.Writer) == own || n.Writer < c.Next && !slices.Contains(c.Open, n.Writer))
}

func (c *command) touches(shape *tableShape) bool {
	return c.Objects == nil || slices.ContainsFunc(c.Objects, func(oid uint32) bool {
		_, typed := shape.column(func(column columnShape) bool { return column.OID == oid })
		return typed || shape.OID == oid || shape.leaf(oid) != nil
	})
}

// hideOverlooked hides each table that a command has touched without seeing its note, until the next note, which the
// reconciler then asks for. The trigger compared such a table with an older note or with none, so its silence means nothing.
func (d *decoder) hideOverlooked(c *command) {
	entries := cmp.Or(d.draft, d.state).Entries
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		n := entries[name].Note
		if !c.saw(&n, d.xid) && name != row.Ledger().Name && c.touches(&n.Shape) {
			d.drafted().doubt(name, n.Shape.Key)
		}
	}
}
