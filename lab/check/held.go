package check

import (
	"fmt"

	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/protocol"
)

// A write may be held only if Postgres has lost something that its device had seen, or the generation has changed. The
// capture ends at any such event. So Postgres had no cause for a hold that the capture has, unless the client asked for it.

// checkHeld judges the ledger's entry for a write.
func (c *client) checkHeld(sent *protocol.Write, version uint64, code protocol.Code) {
	if code == protocol.WriteHeld && sent.Hold == "" {
		c.findings.Add(verdict.Violation{Promise: verdict.NoNeedlessNo, Client: c.name, Version: version, Row: "", Detail: fmt.Sprintf(
			"write id %d was held, though Postgres had lost nothing; its bases were %q and %q", sent.ID, sent.Basis, sent.Bases)})
	}
}

// checkHold judges whether a client asks that a write be held.
func (c *client) checkHold(w *write, sent *protocol.Write) {
	if c.beyondGap(c.current.position.Version) {
		return
	}
	due := w.withheld || c.ids.resolve(w, min(c.current.settled, w.number-1)).needsHeld
	if sent.Hold != "" && !due {
		c.violate(verdict.NoNeedlessNo, w.firstRow(), "it had write %d held for no cause: %s", w.number, sent.Hold)
	} else if sent.Hold == "" && w.withheld && !sent.Barrier {
		c.violate(verdict.AtMostOnce, w.firstRow(), "it sent write %d again as a new group, though Postgres cannot know it", w.number)
	}
	w.traceless = sent.Origin == "" && !sent.Barrier
}

// expire notes that the client's id has expired. Postgres may have applied the writes that were on their way.
func (c *client) expire() {
	c.expired = true
	for _, w := range c.writes[min(c.current.settled, uint64(len(c.writes))):] {
		w.withheld = w.withheld || w.traceless
	}
}
