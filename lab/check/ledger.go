package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"

	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

// claim is a commit that moved a client's ledger from after one write id up to another.
type claim struct {
	version     uint64
	after, last uint64
	rejected    []protocol.Rejection
	listed      protocol.Ledger // all the entries of its row, also of earlier writes
}

// ledger is every client's claims in commit order, as Postgres's history has them.
type ledger map[string][]claim

// last returns the last write id that a client had claimed at a version.
func (l ledger) last(group string, version uint64) uint64 {
	claims := l[group]
	if i := sort.Search(len(claims), func(i int) bool { return claims[i].version > version }); i > 0 {
		return claims[i-1].last
	}
	return 0
}

// fate returns the version at which a write was applied or rejected, or 0 if it never was.
func (l ledger) fate(group string, id uint64) (version uint64, rejected bool, code protocol.Code) {
	claims := l[group]
	if i := sort.Search(len(claims), func(i int) bool { return claims[i].last >= id }); i < len(claims) {
		for _, r := range claims[i].rejected {
			if r.ID == id {
				return claims[i].version, true, r.Code
			}
		}
		return claims[i].version, false, ""
	}
	return 0, false, ""
}

// readLedger notes a commit's claims, and checks them for all clients, whether or not they have a history.
func (k *checker) readLedger(tx *capture.Transaction) error {
	var group, appRow string
	var applied, rejected uint64
	for _, c := range tx.Changes {
		t := k.eraAt(tx.End).catalog[c.Table]
		if !t.Own {
			appRow = t.Describe(c.Key)
		}
		if t.Name != pgdata.LedgerName || c.Values == nil {
			continue
		}
		group = c.Key[0]
		next, err := parseClaim(t, &c, k.ledger.last(group, tx.End))
		if err != nil {
			return fmt.Errorf("the ledger of %s: %w", group, err)
		}
		next.version = tx.End
		k.readMadeIDs(group, &next.listed)
		switch {
		case next.last > next.after:
			k.ledger[group] = append(k.ledger[group], next)
			applied += next.last - next.after - uint64(len(next.rejected))
			rejected += uint64(len(next.rejected))
		case next.last < next.after || c.Op == capture.OpInsert && next.after > 0:
			k.findings.Add(verdict.Violation{Promise: verdict.AtMostOnce, Client: group, Version: tx.End, Row: "",
				Detail: fmt.Sprintf("its ledger had reached write %d, and starts again from %d", next.after, next.last)})
		}
	}
	k.checkMutators(tx)
	if applied > 0 {
		k.applied[tx.End] = applied
	}
	switch {
	case group == "" || appRow == "" || applied > 0:
	case rejected > 0:
		k.findings.Add(verdict.Violation{Promise: verdict.RejectedIsNothing, Client: group, Version: tx.End,
			Row: appRow, Detail: "a rejection's commit changed it"})
	default:
		k.findings.Add(verdict.Violation{Promise: verdict.AtMostOnce, Client: group, Version: tx.End,
			Row: appRow, Detail: "a commit that claimed no new write id changed it"})
	}
	return nil
}

// MutatorMark is what a backend may give to MarkPrefix in each transaction that runs a mutator. A repeat is then seen
// even if it changes no value.
func MutatorMark(client string, id uint64) string { return fmt.Sprintf(mutatorMark, client, id) }

const mutatorMark = "mutator %s %d"

func (k *checker) checkMutators(tx *capture.Transaction) {
	for _, mark := range tx.Marks {
		var group string
		var id uint64
		if _, err := fmt.Sscanf(mark, mutatorMark, &group, &id); err != nil {
			continue
		}
		if version, rejected, _ := k.ledger.fate(group, id); version != tx.End || rejected {
			k.findings.Add(verdict.Violation{Promise: verdict.AtMostOnce, Client: group, Version: tx.End, Row: "",
				Detail: fmt.Sprintf("the mutator of write id %d ran in a commit that did not claim it", id)})
		}
	}
}

func parseClaim(t *pgdata.Table, c *capture.Change, after uint64) (claim, error) {
	last, err := strconv.ParseUint(c.Values[t.Position("last")], 10, 64)
	next := claim{after: after, last: last}
	if position := t.Position("rejected"); err == nil && c.Marks[position] == capture.MarkText {
		err = next.listed.AddEntries([]byte(c.Values[position]))
	}
	for _, r := range next.listed.Rejected {
		if r.ID > after && r.ID <= last {
			next.rejected = append(next.rejected, r)
		}
	}
	return next, err
}

// write is one of the app's writes.
type write struct {
	client         string
	number         uint64
	ops            []protocol.Op
	mutator        string
	expectRejected bool
	micros         int64
	outcome        history.Outcome

	version  uint64 // of the commit that claimed it, if one did
	rejected bool   // by that commit
	code     protocol.Code
	sent     *sending

	traceless bool // it was last sent without an origin
	withheld  bool // and its client id has then expired, so its client must have it held

	realIDs map[string]string // by the temporary ids of its inserts, if it was saved
	usesIDs bool              // it has a temporary id, of its own or of an earlier write
}

func (c *client) wrote(event *history.Event) error {
	if event.Write != uint64(len(c.writes))+1 {
		return fmt.Errorf("write %d follows write %d", event.Write, len(c.writes))
	}
	c.writes = append(c.writes, &write{client: c.name, number: event.Write, ops: event.Ops,
		mutator: event.Mutator, expectRejected: event.ExpectRejected, micros: event.Time})
	c.ids.noteTemporary(c.writes[len(c.writes)-1])
	return nil
}

func (c *client) sentWrite(sent *protocol.Write) {
	number := c.base + sent.ID
	if sent.ID == 0 || number > uint64(len(c.writes)) || sent.Hold == "" && !c.writes[number-1].usesIDs && !c.writes[number-1].is(sent) {
		c.violate(verdict.InOrder, "", "what it sent as write id %d is not the app's write %d", sent.ID, number)
		return
	}
	w := c.writes[number-1]
	if label := c.wrongLabel(w, sent); label != "" {
		c.violate(verdict.InOrder, w.firstRow(), "it sent write %d with the label %s, which that column has never had", number, label)
	}
	c.checkHold(w, sent)
	orphan := w.usesIDs && sent.Hold == "" && c.ids.checkSent(w, sent)
	for _, claims := range []map[string]json.RawMessage{c.socket.claims, c.socket.latest} {
		w.sentUnder(sending{version: c.current.position.Version, micros: c.now.UnixMicro(), claims: claims,
			schema: c.socket.schema})
	}
	version, rejected, code := c.ledger.fate(c.group, sent.ID)
	if version == 0 || version == w.version {
		return
	}
	c.checkHeld(sent, version, code)
	if w.version != 0 && !w.rejected && rejected { // the first try stands
		return
	} else if w.version != 0 && !w.rejected {
		c.violate(verdict.AtMostOnce, "", "write %d was applied at %d, and as a new group at %d", number, w.version, version)
	}
	w.version, w.rejected, w.code = version, rejected, code
	if orphan { // its id was used up by a barrier
		w.rejected, w.code = true, missingID
	}
	c.ids.takeReal(w, sent.ID)
	if w.expectRejected && !w.rejected {
		c.findings.Add(verdict.Violation{Promise: verdict.WriteRulesHold, Client: c.name, Version: version, Row: w.firstRow(),
			Detail: fmt.Sprintf("write %d was applied", number)})
	}
}

// is lets a client add Types, Seen, or a Keep of columns that it changes, to an op that the app gave none. The write's effects are judged
// without that. It may relabel a column of the app's Seen, but not as JSON, and it may drop none.
func (w *write) is(sent *protocol.Write) bool {
	ops := slices.Clone(sent.Ops)
	for i, op := range ops[:min(len(ops), len(w.ops))] {
		unwritten := func(column string) bool { return op.Row[column] == nil }
		if w.ops[i].Keep == nil && op.Insert == "" && !slices.ContainsFunc(op.Keep, unwritten) {
			ops[i].Keep = nil
		}
		if w.ops[i].Same == nil && op.Insert == "" && !slices.ContainsFunc(op.Same, unwritten) {
			ops[i].Same = nil
		}
		if w.ops[i].Types == nil {
			ops[i].Types = nil
		}
		unlabelled := func(column string) bool {
			label := op.Seen[column]
			return label == "" || label != w.ops[i].Seen[column] && slices.Contains([]string{"json", "jsonb"}, label)
		}
		if !slices.ContainsFunc(slices.Collect(maps.Keys(w.ops[i].Seen)), unlabelled) {
			ops[i].Seen = w.ops[i].Seen
		}
	}
	made, _ := json.Marshal(w.ops)
	text, _ := json.Marshal(ops)
	return w.mutator == sent.Mutator && (w.mutator != "" || pgdata.SameJSON(made, text))
}

// isOpaque says that only the app knows what the write does.
func (w *write) isOpaque() bool { return w.mutator != "" && w.ops == nil }

// firstRow describes a write by its first op.
func (w *write) firstRow() string {
	if len(w.ops) == 0 {
		return ""
	}
	_, name := replica.OpTarget(w.ops[0])
	row, _ := json.Marshal(w.ops[0].Row)
	return fmt.Sprintf("%s%.200s", name, row)
}

// checkLedger compares what the client has been told of its writes with the ledger at the patch's version.
func (c *client) checkLedger(patch *protocol.Patch) {
	before := max(c.current.settled, c.base) - c.base
	told, want := before, c.ledger.last(c.group, patch.Version)
	if patch.Ledger != nil {
		told = patch.Ledger.Last
	} else if patch.First {
		c.violate(verdict.SettledByLedger, "", "a first patch has no ledger")
	}
	if told != want {
		c.violate(verdict.SettledByLedger, "", "its writes are settled up to %d, but the ledger has %d", told, want)
		return
	}
	for id := before + 1; id <= told; id++ {
		var listed protocol.Code
		for _, r := range patch.Ledger.Rejected {
			if r.ID == id {
				listed = cmp.Or(r.Code, "no code")
			}
		}
		known := c.base+id <= uint64(len(c.writes)) && c.writes[c.base+id-1].outcome != ""
		if _, _, code := c.ledger.fate(c.group, id); code != listed && !known {
			c.violate(verdict.SettledByLedger, "",
				"write id %d is rejected as %q by the patch, and as %q by the ledger", id, listed, code)
		}
	}
}

func (c *client) reported(event *history.Event) error {
	if event.Write == 0 || event.Write > uint64(len(c.writes)) {
		return fmt.Errorf("write %d has an outcome, but was never made", event.Write)
	}
	w := c.writes[event.Write-1]
	if w.outcome != "" && w.outcome != event.Outcome {
		c.violate(verdict.SettledByLedger, w.firstRow(),
			"write %d was reported %s, then %s", w.number, w.outcome, event.Outcome)
	}
	w.outcome = event.Outcome
	switch {
	case w.outcome == history.Unknown:
		if w.code == protocol.WriteHeld && w.number <= c.current.settled || event.Code == protocol.WriteHeld && w.version == 0 && c.manifest.Gap != "" {
			break
		} else if !c.expired {
			c.violate(verdict.SettledByLedger, w.firstRow(),
				"write %d was given up, though the client had not expired", w.number)
		}
	case w.version == 0 && c.manifest.Gap != "":
	case w.outcome == history.Saved && (w.version == 0 || w.rejected):
		c.violate(verdict.SavedIsCommitted, w.firstRow(), "write %d was reported saved, but no commit applied it", w.number)
	case w.outcome == history.Rejected && w.code == protocol.WriteHeld:
		c.violate(verdict.SettledByLedger, w.firstRow(), "write %d was held, but reported rejected", w.number)
	case w.outcome == history.Rejected && w.version != 0 && !w.rejected:
		c.violate(verdict.RejectedIsNothing, w.firstRow(),
			"write %d was reported rejected, but applied at %d", w.number, w.version)
	case w.number > c.current.settled:
		c.violate(verdict.SettledByLedger, w.firstRow(),
			"write %d was reported %s before a patch settled it", w.number, w.outcome)
	default:
		c.ids.checkReported(w, event)
	}
	return nil
}
