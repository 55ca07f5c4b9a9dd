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
	Next    uint64   // the snapshot shows the transactions before this one,
	Open    []uint64 // but for these
}

func (c *command) saw(xid uint64) bool { return xid < c.Next && !slices.Contains(c.Open, xid) }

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
		seen := c.saw(n.Writer) || uint32(n.Writer) == d.xid
		if !seen && name != row.Ledger().Name && c.touches(&n.Shape) {
			d.drafted().doubt(name, n.Shape.Key)
		}
	}
}
