package hub

import (
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
)

// round is the work that one whole tick causes. The next tick is wanted only when that is over.
//
// The tasks of a tick that came sooner would only wait behind those that are due. Left in the log, its commits join the next
// tick instead. So a node that is short of time takes fewer and larger ticks. In each it repairs a view once and patches a
// client once, and all views meet at its version.
//
// A round waits only for tasks that are due, so a user who is in debt cannot prolong it, and nor can work that is spread out.
type round struct {
	// A pass ends when every task that was due at its start has had its turn. The first has the repairs, and the second the
	// patches that those have queued.
	passesLeft int
	passBegan  time.Duration
	// Up to this time the round also waits for the upkeep that is not yet due.
	patientUntil time.Duration
}

// begin takes how much of Postgres's time the tick covers. A tick that covers seconds is bulk work, but has no bystanders.
// Each round covers about the one before, so this patience halves from one to the next.
func (r *round) begin(now, covered time.Duration) {
	*r = round{passesLeft: 2, passBegan: now, patientUntil: max(r.patientUntil, now) + covered/2}
	r.patientUntil = min(r.patientUntil, now+mostPatience)
}

// mostPatience is as far ahead as the queue spreads bulk work.
const mostPatience = sched.MostSpread

// poll ends the passes that are done. It returns when it has to be called again, or else a later time.
func (r *round) poll(q *sched.Queue, later time.Duration) time.Duration {
	for r.passesLeft > 0 && !q.HasDue(r.passBegan) {
		r.passesLeft, r.passBegan = r.passesLeft-1, q.Now
	}
	if !q.HasUpkeep() {
		*r = round{}
	} else if r.patientUntil > q.Now {
		return min(later, r.patientUntil)
	}
	return later
}

// WantsTick reports whether the last tick's round was over at the latest Poll. A tick that comes sooner only costs more.
func (h *Hub) WantsTick() bool { return h.round.passesLeft == 0 && h.round.patientUntil <= h.now() }
