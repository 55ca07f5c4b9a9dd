package core

import (
	"bytes"
	"errors"
	"iter"
	"maps"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/protocol"
)

// A row whose id Postgres will make is shown under a temporary id, which later writes may use anywhere in their values
// or arguments. Such a write is sent only once the real id is known, and has taken the temporary one's place.
//
// After a restore, Postgres may give the same real id to another row. So a real id keeps the basis of the patch that
// brought it, and passes that on to each write that it is put in, and to that write's retries. Such a write is also held
// while the id is lost (former.go).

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
	// maxBasisBytes is how much room a real id's basis can take in a write.
	maxBasisBytes = 80
)

// ErrMissingID rejects a write that uses the id of a row that is not known to be in Postgres under it.
var ErrMissingID = &protocol.Error{
	Code:    protocol.MissingID,
	Message: "it uses the temporary id of a row that was not saved under it, or whose real id is no longer known",
}

// FirstTemporaryID turns a random number into the start of a long run of temporary ids.
func FirstTemporaryID(random uint64) int64 { return leastTemporaryID + int64(random%(temporaryIDs/2)) }

// madeID is what became of a temporary id.
type madeID struct {
	Temporary string   `json:"temporary"`
	Real      string   `json:"real,omitempty"`  // empty if the row was not saved
	Basis     string   `json:"basis,omitempty"` // of the patch that brought Real
	Insert    ledgerID `json:"insert,omitzero"`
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
	for op := range w.allOps {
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
	ids := map[string]bool{}
	w.rewrite(func(id []byte) []byte {
		if ws.realIDs[string(id)].Real != "" || ws.kept.heldIDs[string(id)] || anyMakes(ws.pending, id) {
			n, ids[string(id)] = n+maxIDGrowth, true
		}
		return id
	})
	return n + (len(ids)+len(w.readIDs()))*maxBasisBytes
}

// temporaryIDs yields those of the write's inserts.
func (w *pendingWrite) temporaryIDs() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, ids := range w.Temporary {
			for _, id := range ids {
				if !yield(id) {
					return
				}
			}
		}
	}
}

func (w *pendingWrite) makes(id []byte) bool {
	for _, ids := range w.Temporary {
		if slices.Contains(ids, string(id)) {
			return true
		}
	}
	return false
}

// covers reports whether whatever has one basis has another too.
func covers(basis, other string) bool {
	line, version, _ := protocol.SplitBasis(basis)
	otherLine, otherVersion, _ := protocol.SplitBasis(other)
	return line == otherLine && version >= otherVersion
}

// addBasis keeps only the latest version of each line.
func (w *pendingWrite) addBasis(basis string) {
	if basis != "" && !slices.ContainsFunc(w.Bases, func(had string) bool { return covers(had, basis) }) {
		w.Bases = append(slices.DeleteFunc(w.Bases, func(had string) bool { return covers(basis, had) }), basis)
	}
}

func anyMakes(pending []pendingWrite, id []byte) bool {
	return slices.ContainsFunc(pending, func(w pendingWrite) bool { return w.makes(id) })
}

// resolve puts in a write the real ids that are known. It holds the write if one waits for a retry, and dooms it if one
// will never be known.
func (ws *writes) resolve(w *pendingWrite) {
	ws.spellReadIDs(w)
	isText := false // such an id can be longer than growth has allowed for
	w.rewrite(func(id []byte) []byte {
		made := ws.realIDs[string(id)]
		if made.Real == "" {
			return id
		}
		w.addBasis(made.Basis)
		w.Inserts = w.Inserts.with(made.Insert)
		isText = isText || made.Real[0] == '"'
		return []byte(made.Real)
	})
	sent := pendingWrite{Ops: w.Ops, Args: w.Args, Guessed: w.Guessed} // an id that is only shown harms nothing
	sent.rewrite(func(id []byte) []byte {
		if _, settled := ws.realIDs[string(id)]; ws.kept.heldIDs[string(id)] && !w.makes(id) {
			w.Hold = holdForID
		} else if settled || ws.forgotten.has(id) && !w.makes(id) && !anyMakes(ws.pending, id) {
			w.Doomed = true
		}
		return id
	})
	if isText {
		_, err := measure(pendingWrite{Ops: w.Ops, Mutator: w.Mutator, Args: w.Args, Guessed: w.Guessed}, maxWriteBytes)
		w.Doomed = w.Doomed || err != nil
	}
}

// resolveAt resolves a pending write. If the saved state has it as sent, only the ledger can tell that it was doomed.
func (ws *writes) resolveAt(place int) {
	if w := ws.revise(place); !w.Doomed && w.Hold == "" {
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
	return waits || slices.ContainsFunc(ws.pending[place].readIDs(), func(id []byte) bool { return anyMakes(ws.pending[:place], id) })
}

// learn remembers what became of the last settled write's temporary ids, and returns the real ones by the temporary.
func (ws *writes) learn(client string, w *pendingWrite, result protocol.Result) (ids map[int64]int64) {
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
			entry := madeID{Temporary: temporary}
			if protocol.IsRealID(real[i]) {
				entry.Real, entry.Basis, entry.Insert = real[i], ws.basis(), ledgerID{client, ws.settled}
			}
			if id, err := strconv.ParseInt(entry.Real, 10, 64); err == nil {
				if ids == nil {
					ids = map[int64]int64{}
				}
				key, _ := strconv.ParseInt(temporary, 10, 64) // introduce was given a number
				ids[key] = id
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

// revive forgets that the temporary ids of a new write stood for no row, if an earlier try was refused, held or rejected.
func (ws *writes) revive(w *pendingWrite) {
	before := len(ws.realIDs)
	for id := range w.temporaryIDs() {
		if delete(ws.kept.heldIDs, id); ws.realIDs[id].Real == "" {
			delete(ws.realIDs, id)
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
