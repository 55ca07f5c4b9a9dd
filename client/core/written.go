package core

import (
	"bytes"
	"slices"

	"github.com/levada-sync/levada/protocol"
)

// asShown shows all pending writes, and returns an operation with the ids under which its rows are shown.
func (ws *writes) asShown(op protocol.Op) protocol.Op {
	ws.showAll()
	w := pendingWrite{Ops: cloneOps([]protocol.Op{op})}
	ws.resolve(&w)
	return w.Ops[0]
}

// IsPending reports whether a pending write names the row whose key an operation has.
func (c *Core) IsPending(key protocol.Op) bool {
	ws := &c.writes
	if key = ws.asShown(key); ws.synced.replica != nil {
		return ws.synced.replica.IsWritten(key)
	}
	names := func(op protocol.Op) bool { // there is no schema yet, by which to read the values
		for column, literal := range key.Row {
			if !bytes.Equal(op.Row[column], literal) {
				return false
			}
		}
		return op.Table() == key.Table()
	}
	return slices.ContainsFunc(ws.pending, func(w pendingWrite) bool { return slices.ContainsFunc(w.Ops, names) })
}
