package core

import (
	"bytes"
	"maps"
	"slices"

	"github.com/levada-sync/levada/protocol"
)

// A temporary id stands for its real one for as long as the ledger has the write that inserted the row, since the two
// were committed together. Under the client's present id, a node says LedgerBehind if that is not so. Under the ids that
// the client has given up, each hello asks and each welcome answers.

// need notes that a write has been given a real id.
func (w *pendingWrite) need(id madeID) {
	if w.Needs == nil {
		w.Needs = map[string]uint64{}
	}
	w.Needs[id.Former] = max(w.Needs[id.Former], id.Write)
}

// keepRealIDs forgets the real ids of the writes that the ledger lacks, which may now be other rows', and dooms the pending
// writes that were given one. It reports whether anything changed.
func (ws *writes) keepRealIDs(inLedger func(former string, write uint64) bool) (changed bool) {
	for i, id := range ws.madeIDs {
		if id.Real != "" && !inLedger(id.Former, id.Write) {
			id = madeID{Temporary: id.Temporary}
			ws.madeIDs[i], ws.realIDs[id.Temporary], changed = id, id, true
		}
	}
	for i := range ws.pending {
		w := &ws.pending[i]
		for former, write := range w.Needs {
			if !w.Doomed && !inLedger(former, write) {
				w.Doomed, w.Recalled, changed = true, i < max(ws.sentEver, ws.restored), true
			}
		}
	}
	return changed
}

// giveUp makes the client's present id a former one.
func (ws *writes) giveUp(client string) {
	for i, id := range ws.madeIDs {
		if id.Real != "" && id.Former == "" {
			id.Former = client
			ws.madeIDs[i], ws.realIDs[id.Temporary] = id, id
		}
	}
	for _, w := range ws.pending {
		if write, ok := w.Needs[""]; ok {
			delete(w.Needs, "")
			w.Needs[client] = write
		}
	}
}

// formerIDs returns those that a hello asks about.
func (ws *writes) formerIDs() (former []string) {
	add := func(client string) {
		if client != "" && len(former) < protocol.MaxFormer && !slices.Contains(former, client) {
			former = append(former, client)
		}
	}
	for _, id := range slices.Backward(ws.madeIDs) {
		add(id.Former)
	}
	for _, w := range ws.pending {
		for _, client := range slices.Sorted(maps.Keys(w.Needs)) {
			add(client)
		}
	}
	return former
}

// inferNeeds completes the writes of a state that says only that they were given some real id. Each needs every
// remembered id whose digits it has. It may also have a forgotten one, whose write was before all those.
func (ws *writes) inferNeeds() {
	for i := range ws.pending {
		w := &ws.pending[i]
		if !w.Resolved {
			continue
		}
		w.Resolved = false
		values := [][]byte{w.Args}
		for _, op := range w.Ops {
			for column, value := range op.Row {
				if column != op.Serial {
					values = append(values, value)
				}
			}
		}
		text := bytes.Join(values, []byte(","))
		for place, id := range slices.Backward(ws.madeIDs) {
			if place == 0 || id.Real != "" && hasDigits(text, []byte(id.Real)) {
				w.need(id)
				break
			}
		}
	}
}

// hasDigits reports whether some JSON has a real id where protocol.ReplaceIDs could have put it: as a number, or anywhere in a string.
func hasDigits(text, id []byte) bool {
	if !bytes.Contains(text, id) {
		return false
	}
	digits, quoted := bytes.TrimPrefix(id, []byte("-")), false
	for _, token := range protocol.JSONToken.FindAll(text, -1) {
		if quoted = quoted != (token[0] == '"'); bytes.Equal(token, digits) || quoted && bytes.Contains(token, digits) {
			return true
		}
	}
	return false
}
