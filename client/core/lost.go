package core

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
)

// A restored sequence gives out the ids of lost rows again, so a write that was made on the old rows would reach other
// ones. A node judges that by the write's basis, unless it was resumed from a snapshot together with Postgres, and so knows
// of no loss. The ledger shows even then that the client's own inserts are lost.

// noteLostRows notes the inserts of the writes from an id on. Zero says that the node has named no such id.
func (ws *writes) noteLostRows(from uint64) {
	for _, made := range ws.madeIDs {
		id, err := strconv.ParseInt(made.Real, 10, 64)
		if err != nil || from == 0 || made.Former != "" || made.Write < from {
			continue
		}
		if ws.lost == nil {
			ws.lost = map[string][]int64{}
		}
		ws.lost[made.Table] = append(ws.lost[made.Table], id)
	}
}

// doomIfRowLost dooms a write that names a lost row by its real id.
func (ws *writes) doomIfRowLost(w *pendingWrite) {
	for _, op := range w.Ops {
		table := cmp.Or(op.Update, op.Upsert, op.Delete)
		lost, noted := ws.lost[table]
		if !noted || ws.held.replica == nil {
			continue
		}
		key, known := ws.held.replica.SoleKey(table)
		for column, value := range op.Row { // in a table that no query has used, any column may be the key
			id, err := strconv.ParseInt(string(bytes.Trim(value, `"`)), 10, 64)
			w.Doomed = w.Doomed || err == nil && (column == key || !known) && slices.Contains(lost, id)
		}
	}
}
