package store

import (
	"bytes"
	"fmt"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/invariants"
)

// This file has the checks that the build tag "invariants" switches on. With that tag a reader also lends only copies
// of rows, and poisons them when it is closed; see reader.lend.

// checkRetained panics if a snapshot is used after its last owner has released it. Its memory may have been unmapped by
// then, but only a flush or a merge at the wrong moment would show that.
func (s *snapshot) checkRetained() {
	if invariants.Enabled && s.owners.Load() <= 0 {
		panic("store: a snapshot was used after it had been released")
	}
}

// checkTick panics unless the tick's changes tell the truth about its snapshot: each new row is there, with its version,
// under its key and in each index that should have it, and no row that left is. Views are kept from the changes and refilled from the
// snapshot, so a disagreement would give a wrong answer long afterwards.
func checkTick(tick Tick) {
	if !invariants.Enabled {
		return
	}
	r := tick.Snapshot.Reader()
	var wrong error
	for i := 0; i < len(tick.Changes) && wrong == nil; i++ {
		wrong = checkChange(r, tick.Changes[i])
	}
	if damage := r.Close(); wrong != nil && damage == nil { // a read that fails finds nothing, and is reported as damage
		panic(fmt.Sprintf("store: at version %d, %v", tick.Version, wrong))
	}
}

func checkChange(r Reader, c Change) error {
	t := c.Table
	if c.New.Row == nil {
		// Another change may have put a row there whose key is equal but spelled differently, as 1.0 and 1.00 are.
		found, ok := r.Get(t, t.Indexes[0].AppendSortKey(nil, c.Old.Row))
		if ok && SameKeyBytes(t, found.Row, c.Old.Row) {
			return fmt.Errorf("a deleted row of %s is still in the snapshot", t.Name)
		}
		return nil
	}
	found, _ := r.Get(t, t.Indexes[0].AppendSortKey(nil, c.New.Row))
	if found.Version != c.New.Version || !bytes.Equal(found.Row, c.New.Row) {
		return fmt.Errorf("a changed row of %s is not in the snapshot as the tick has it", t.Name)
	}
	for _, x := range r.Indexes(t) {
		if x.Has(c.New.Row) && !isAloneIn(r, x, c.New.Row) {
			return fmt.Errorf("index %d of %s does not have a changed row exactly once", x.Number, t.Name)
		}
	}
	return nil
}

func isAloneIn(r Reader, x *row.Index, want row.Row) bool {
	key := x.AppendSortKey(nil, want)
	rows := r.Scan(x, key, append(bytes.Clone(key), pastAll...), false)
	defer rows.Close()
	found, _ := rows.Next()
	_, another := rows.Next()
	return bytes.Equal(found.Row, want) && !another
}
