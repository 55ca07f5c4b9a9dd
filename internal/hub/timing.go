package hub

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/registry"
	"github.com/levada-sync/levada/internal/sched"
)

const (
	// gatherTime is how long a query that is ready waits for others of its group that are not, to share their patch.
	gatherTime = 25 * time.Millisecond
	// busyRetry is how soon a group is looked at again when its socket could not take a patch.
	busyRetry = 20 * time.Millisecond
	// loadingReview is how often a group that is loading is looked at, to see whether its own user is what holds it up.
	loadingReview = 25 * time.Millisecond
)

// timing says when a group is sent its next patch.
type timing struct {
	due  time.Duration // 0 if it has no news
	sent time.Duration // when it was last sent one
	// burst says that its news came to very many groups at once. Patches of other news may then pass this one.
	burst bool
	// awaitsTick says that it has asked the registry to be woken at the next whole tick.
	awaitsTick bool
	// socketWasBusy says that its socket has put off the patch that is due.
	socketWasBusy bool
	// heldSince is since when views that are behind have kept it from any later version, or 0. It has nothing to do with
	// Hub.Hold.
	heldSince time.Duration

	patchAlarm, choreAlarm sched.Alarm
}

// heldBy notes that the group waits for a view, or with nil for the next whole tick. Only a view's wait has a deadline.
func (t *timing) heldBy(g *Group, v *registry.View) {
	if v == nil {
		t.heldSince = 0 // a large transaction, or the log, is not the node's doing
	} else if t.heldSince == 0 {
		t.heldSince = max(g.hub.now(), 1)
		g.planChores(t.heldSince + g.hub.config.Limits.Wait)
	}
}

// RowsChanged implements registry.Subscriber. The change waits out the hub's Hold, counted from the first change and not
// from the last patch, which gives the fewest patches for the longest wait.
func (g *Group) RowsChanged() {
	h := g.hub
	if g.timing.due != 0 {
		if g.timing.due > h.now()+h.Hold {
			g.sendAt(h.now() + h.Hold)
		}
		return
	}
	crowded, sudden := h.bursts.count(h.now(), h.Hold)
	if g.timing.burst = crowded; sudden {
		g.sendAt(h.now()) // the patches of a burst queue for the link anyway, which would stand idle meanwhile
	} else {
		g.sendAt(h.now() + h.Hold)
	}
}

// sendSoon is for news that answers something that the client did.
func (g *Group) sendSoon() {
	g.timing.burst = false
	g.sendAt(g.hub.now())
}

// sendAt has a patch sent at a time, or sooner if one is already due.
func (g *Group) sendAt(at time.Duration) {
	t, h := &g.timing, g.hub
	if at = max(at, 1); t.due == 0 || at < t.due {
		t.due = at
	}
	if at := max(t.due, t.sent+h.config.Gap); at > max(h.now(), 1) && g.state == live {
		h.patchAlarms.Set(&t.patchAlarm, at, g)
	} else {
		g.enqueue(g.sendClass())
	}
}

func (g *Group) sendClass() sched.Class {
	switch {
	case g.state != live:
		return g.bindingClass()
	case g.timing.burst:
		return sched.Bulk
	}
	return sched.Upkeep
}

// mayPatch reports whether a patch is due, and the socket can take it. If it will be later, the group is woken then.
func (g *Group) mayPatch() bool {
	t, h := &g.timing, g.hub
	at := max(t.due, t.sent+h.config.Gap)
	switch {
	case g.state == loading && g.count.unready > 0, t.due == 0:
	case at > max(h.now(), 1) && g.state == live:
		h.patchAlarms.Set(&t.patchAlarm, at, g)
	case g.socket.Busy():
		t.heldSince, t.socketWasBusy = 0, true
		h.patchAlarms.Set(&t.patchAlarm, h.now()+busyRetry, g)
	default:
		h.patchAlarms.Clear(&t.patchAlarm)
		return true
	}
	return false
}

// bursts notices when very many groups get news at once, as they do from a row that nearly everybody has.
type bursts struct {
	began     time.Duration // the present window
	groups    int           // that have got news in it
	crowdedAt time.Duration // when a window last had too many
	sudden    bool
}

const (
	burstWindow = 20 * time.Millisecond
	burstGroups = 2048
)

// count takes note of one more group. It reports whether that is beyond burstGroups in a short time, and whether this is
// sudden. A crowd that comes within a hold of the last one is the usual load, and is held like any other news.
func (b *bursts) count(now, hold time.Duration) (crowded, sudden bool) {
	if now-b.began > burstWindow {
		b.began, b.groups = now, 0
	}
	if b.groups++; b.groups == burstGroups {
		b.sudden, b.crowdedAt = now-b.crowdedAt >= hold, now
	}
	return b.groups >= burstGroups, b.groups >= burstGroups && b.sudden
}

func (g *Group) planChores(at time.Duration) {
	if g.state != left {
		g.hub.choreAlarms.Set(&g.timing.choreAlarm, at, g)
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
	for len(g.closed) > 0 && after(g.closed[0].expires) {
		g.closed[0].drop()
	}
	if after(g.records.due) {
		g.enqueue(sched.Bulk)
	}
	if after(g.schema.Ends) {
		g.moveSoon()
	}
	if g.arrival != nil && g.arrival.loaded != nil {
		if g.planChores(now + loadingReview); g.user.Heavy(now) {
			g.arrival.endLoading()
		}
	}

	var overdue []*subscription
	for i := 0; g.count.unready > 0 && i < len(g.subscriptions); i++ {
		// While the group waits for a migration's transaction to end, the node is not what it waits for.
		if s := g.subscriptions[i]; s.state.unready() && g.mustMove && g.schema == h.schemas.Latest {
			s.waits = now
			g.planChores(now + h.config.Limits.Wait)
		} else if s.state.unready() && after(s.waits+h.config.Limits.Wait) {
			overdue = append(overdue, s)
		}
	}
	if held := g.timing.heldSince; held != 0 && after(held+h.config.Limits.Wait) {
		g.timing.heldSince = now
		g.planChores(now + h.config.Limits.Wait)
		for _, s := range g.subscriptions {
			s.views(func(v *registry.View) {
				if v.Lags() && !slices.Contains(overdue, s) {
					overdue = append(overdue, s)
					g.endWait(held, forRepair, true)
				}
			})
		}
	}
	for _, s := range overdue {
		if s.state.unready() {
			g.endWait(s.waits, waitsFor[s.state], true)
		}
		s.refuse(g.waitedTooLong())
	}
}
