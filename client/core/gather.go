package core

import (
	"time"

	"github.com/levada-sync/levada/protocol"
)

// A queue whose writes wait for each other's ids gets a patch for each id, and to show or save a patch costs as much as the
// queue is long. So a long one marks writes as sent ahead of time, and then sends them while it gathers patches.
//
// Invariant: while patches are gathered, the client sends no write beyond the saved mark, and acknowledges no outcome beyond
// the saved ones. So after a crash the ledger still has all that was gathered.

const (
	longQueue = 64
	// The wait grows with the queue, so that showing takes a fixed share of the time.
	gatherPerWrite, longestGather = time.Millisecond, 500 * time.Millisecond
	// The ledger takes no write once it has 64 KiB of unacknowledged outcomes. Most of that is left to the writes on their way.
	maxGatheredBytes, bytesPerID = 8 << 10, 48
)

// gathering holds back the effects of patches.
type gathering struct {
	until time.Time // zero unless some are delayed
	shown Status    // as of the last effects that were not
}

// goesOn decides whether the patches so far can wait for more.
func (g *gathering) goesOn(ws *writes, qs *queries) bool {
	d, out := ws.driver, &ws.driver.out
	if ws.marked <= ws.sentHere || len(out.Settled) == 0 || out.Save || !d.live() || d.due(g.until) || qs.anyChanged() ||
		ledgerBytes(out.Settled) > maxGatheredBytes {
		g.until = time.Time{}
		return false
	}
	if g.until.IsZero() {
		g.until = d.now.Add(min(time.Duration(len(ws.pending))*gatherPerWrite, longestGather))
	}
	return true
}

// ledgerBytes is about how much room outcomes take in the ledger.
func ledgerBytes(outcomes []Outcome) (n int) {
	for _, o := range outcomes {
		if n += len(o.Value) + bytesPerID*len(o.IDs); o.Err != nil {
			n += len(o.Err.Error())
		}
	}
	return n
}

// ledgerRoom is what the client has left in its row of the ledger.
type ledgerRoom struct {
	listed uint64 // the last write whose outcome takes room
	told   uint64 // the last that the node has been sent as acknowledged
}

func (r *ledgerRoom) note(o Outcome) {
	if ledgerBytes([]Outcome{o}) > 0 {
		r.listed = o.ID
	}
}

// makeRoom acknowledges outcomes without a write, since those that have been sent may be waiting for their room.
func (ws *writes) makeRoom() {
	if r := &ws.room; ws.sentHere > 0 && r.told < min(r.listed, ws.acknowledged) {
		r.told = ws.acknowledged
		ws.driver.send(&protocol.Got{Settled: r.told})
	}
}

func (qs *queries) anyChanged() bool {
	for _, q := range qs.open {
		if q.changed {
			return true
		}
	}
	return false
}

// markAhead moves the mark. Without a node it takes it back, since a marked write may be held if the ledger expires.
func (ws *writes) markAhead() {
	marked := 0
	if window := min(len(ws.pending), protocol.MaxPendingWrites); ws.driver.live() && window > max(ws.sentHere, longQueue) {
		marked = window
	}
	for i := ws.marked; i < marked; i++ {
		ws.fixGuessed(ws.revise(i))
	}
	if marked != ws.marked {
		ws.marked, ws.driver.out.Save = marked, true
	}
}
