package check

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

// An insert may leave its id to Postgres, and stand under a temporary id until it is settled. The checker takes the real ids
// from the ledger in Postgres's history, and holds what the client sends, shows and reports to them. It does not trust the
// ledger either: it puts those ids in the recorded writes, whose commits must then have rows with those keys and values.
//
// It follows a temporary id that is the whole value of a column in a row operation, and no other.

// missingID is the client's own rejection of an orphan: a write that uses the temporary id of a row that was not saved.
const missingID protocol.Code = "missing_id"

type writeName struct {
	group string
	id    uint64
}

func (k *checker) readMadeIDs(group string, listed *protocol.Ledger) {
	for _, entry := range listed.Results {
		if name := (writeName{group, entry.ID}); k.madeIDs[name] == nil {
			result, _ := listed.Outcome(entry.ID)
			k.madeIDs[name] = result.IDs
		}
	}
}

// idCheck follows one client's temporary ids.
type idCheck struct {
	client    *client
	inserters map[string]*write // by temporary id
}

func (c *idCheck) noteTemporary(w *write) {
	for _, op := range w.ops {
		if op.Serial != "" {
			c.inserters[string(op.Row[op.Serial])] = w
		}
		for _, value := range op.Row {
			w.usesIDs = w.usesIDs || c.inserters[string(value)] != nil
		}
	}
}

// takeReal pairs the inserts of a saved write with the ids that the ledger has for it.
func (c *idCheck) takeReal(w *write, id uint64) {
	if !w.usesIDs || w.rejected {
		return
	}
	made := c.client.madeIDs[writeName{c.client.group, id}]
	inserts := slices.DeleteFunc(slices.Clone(w.ops), func(op protocol.Op) bool { return op.Serial == "" })
	if !slices.EqualFunc(inserts, made, func(op protocol.Op, pair [2]string) bool { return op.Insert == pair[0] }) {
		c.client.violate(verdict.RealIDs, w.firstRow(), "write %d left %d ids to Postgres, but the ledger has %v", w.number, len(inserts), made)
		return
	}
	w.realIDs = map[string]string{}
	for i, op := range inserts {
		w.realIDs[string(op.Row[op.Serial])] = made[i][1]
	}
}

// resolved is a write as it stands once some of the client's writes are settled.
type resolved struct {
	*write
	references int  // its values that were temporary ids of earlier writes, and are now real
	waits      bool // it still has a temporary id of an earlier write
	orphan     bool
	needsHeld  bool // it is an orphan of a held write
}

// resolve puts in a copy of a write the ids of the writes up to a number. A write with no temporary id is not copied.
func (c *idCheck) resolve(w *write, settled uint64) resolved {
	if !w.usesIDs {
		return resolved{write: w}
	}
	r := resolved{write: new(*w)}
	r.ops = slices.Clone(w.ops)
	for i, op := range w.ops {
		r.ops[i].Row = maps.Clone(op.Row)
		for column, value := range op.Row {
			inserter := c.inserters[string(value)]
			switch {
			case inserter == nil:
			case inserter.number > settled:
				r.waits = r.waits || inserter != w
			case inserter.realIDs == nil:
				r.orphan = r.orphan || inserter != w
				r.needsHeld = r.needsHeld || inserter != w && (inserter.code == protocol.WriteHeld || inserter.withheld)
			default:
				if r.ops[i].Row[column] = json.RawMessage(inserter.realIDs[string(value)]); inserter != w {
					r.references++
				}
			}
		}
	}
	return r
}

// checkSent compares what was sent with a write that has temporary ids, and reports whether that is an orphan.
func (c *idCheck) checkSent(w *write, sent *protocol.Write) (orphan bool) {
	want := c.resolve(w, min(c.client.current.settled, w.number-1))
	switch {
	case c.client.beyondGap(c.client.current.position.Version): // the ids that the client has learned are not in the capture
	case want.waits:
		c.client.violate(verdict.RealIDs, w.firstRow(), "write %d was sent before the real ids of earlier writes were known", w.number)
	case want.orphan && (!sent.Barrier || sent.Ops != nil):
		c.client.violate(verdict.RealIDs, w.firstRow(), "write %d was sent, though it uses the id of a row that was not saved", w.number)
	case !want.orphan && !want.is(sent):
		ops, _ := json.Marshal(sent.Ops)
		c.client.violate(verdict.RealIDs, want.firstRow(), "write %d was not sent with the real ids, but as %.300s", w.number, ops)
	}
	return want.orphan
}

func (c *idCheck) checkReported(w *write, event *history.Event) {
	if !w.usesIDs {
		return
	}
	reported := map[string]string{}
	for temporary, real := range event.IDs {
		reported[fmt.Sprint(temporary)] = fmt.Sprint(real)
	}
	if !maps.Equal(reported, w.realIDs) || (event.Code == missingID) != (w.code == missingID) {
		c.client.violate(verdict.RealIDs, w.firstRow(), "write %d was reported with the ids %v and the code %q, and should have %v and %q",
			w.number, reported, event.Code, w.realIDs, w.code)
	}
	c.client.findings.Count(func(r *verdict.Result) { r.CheckedIDs += len(reported) })
}

// conclude gives each write the operations that Postgres should have run, to be compared with its commit.
func (c *idCheck) conclude() {
	for _, w := range c.client.writes {
		final := c.resolve(w, w.number)
		w.ops = final.ops
		c.client.findings.Count(func(r *verdict.Result) {
			if w.applied() {
				r.CheckedReferences += final.references
			} else if w.code == missingID {
				r.CheckedOrphans++
			}
		})
	}
}
