package groups

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/row/zone"
	"github.com/levada-sync/levada/protocol"
)

// loadingReview is how often a group that is loading is looked at, to see whether its own user is what stalls it.
const loadingReview = 25 * time.Millisecond

func (g *Group) planChores(at time.Duration) {
	if g.state != left {
		g.hub.choreAlarms.Set(&g.choreAlarm, at, g)
	}
}

// doChores does whatever only time has made due. It is not a task, so that even a group whose tasks never have their turn
// meets its deadlines.
func (g *Group) doChores() {
	h, now := g.hub, g.hub.now()
	after := func(at time.Duration) bool { // reports whether a time has come, and otherwise comes back then
		if at > now {
			g.planChores(at)
		}
		return at != 0 && at <= now
	}
	if g.session.is(sessionEnded) && after(g.session.leaves) {
		g.fail(protocol.SessionEnded())
		return
	}
	for len(g.queries.closed) > 0 && after(g.queries.closed[0].expires) {
		g.patcher.news.expired = true
		g.queries.closed[0].drop()
	}
	if after(g.recorder.due) {
		g.enqueue(sched.Bulk)
	}
	if after(g.schema.Ends) {
		g.hub.migrator.moveSoon(g)
	}
	if last := g.patcher.last; last != nil && g.schema.mustMove && after(last.until) {
		g.enqueue(sched.Bulk)
	}
	if g.arrival != nil && g.arrival.loaded != nil {
		g.planChores(now + loadingReview)
		g.arrival.reviewTurn(g)
	}

	var overdue []*subscription
	for i := 0; g.queries.count.unready > 0 && i < len(g.queries.all); i++ {
		// While the group waits for a migration's transaction to end, the node is not what it waits for.
		if s := g.queries.all[i]; s.state.unready() && g.schema.mustMove && g.schema.Version == h.schemas.Latest {
			s.waits = now
			g.planChores(now + h.config.Limits.Wait)
		} else if s.state.unready() && after(g.user.deadline(h, s.waits+s.ran())) {
			overdue = append(overdue, s)
		}
	}
	if paused := g.patcher.timer.pausedSince; paused != 0 && after(g.user.deadline(h, paused)) {
		stillPaused := now
		for _, s := range g.queries.all {
			s.views(func(v *views.View) {
				switch {
				case !v.Lags() || slices.Contains(overdue, s):
				case s.waits+h.config.Limits.Wait > now: // it was opened while the group was paused, and has a deadline of its own
					stillPaused = min(stillPaused, s.waits)
				default:
					overdue = append(overdue, s)
					g.endWait(paused, forRepair, true)
				}
			})
		}
		g.patcher.timer.pausedSince = stillPaused
		g.planChores(stillPaused + h.config.Limits.Wait)
	}
	for _, s := range overdue {
		if s.state.unready() {
			g.endWait(s.waits, waitsFor[s.state], true)
		}
		if s.state == zoning {
			s.refuse(new(zone.Pending))
		} else {
			s.refuse(g.waitedTooLong())
		}
	}
}
