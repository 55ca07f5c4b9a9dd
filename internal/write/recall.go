package write

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/protocol"
)

// Postgres remembers the ids of a client's latest writes that made any. A client asks only for those of its last 500, and of
// the writes that were pending when the asking one was made.
const (
	blocksKept       = 500 + 2*protocol.MaxPendingWrites
	blocksKeptQueued = 20_000 // while a queue is being sent, which has at most 10,000 writes
	forgetIDsEvery   = 256    // writes
)

// firstIDs returns what levada.keep_result needs to know of a mutator's temporary ids.
func firstIDs(write *protocol.Write) []byte {
	first := map[string]any{}
	for table, id := range write.FirstIDs() {
		first[table] = id
	}
	if write.Guessed != nil {
		counts, afterRead := map[string]int{}, map[string]bool{}
		for _, row := range protocol.GuessedRows(write.Guessed) {
			if counts[row.Table]++; row.Firm != nil {
				afterRead[row.Table] = true
			}
		}
		first[""] = map[string]any{"rows": counts, "read": afterRead}
	}
	if len(first) == 0 {
		return nil
	}
	text, _ := json.Marshal(first) // cannot fail
	return text
}

// withBody returns a write with its unresolved body in the place of its own.
func withBody(write protocol.Write, u *protocol.Unresolved) *protocol.Write {
	write.Ops, write.Mutator, write.Args, write.Hints = u.Ops, u.Mutator, u.Args, u.Hints
	write.Block, write.Tables, write.Unresolved, write.Lacks = u.Block, u.Tables, nil, nil
	write.Guessed = u.Guessed
	return &write
}

// resolve returns the write that is to run. That is its unresolved body, if Postgres has a real id for each temporary one
// in it. Otherwise it is the write itself, whose own operations the client has made so that they are rejected.
func (w *Writer) resolve(ctx context.Context, owner string, p pending, patient bool) (*protocol.Write, error) {
	u := p.write.Unresolved
	if u == nil {
		return p.write, nil
	}
	blocks := slices.Concat([]int64{0}, u.Uses, p.write.Lacks) // never JSON's null
	slices.Sort(blocks)
	list, _ := json.Marshal(blocks) // cannot fail
	recall := statement{sql: "SELECT levada.recall_ids($1, $2)", args: [][]byte{[]byte(owner), list}}
	r := w.pool.run(ctx, attempt{user: p.user(), patient: patient, statements: []statement{w.history.expectLedger(), recall}})
	var real map[string]string
	if r.err == nil {
		r.err = json.Unmarshal([]byte(r.verdict), &real)
	}
	if r.err != nil {
		return p.write, r.err
	}

	missing := false
	replace := func(id []byte) []byte {
		temporary, _ := strconv.ParseInt(string(id), 10, 64) // it has 16 digits
		if _, used := slices.BinarySearch(blocks, temporary/protocol.IDsPerBlock); !used {
			return id
		}
		n, err := strconv.ParseInt(real[string(id)], 10, 64)
		missing = missing || err != nil
		return strconv.AppendInt(nil, n, 10)
	}
	resolved := withBody(*p.write, u)
	resolved.Args, resolved.Ops = protocol.ReplaceIDs(u.Args, replace), slices.Clone(u.Ops)
	for i, op := range resolved.Ops {
		resolved.Ops[i].Row = maps.Clone(op.Row)
		for column, value := range op.Row {
			resolved.Ops[i].Row[column] = protocol.ReplaceIDs(value, replace)
		}
	}
	if missing {
		return p.write, nil
	}
	return resolved, nil
}
