package groups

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
	// A pass ends when every task that was due by some time has had its turn. The first has the repairs, and the second the
	// patches that those have queued.
	passesLeft int
	dueBy      time.Duration
}

// begin takes how much of Postgres's time the tick covers. A tick that covers seconds is bulk work, but has no bystanders, so
// its round waits for what is spread over half as long. Each tick covers about one round, so that patience soon shrinks to nothing.
func (r *round) begin(now, covered time.Duration) {
	*r = round{passesLeft: 2, dueBy: min(max(r.dueBy, now)+covered/2, now+sched.MostSpread)}
}

// poll ends the passes that are done. It returns when it has to be called again, or else a later time.
func (r *round) poll(q *sched.Queue, later time.Duration) time.Duration {
	for r.passesLeft > 0 && q.Now >= r.dueBy && !q.HasDue(r.dueBy) {
		r.passesLeft, r.dueBy = r.passesLeft-1, q.Now
	}
	if r.passesLeft > 0 && !q.HasUpkeep() {
		*r = round{}
	}
	if r.dueBy > q.Now {
		return min(later, r.dueBy)
	}
	return later
}

// WantsTick reports whether the last tick's round was over at the latest Poll. A tick that comes sooner only costs more.
func (h *Hub) WantsTick() bool { return h.round.passesLeft == 0 }
