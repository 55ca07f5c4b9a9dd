package core

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A condition that an earlier release has stored names no writes. Postgres judges its first try by its basis and its run, and
// is told of the earlier runs, whose writes it showed too. A retry has neither, so it names the earlier writes to its rows.
// It may not have shown all of those, so they must be saved, but excuse no change.

// A trail has no more steps than this.
const mostFollowed = 100

// noteUnmadeOfEarlier is noteUnmade for the guesses of an earlier release, which did not store the ids that it had drawn. A new
// row's key was drawn if a backend cannot know it: it is in no argument, claim or synced row.
func (ws *writes) noteUnmadeOfEarlier(w *pendingWrite, synced func() map[string]bool) {
	for _, op := range w.Shows {
		if w.As != "" || op.Insert == "" {
			continue
		}
		key, fits := ws.synced.replica.OnlyKey(op)
		for _, literal := range key.Row {
			id := bytes.Trim(literal, `"`)
			if fits && protocol.IsTemporaryID(id) && !ws.hasGiven(id) && !bytes.Contains(w.Args, id) && !synced()[string(id)] {
				ws.remember(madeID{Temporary: string(id)})
			}
		}
	}
}

// syncedNumbers returns the numbers in the claims and the confirmed rows that have the form of a temporary id.
func (ws *writes) syncedNumbers() map[string]bool {
	numbers := map[string]bool{}
	note := func(text []byte) {
		for _, number := range protocol.LongNumbers(text) {
			numbers[number] = true
		}
	}
	for _, claim := range ws.synced.claims {
		note(claim)
	}
	tables := ws.synced.replica.Schema().Tables
	for item, data := range ws.synced.confirmed() {
		for column := range tables[item.Table].Columns {
			note(tables[item.Table].Type(column).AppendJSON(nil, row.Row(data).Cell(column)))
		}
	}
	return numbers
}

// noteNameless adds to the stored writes what they would otherwise lose as the earlier ones leave.
func (ws *writes) noteNameless() {
	rows := ws.synced.replica
	if rows == nil {
		return
	}
	earlier := map[replica.Item][]string{}
	var runs []string
	synced := sync.OnceValue(ws.syncedNumbers)
	note := func(w *pendingWrite) {
		if ws.noteUnmadeOfEarlier(w, synced); w.As != "" || w.Origin == "" {
			return
		}
		isNoted := len(w.RetryOps) > 0
		for _, op := range w.Ops {
			if item, _ := rows.ItemOf(op); op.Expect != "" && len(earlier[item]) > 0 {
				if key, _ := rows.OnlyKey(op); !isNoted {
					w.RetryOps = append(w.RetryOps, protocol.Op{Expect: op.Expect, Row: key.Row, Types: key.Types, After: earlier[item]})
					w.Follows = slices.Clone(runs[max(len(runs)-mostFollowed, 0):])
				}
				delete(earlier, item) // its retry stands for those
			}
		}
		for op := range w.allOps {
			if item, fits := rows.ItemOf(op); fits && !slices.Contains(earlier[item][max(len(earlier[item])-1, 0):], w.Origin) {
				earlier[item] = append(earlier[item], w.Origin)
			}
		}
		if run, _, _ := strings.Cut(w.Origin, "."); len(runs) == 0 || runs[len(runs)-1] != run {
			runs = append(runs, run)
		}
	}
	for i := range ws.kept.writes {
		if note(&ws.kept.writes[i].Write); len(ws.kept.writes[i].Write.RetryOps) > 0 {
			ws.kept.revised = true
		}
	}
	for i := range ws.pending {
		note(ws.revise(i))
	}
}
