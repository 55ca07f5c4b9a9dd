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
// A round waits only for tasks that are due, so neither a user who is in debt nor a large change can stall it. But rounds would
// fill a busy node however little it is over its limit, and leave such tasks nothing. So if any wait, a round ends with a rest.
type round struct {
	// A pass ends when every task that was due by some time has had its turn. The first has the repairs, and the second the
	// patches that those have queued.
	passesLeft   int
	began, dueBy time.Duration
	restsUntil   time.Duration // 0 unless it is resting
}

// A rest lasts for at most one part in restShare of its round's passes.
const restShare = 4

// restForBurst is the least rest while ordinary commits wait for bulk work. Each tick has the busy views repaired again, and so takes
// the cores from clients that have waited far longer.
const restForBurst = 50 * time.Millisecond

func (r *round) begin(now time.Duration) { *r = round{passesLeft: 2, began: now, dueBy: now} }

// poll ends the passes that are done, and calls repaired after the first. It returns when it has to be called again, or
// else a later time.
func (r *round) poll(q *sched.Queue, repaired func(), later time.Duration) time.Duration {
	for r.passesLeft > 0 && (!q.HasDue(r.dueBy) || !q.HasUpkeep()) {
		if r.passesLeft == 2 {
			repaired()
		}
		if r.passesLeft, r.dueBy = r.passesLeft-1, q.Now; r.passesLeft == 0 {
			r.restsUntil = q.Now + max((q.Now-r.began)/restShare, restForBurst*time.Duration(bit(q.Waiting(sched.Awaited) > 0)))
		}
	}
	if q.Now >= r.restsUntil || q.Idle() {
		r.restsUntil = 0
		return later
	}
	return min(later, r.restsUntil)
}

// endIdleDelays queues the patches whose delays would end before the next tick. Nothing more can join them.
func (h *Hub) endIdleDelays() {
	for until := h.Pacer.NextTick(); ; {
		g, ok := h.ringPatchAlarm(until)
		if !ok {
			return
		}
		g.patcher.timer.endDelay(h.now())
		g.patcher.enqueue() // which sets the alarm again if that was for something else
	}
}

// WantsTick reports whether the last tick's round was over at the latest Poll. A tick that comes sooner only costs more.
func (h *Hub) WantsTick() bool { return h.round.passesLeft == 0 && h.round.restsUntil == 0 }
