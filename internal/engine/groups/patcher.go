package groups

import (
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/engine/rollover"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// patcher is the part of a group that sends its patches. It decides when one is due and at which tick it can be made, and
// takes all that the patch needs into a patchStep. Of the rest of the group, it changes only which queries are complete.
type patcher struct {
	group  *Group
	hub    *Hub
	socket patch.Socket
	unsent *atomic.Int64 // as in an Arrival
	timer  patchTimer
	alarm  sched.Alarm // rings when the patch is due

	slots   slots
	replica replica
	tables  row.Subset // that the client has been told of, or needs for a query
	news    news
	last    *lastNews // only from a migration to the next patch
	since   int64     // no patch may be made at an earlier tick
	meeting int64     // as in a views.Subscriber

	// It has asked the registry to wake it when this view has moved on, or at the next whole tick.
	awaited    *views.View
	awaitsTick bool

	// As in an Arrival, and how many subscriptions have a load.
	loader patch.Loader
	post   func(func())
	loads  int
}

// busyRetry is how soon a group is looked at again when its socket could not take a patch.
const busyRetry = 20 * time.Millisecond

// rowsChanged takes news of one of the group's views, from a tick that arrived at some time.
func (p *patcher) rowsChanged(bulk bool, arrived time.Duration) {
	t := &p.timer
	t.prompt, t.hasBurst = t.prompt || !bulk, t.hasBurst || bulk
	t.concerns(arrived)
	switch at := max(p.hub.Pacer.Change(arrived, bulk, &t.rhythm), p.hub.now(), t.restsUntil); {
	case t.due == 0:
		t.burst = bulk && !p.awaitsPromptNews()
		p.hub.Times.News(t.burst, p.hub.now()-arrived, at-p.hub.now())
		p.sendAt(at)
	case t.due > at, t.burst && !bulk:
		t.burst = t.burst && bulk
		p.sendAt(at)
	}
}

// awaitsPromptNews reports whether the group has news that is no burst's, but has to wait for a view before it can be sent.
func (p *patcher) awaitsPromptNews() bool { return p.awaited != nil && !p.timer.burst }

// addEnding has the client told, no later than at some time, that a query is refused or dropped.
func (p *patcher) addEnding(state protocol.QueryState, at time.Duration) {
	p.news.addEnding(state)
	p.timer.burst = false
	p.sendAt(at)
}

// rebind has the next patch take the rows of a complete subscription from its new views.
func (p *patcher) rebind(s *subscription) {
	p.slots.assign(s)
	p.timer.burst = p.timer.burst || p.timer.due == 0 && !p.awaitsPromptNews() // access often changes for all at once
	p.sendAt(p.hub.now())
}

// sendSoon is for news that answers something that the client did.
func (p *patcher) sendSoon() {
	p.timer.burst = false
	p.sendAt(p.hub.now())
}

// sendAt has a patch sent at a time, or sooner if one is already due.
func (p *patcher) sendAt(at time.Duration) {
	t, h := &p.timer, p.hub
	if t.dueBy(at); t.due > max(h.now(), 1) && p.group.state == live {
		h.patchAlarms.Set(&p.alarm, t.due, p.group)
	} else {
		p.enqueue()
	}
}

func (p *patcher) enqueue() { p.group.enqueue(p.sendClass()) }

func (p *patcher) sendClass() sched.Class {
	switch {
	case p.group.state != live:
		return p.group.bindingClass()
	case p.timer.burst:
		return sched.Bulk
	}
	return sched.Upkeep
}

// mayPatch reports whether a patch is due, and the socket can take it. If it will be later, the group is woken then.
func (p *patcher) mayPatch() bool {
	t, h := &p.timer, p.hub
	switch {
	case p.group.state == loading && p.group.queries.count.unready > 0, t.due == 0:
	case t.due > max(h.now(), 1) && p.group.state == live:
		h.patchAlarms.Set(&p.alarm, t.due, p.group)
	case p.socket.Busy():
		p.awaitSocket()
	default:
		h.patchAlarms.Clear(&p.alarm)
		return true
	}
	return false
}

// awaitSocket also ends a loading group's turn, or a client that does not read would keep others from theirs.
func (p *patcher) awaitSocket() {
	p.group.arrival.endLoading()
	p.timer.pausedBySocket()
	p.hub.patchAlarms.Set(&p.alarm, p.hub.now()+busyRetry, p.group)
}

// awaitsOtherSockets reports whether the user must first read some of the patches that it has been sent. Those stay in memory
// until then, even if their queries have ended. A group with few rows goes on, since its patches cannot add much.
func (p *patcher) awaitsOtherSockets() bool {
	const fewBytes = 64 << 10
	if max(p.group.usage.counted, p.group.usage.bytes) <= fewBytes || p.unsent == nil || p.unsent.Load() <= int64(p.hub.config.Limits.UserBytes) {
		return false
	}
	p.awaitSocket()
	return true
}

func (p *patcher) addLedger(e ledgerEntry) {
	p.news.ledger, p.timer.prompt = append(p.news.ledger, e), true
	p.sendSoon()
}

// startPatch returns the step that sends the group a patch or writes its record, or nil if there is none to run now.
func (p *patcher) startPatch() sched.Step {
	g := p.group
	if p.news.isLedgerGone() {
		g.fail(errLedgerGone)
		return nil
	} else if !p.mayPatch() {
		p.auditAhead()
		return g.recorder.start(g)
	}
	g.charge(sched.Upkeep, time.Duration(len(p.slots.ids))*sched.CheckPrice)
	switch at, ok := (audit{group: g}).passes(p.cut); {
	case ok && !p.awaitsOtherSockets():
		defer p.refusePassedOver()
		return p.patchAt(at)
	case g.state == live && len(p.news.endings) > 0, !ok && p.last.hasRows():
		return p.patchInPlace()
	}
	return g.recorder.start(g)
}

// auditAhead is for a group that cannot be sent a patch yet. Once its user retains much, its queries are counted as they become
// ready. Otherwise a client that asks for much, and never reads or never finishes loading, would have the node retain all of it.
func (p *patcher) auditAhead() {
	g := p.group
	if g.usage.uncounted && g.retainsMuch() && !g.schema.mustMove && g.queries.count.rebinding == 0 {
		audit{group: g}.passes(func() (views.Stamp, bool) { return p.hub.registry.Whole(p.span(false)) })
	}
}

// span returns the ticks at which the group's complete queries have results. It narrows those for the queries that have
// become ready: for all of them, or else for each that leaves a whole tick.
func (p *patcher) span(all bool) views.Span {
	g, h := p.group, p.hub
	span := h.registry.Span(max(p.since, g.schema.Since))
	// Most often the latest tick will do, and then no view has to be read.
	if !h.registry.LatestIsWhole() || !p.slots.areCurrent(h.registry) {
		p.slots.narrow(p.hub.registry, &span)
	}
	for i := 0; g.queries.mayAnswer() && i < len(g.queries.all); i++ {
		if s := g.queries.all[i]; s.isUnanswered() {
			with := span
			if s.views(with.Narrow); with.To < span.To {
				p.slots.narrow(p.hub.registry, &with)
			}
			if _, ok := h.registry.Whole(with); ok || all {
				span = with
			}
		}
	}
	return span
}

// cut returns the latest whole tick at which the group can be sent a patch. If that is none, or one of its views is still
// behind, the group is woken when that changes. Queries that have become ready are answered at that tick if they can be.
func (p *patcher) cut() (at views.Stamp, ok bool) {
	g, h := p.group, p.hub
	if g.schema.mustMove || g.queries.count.rebinding > 0 || g.state == loading && g.queries.count.unready > 0 ||
		g.session.is(sessionUnknown) {
		p.hurryRebinding()
		return at, false // the last of those to become ready wakes the group
	}
	span := p.span(g.state == loading)
	if at, ok = h.registry.Whole(span); !ok {
		p.await(span.Slowest)
	} else if from := p.replica.position; from.Epoch == h.config.Epoch.ID && from.Version > at.Version {
		p.await(span.Slowest) // the client comes from a node that was further ahead
		ok = false
	} else if p.bringsLostCells(at.Tick) {
		h.migrator.moveSoon(g)
		ok = false
	}
	return at, ok
}

// hurryRebinding takes the new views that keep ordinary news from the client out of the backlog.
func (p *patcher) hurryRebinding() {
	for i := 0; p.timer.prompt && i < len(p.group.queries.all); i++ {
		if s := p.group.queries.all[i]; s.complete && s.state.unready() {
			s.views((*views.View).Hurry)
			s.common.views((*views.View).Hurry)
		}
	}
}

// await has the group woken when a view has moved on, or without one at the next whole tick.
func (p *patcher) await(v *views.View) {
	if v == nil {
		p.timer.pausedByTick()
	} else if p.timer.pausedByView(p.hub.now()) {
		p.group.planChores(p.timer.pausedSince + p.hub.config.Limits.Wait)
	}
	if v == nil && !p.awaitsTick || v != nil && v != p.awaited {
		p.hub.registry.Await(v, p)
	}
	if v == nil {
		p.awaitsTick = true
	} else {
		p.awaited = v
		p.timer.concerns(v.BehindSince())
		p.slots.hurry(p.hub.registry) // even for a burst, whose turn has come; they may be in the backlog of a far larger one
		v.Hurry()
	}
}

// Wake implements views.Waiter.
func (p *patcher) Wake() {
	p.awaited, p.awaitsTick = nil, false
	p.sendAt(p.hub.now())
}

// patchAt takes all that a patch at a tick needs.
func (p *patcher) patchAt(at views.Stamp) sched.Step {
	p.group.endPatchWait()
	step := p.newPatchStep(p.group.schema.Client, at.Version)
	step.tables = p.tables
	p.answer(step, at.Tick)
	step.keeps = p.loads > 0
	p.group.usage.countsUnanswered = p.group.queries.mayAnswer()
	more := p.slots.takeAt(p.hub.registry, at.Tick, &step.sets)
	p.last.put(views.Stamp{}, nil)
	step.ledger, p.last = p.news.takeLedger(at.Tick), nil
	p.timer.taken(at.Tick > p.since || !more)
	p.timer.burst = step.burst && more
	step.patch.Claims, p.news.claims, p.since = p.news.claims, false, at.Tick
	if p.news.isLedgerGone() || len(step.loads) > 0 && p.hasUncheckedLoad() {
		p.sendSoon()
	} else if more || len(p.news.ledger) > 0 || p.owesAnswer() {
		p.awaitNews(at)
	}
	if len(step.sets.Replaced) == 0 && !step.patch.First && !step.patch.Claims && step.ledger == nil && len(step.patch.Queries) == 0 &&
		p.replica.told == step.schema && len(step.loads) == 0 && len(step.withdrawals) == 0 {
		step.recycle()
		return p.group.recorder.start(p.group)
	}
	return step
}

// refusePassedOver follows a patch. A ready query is left out of one if it has no result at a tick that the group's other
// views have reached, which can last for as long as some view stays far behind. That wait has a deadline too.
func (p *patcher) refusePassedOver() {
	g, now := p.group, p.hub.now()
	for i := len(g.queries.all) - 1; i >= 0 && g.queries.mayAnswer(); i-- {
		switch s := g.queries.all[i]; {
		case !s.awaitsPatch():
		case s.passedOver == 0:
			s.passedOver = max(now, 1)
		case now >= g.user.deadline(p.hub, s.passedOver):
			g.endWait(s.passedOver, forRepair, true)
			s.refuse(g.waitedTooLong())
		}
	}
}

// awaitNews has the group woken when it may be sent more than what is valid at a tick.
func (p *patcher) awaitNews(after views.Stamp) {
	span := p.hub.registry.Span(after.Tick)
	if !p.slots.areCurrent(p.hub.registry) {
		p.slots.narrow(p.hub.registry, &span)
	}
	for i := 0; p.group.queries.mayAnswer() && i < len(p.group.queries.all); i++ {
		if s := p.group.queries.all[i]; s.isUnanswered() {
			s.views(span.Narrow)
		}
	}
	p.await(span.Slowest)
}

// patchInPlace takes the queries that have ended out of the replica, and leaves the others' rows as they are. So a grace
// period ends on time even while the group cannot advance. It does bring the rows that a migration has had put aside.
func (p *patcher) patchInPlace() sched.Step {
	step := p.newPatchStep(p.replica.told, max(p.replica.position.Version, p.replica.silentlyAt))
	if last := p.last; last.hasRows() {
		p.hub.Stats.LastNews++
		step.patch.Version, step.ledger = last.at.Version, p.news.takeLedger(last.at.Tick)
		p.since = max(p.since, last.at.Tick)
		last.take(&p.slots, &step.sets)
	}
	p.slots.takeInPlace(&step.sets)
	p.hub.Stats.PatchesInPlace++
	return step
}

func (p *patcher) newPatchStep(schema *rollover.ClientSchema, version uint64) *patchStep {
	h := p.hub
	var step *patchStep
	if n := len(h.patchSteps) - 1; n >= 0 {
		step, h.patchSteps = h.patchSteps[n], h.patchSteps[:n]
	} else {
		step = new(patchStep)
	}
	from := p.replica.position
	step.sets.Retainer = p.group.task.Retainer()
	step.group, step.replica, step.schema, step.burst = p.group, p.replica, schema, p.timer.burst
	step.hasBurst = p.timer.hasBurst
	step.tables, step.keeps = p.replica.tables, p.loads > 0
	step.patch = protocol.Patch{
		FromVersion: from.Version, FromStep: from.Step, Version: version, Digest: p.replica.digest,
		First: p.group.state == loading, Queries: p.news.endings,
	}
	if p.news.endings, p.news.places, p.news.expired = nil, nil, false; p.group.arrival != nil {
		step.arrival = *p.group.arrival
	}
	p.checkLoads(step)
	return step
}
