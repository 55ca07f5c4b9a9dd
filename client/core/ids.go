package core

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/protocol"
)

// A row whose id Postgres will make is shown under a temporary id, which later writes may use anywhere in their values
// or arguments. Such a write is sent only once the real id is known, and has taken the temporary one's place.

// Temporary ids have 16 digits. They are above the ids of a sequence, so a new row sorts last, as it will once it is
// saved. They fit in a double, as the TypeScript client's must.
const (
	leastTemporaryID = 5_000_000_000_000_000
	temporaryIDs     = 4_000_000_000_000_000
	idDigits         = 16

	// maxRememberedIDs is how many temporary ids of settled writes can still be used.
	maxRememberedIDs = 10_000
	// Older ids are still known to be temporary, by the spans in which they lie: about one for each run of the app.
	maxSpans   = 1000
	maxSpanGap = 1 << 16

	// maxIDGrowth is how much longer a real id can be than the temporary one.
	maxIDGrowth = len("-9223372036854775808") - idDigits
)

// ErrMissingID rejects a write that uses the id of a row that is not known to be in Postgres under it.
var ErrMissingID = &protocol.Error{
	Code:    protocol.MissingID,
	Message: "it uses the id of a row that was not saved, that a restore has lost, or whose real id is no longer known",
}

// FirstTemporaryID turns a random number into the start of a long run of temporary ids.
func FirstTemporaryID(random uint64) int64 { return leastTemporaryID + int64(random%(temporaryIDs/2)) }

// madeID is what became of a temporary id.
type madeID struct {
	Temporary string `json:"temporary"`
	Real      string `json:"real,omitempty"` // empty if the row was not saved, or may have been lost
	Table     string `json:"table,omitempty"`
	Write     uint64 `json:"write,omitempty"`  // the id of the write that made it
	Former    string `json:"former,omitempty"` // the client id of that write, once the client has given it up
}

// span is the first and the last of some temporary ids.
type span [2]int64

// spans are oldest first.
type spans []span

func (ss spans) has(id []byte) bool {
	n, _ := strconv.ParseInt(string(id), 10, 64) // protocol.ReplaceIDs gives only numbers
	return slices.ContainsFunc(ss, func(s span) bool { return s[0] <= n && n <= s[1] })
}

func (ss spans) with(id string) spans {
	n, _ := strconv.ParseInt(id, 10, 64) // introduce was given a number
	for i, s := range slices.Backward(ss) {
		if s[0]-maxSpanGap <= n && n <= s[1]+maxSpanGap {
			ss[i] = span{min(s[0], n), max(s[1], n)}
			return ss
		}
	}
	return append(ss[max(len(ss)+1-maxSpans, 0):], span{n, n})
}

func (w *pendingWrite) introduce(table, id string) {
	if w.Temporary == nil {
		w.Temporary = map[string][]string{}
	}
	w.Temporary[table] = append(w.Temporary[table], id)
}

// introduceOps notes the temporary ids of a new write's inserts.
func (w *pendingWrite) introduceOps() error {
	for _, op := range w.Ops {
		if op.Serial == "" {
			continue
		}
		id := op.Row[op.Serial]
		if !protocol.IsTemporaryID(id) {
			return errors.New("a serial column needs a temporary id")
		}
		w.introduce(op.Insert, string(id))
	}
	return nil
}

// rewrite passes each number of the write that may be a temporary id through replace.
func (w *pendingWrite) rewrite(replace func(id []byte) []byte) {
	w.Args, w.Guessed = protocol.ReplaceIDs(w.Args, replace), protocol.ReplaceIDs(w.Guessed, replace)
	for _, op := range w.Ops {
		for column, value := range op.Row {
			if column == op.Serial {
				continue
			}
			if replaced := protocol.ReplaceIDs(value, replace); !bytes.Equal(replaced, value) {
				op.Row[column] = replaced // a write that was sent, and so shares this map with a message, never changes
			}
		}
	}
}

// growth is how many bytes real ids may add to a new write.
func (ws *writes) growth(w *pendingWrite) (n int) {
	w.rewrite(func(id []byte) []byte {
		if ws.realIDs[string(id)].Real != "" || anyMakes(ws.pending, id) {
			n += maxIDGrowth
		}
		return id
	})
	return n
}

func (w *pendingWrite) makes(id []byte) bool {
	for _, ids := range w.Temporary {
		if slices.Contains(ids, string(id)) {
			return true
		}
	}
	return false
}

func anyMakes(pending []pendingWrite, id []byte) bool {
	return slices.ContainsFunc(pending, func(w pendingWrite) bool { return w.makes(id) })
}

// resolve puts in a write the real ids that are known, and dooms it if one will never be.
func (ws *writes) resolve(w *pendingWrite) {
	w.rewrite(func(id []byte) []byte {
		made, settled := ws.realIDs[string(id)]
		if made.Real != "" {
			w.need(made)
			return []byte(made.Real)
		}
		w.Doomed = w.Doomed || settled || ws.forgotten.has(id) && !w.makes(id) && !anyMakes(ws.pending, id)
		return id
	})
}

// resolveAt resolves a pending write. If the saved state has it as sent, only the ledger can tell that it was doomed.
func (ws *writes) resolveAt(place int) {
	if w := &ws.pending[place]; !w.Doomed {
		ws.resolve(w)
		w.Recalled = w.Doomed && place < max(ws.sentEver, ws.marked)
	}
}

// waits reports whether the pending write at a place uses a temporary id of an earlier one.
func (ws *writes) waits(place int) (waits bool) {
	ws.pending[place].rewrite(func(id []byte) []byte {
		waits = waits || anyMakes(ws.pending[:place], id)
		return id
	})
	return waits
}

// learn remembers what became of the last settled write's temporary ids, and returns the real ones by the temporary.
func (ws *writes) learn(w *pendingWrite, result protocol.Result) (ids map[int64]int64) {
	made, guessed := map[string][]string{}, map[string]int{}
	for _, row := range protocol.GuessedRows(w.Guessed) {
		guessed[row.Table]++
	}
	for _, pair := range result.IDs {
		if w.Guessed == nil || len(made[pair[0]]) < guessed[pair[0]] {
			made[pair[0]] = append(made[pair[0]], pair[1])
		}
	}
	for _, table := range slices.Sorted(maps.Keys(w.Temporary)) {
		real := make([]string, len(w.Temporary[table]))
		copy(real, made[table])
		for i, temporary := range w.Temporary[table] {
			entry := madeID{Temporary: temporary, Table: table, Write: ws.settled}
			if id, err := strconv.ParseInt(real[i], 10, 64); err == nil {
				if ids == nil {
					ids = map[int64]int64{}
				}
				key, _ := strconv.ParseInt(temporary, 10, 64) // introduce was given a number
				ids[key], entry.Real = id, strconv.FormatInt(id, 10)
			}
			ws.remember(entry)
		}
	}
	return ids
}

// Refuse notes that some operations were not made into a write, so that a write which uses one of their temporary ids
// is rejected. They may still be written later.
func (c *Core) Refuse(ops []protocol.Op) {
	ws := &c.writes
	for _, op := range ops {
		id := op.Row[op.Serial]
		if _, settled := ws.realIDs[string(id)]; op.Serial != "" && protocol.IsTemporaryID(id) && !settled {
			ws.remember(madeID{Temporary: string(id)})
			c.driver.out.Save = true
		}
	}
	ws.passOnIDs()
}

// retry forgets that the temporary ids of a new write stood for no row, if an earlier try was refused or rejected.
func (ws *writes) retry(w *pendingWrite) {
	before := len(ws.realIDs)
	for _, ids := range w.Temporary {
		for _, id := range ids {
			if ws.realIDs[id].Real == "" {
				delete(ws.realIDs, id)
			}
		}
	}
	if len(ws.realIDs) < before {
		ws.madeIDs = slices.DeleteFunc(ws.madeIDs, func(id madeID) bool {
			_, kept := ws.realIDs[id.Temporary]
			return !kept
		})
	}
}

func (ws *writes) remember(id madeID) {
	if ws.realIDs == nil {
		ws.realIDs = map[string]madeID{}
	}
	ws.madeIDs, ws.realIDs[id.Temporary] = append(ws.madeIDs, id), id
}

// passOnIDs resolves the pending writes, which then no longer need the oldest ids to be remembered.
func (ws *writes) passOnIDs() {
	for i := 0; ws.unresolved && i < len(ws.pending); i++ {
		ws.resolveAt(i)
	}
	ws.unresolved = false
	for len(ws.madeIDs) > maxRememberedIDs {
		delete(ws.realIDs, ws.madeIDs[0].Temporary)
		ws.forgotten = ws.forgotten.with(ws.madeIDs[0].Temporary)
		ws.madeIDs = ws.madeIDs[1:]
	}
}

// cloneOps lets a write be rewritten without changing the maps of its caller.
func cloneOps(ops []protocol.Op) []protocol.Op {
	ops = slices.Clone(ops)
	for i := range ops {
		ops[i].Row = maps.Clone(ops[i].Row)
	}
	return ops
}
