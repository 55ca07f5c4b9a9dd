package hub

import (
	"log/slog"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/invariants"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/registry"
	"github.com/levada-sync/levada/internal/rollover"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sched"
	"github.com/levada-sync/levada/protocol"
)

// replica is what the node knows of the client's replica, once that has applied every patch that was sent.
type replica struct {
	position protocol.Position
	digest   uint32
	rows     int // about how many it has; one that several views need counts for each
	churn    int // keys gained and lost since the last record
	// The ids of the replica's schema, and of the one that the client expects the next patch under.
	schema, announced string
	told              *rollover.ClientSchema // that of the last patch on this socket
	// silentlyAt is the version of the last patch that was not sent, because rows had only moved from one view to another.
	// The replica is right at both that version and its position's, but the slots divide its rows as of the later one.
	silentlyAt uint64
}

// slot is one view of a complete subscription.
//
// Invariant: the replica's rows are the union of its slots' sent sets.
type slot struct {
	view     *registry.View     // nil if the subscription no longer has it
	progress *registry.Progress // of that view
	// sent is the view's rows at the tick g.taken, unless the slot is fresh: it has got this view since then.
	sent  *rows.Set
	fresh bool
	of    *subscription // nil if the client is to be told that the query has ended
}

// news is what the next patch has to say besides rows.
type news struct {
	endings []protocol.QueryState // queries that were refused or dropped
	places  map[uint32]int        // of the endings, by id; one hello can have thousands refused
	ledger  []ledgerEntry         // the oldest first
	claims  bool
}

func (n *news) addEnding(state protocol.QueryState) {
	if place, ok := n.places[state.ID]; ok {
		n.endings[place] = state
		return
	}
	if n.places == nil {
		n.places = map[uint32]int{}
	}
	n.places[state.ID], n.endings = len(n.endings), append(n.endings, state)
}

func (n *news) hasEnding(id uint32) bool {
	_, ok := n.places[id]
	return ok
}

func (g *Group) addLedger(e ledgerEntry) {
	g.news.ledger = append(g.news.ledger, e)
	g.sendSoon()
}

// reslot makes the slots of a complete subscription name its present views. The rows that were sent for a view that it
// no longer has stay in a slot until the next patch, so they are compared with those of the view that replaces it.
func (g *Group) reslot(s *subscription) {
	var free []int
	for i := range g.slots {
		if g.slots[i].of == s {
			g.slots[i].view, free = nil, append(free, i)
		}
	}
	add := func(v *registry.View) {
		if len(free) > 0 {
			g.slots[free[0]], free = slot{view: v, progress: v.Progress, sent: g.slots[free[0]].sent, fresh: true, of: s}, free[1:]
		} else {
			g.slots = append(g.slots, slot{view: v, progress: v.Progress, fresh: true, of: s})
		}
	}
	for _, u := range s.parts {
		if u.View != nil {
			add(u.View)
		}
	}
	for _, u := range s.gates {
		add(u.View)
	}
}

// vacate has the next patch take a subscription's rows out of the replica.
func (g *Group) vacate(s *subscription) {
	for i := range g.slots {
		if g.slots[i].of == s {
			g.slots[i].view, g.slots[i].of = nil, nil
		}
	}
}

// startPatch returns the step that sends the group a patch or writes its record, or nil if there is none to run now.
func (g *Group) startPatch() sched.Step {
	if !g.mayPatch() {
		return g.startRecord()
	}
	g.hub.queue.Charge(g.Account(), sched.Upkeep, time.Duration(len(g.slots))*sched.CheckPrice)
	at, ok := g.cut()
	for a := (audit{Group: g}); ok && (a.overBudget(at) || a.overLimit(at)); at, ok = g.cut() {
		if a.spend(len(g.subscriptions) + len(g.slots)); a.isSpent() {
			g.enqueue(g.sendClass())
			return nil
		}
	}
	switch {
	case ok:
		return g.patchAt(at)
	case g.state == live && len(g.news.endings) > 0:
		return g.patchInPlace()
	}
	return g.startRecord()
}

// cut returns the latest whole tick at which the group can be sent a patch. If that is none, or one of its views is still
// behind, the group is woken when that changes. Queries that have become ready are answered at that tick if they can be.
func (g *Group) cut() (at registry.Stamp, ok bool) {
	h := g.hub
	if g.mustMove || g.count.rebinding > 0 || g.state == loading && g.count.unready > 0 {
		return at, false // the last of those to become ready wakes the group
	}
	span := h.views.Span(max(g.since, g.schema.Since))
	for i := range g.slots {
		if s := &g.slots[i]; s.view != nil {
			span.NarrowBy(s.view, s.progress)
		}
	}
	for i := 0; g.count.unanswered > g.count.unready && i < len(g.subscriptions); i++ {
		if s := g.subscriptions[i]; s.state == ready && !s.complete {
			with := span
			s.views(with.Narrow)
			if _, ok := h.views.Whole(with); ok || g.state == loading {
				span = with
			}
		}
	}
	if at, ok = h.views.Whole(span); !ok {
		g.await(span.Slowest)
	} else if p := g.replica.position; p.Epoch == h.config.Epoch.ID && p.Version > at.Version {
		g.await(span.Slowest) // the client comes from a node that was further ahead
		ok = false
	}
	return at, ok
}

// await has the group woken when a view has moved on, or without one at the next whole tick.
func (g *Group) await(v *registry.View) {
	g.timing.heldBy(g, v)
	if v == nil && !g.timing.awaitsTick || v != nil && v != g.awaited {
		g.hub.views.Await(v, g)
	}
	if v == nil {
		g.timing.awaitsTick = true
	} else {
		g.awaited = v
	}
}

// answerable reports whether a subscription is ready but unanswered, and has all its results at a tick.
func (s *subscription) answerable(tick int64) bool {
	if s.state != ready || s.complete {
		return false
	}
	span := registry.Span{From: tick, To: tick}
	s.views(span.Narrow)
	return span.From <= span.To
}

// patchAt takes all that a patch at a tick needs.
func (g *Group) patchAt(at registry.Stamp) sched.Step {
	g.endPatchWait()
	p := g.newPatchStep(g.schema.Client, at.Version)
	more := false // there is news of later ticks, or a view that is long overdue with its own
	for i := 0; g.count.unanswered > g.count.unready && i < len(g.subscriptions); i++ {
		if s := g.subscriptions[i]; s.answerable(at.Tick) {
			s.setComplete(true)
			g.reslot(s)
			p.patch.Queries = append(p.patch.Queries, protocol.QueryState{ID: s.id, State: protocol.Complete})
		}
	}
	changed := g.takeSets(p, func(s *slot) (set *rows.Set) {
		if s.view != nil && !s.fresh && s.progress.Unchanged(g.taken) {
			return s.sent
		} else if s.fresh = false; s.view != nil {
			var superseded bool
			set, superseded = s.view.Rows(at.Tick)
			more = more || superseded || s.view.Lags()
		}
		return set
	})
	for len(g.news.ledger) > 0 && g.news.ledger[0].tick <= at.Tick {
		p.ledger, g.news.ledger = g.news.ledger[0].row, g.news.ledger[1:]
	}
	if len(g.news.ledger) == 0 {
		g.news.ledger = nil
	}
	if g.timing.due, g.timing.burst = 0, false; at.Tick > g.since || !more {
		g.timing.heldSince = 0
	}
	p.patch.Claims, g.news.claims, g.since, g.taken = g.news.claims, false, at.Tick, at.Tick
	if more || len(g.news.ledger) > 0 || g.count.unanswered > g.count.unready {
		g.awaitNews(at)
	}
	if !changed && !p.patch.First && !p.patch.Claims && p.ledger == nil && len(p.patch.Queries) == 0 &&
		g.replica.schema == p.schema.Public.ID {
		p.recycle()
		return g.startRecord()
	}
	return p
}

// awaitNews has the group woken when it may be sent more than what holds at a tick.
func (g *Group) awaitNews(after registry.Stamp) {
	span := g.hub.views.Span(after.Tick)
	for _, s := range g.subscriptions {
		if s.state == ready {
			s.views(span.Narrow)
		}
	}
	g.await(span.Slowest)
}

// patchInPlace takes the queries that have ended out of the replica, and leaves the others' rows as they are. So a grace
// period ends on time even while the group cannot advance.
func (g *Group) patchInPlace() sched.Step {
	p := g.newPatchStep(g.replica.told, max(g.replica.position.Version, g.replica.silentlyAt))
	g.takeSets(p, func(s *slot) *rows.Set {
		if s.of == nil {
			return nil
		}
		return s.sent
	})
	g.hub.Stats.PatchesInPlace++
	return p
}

// takeSets gives each slot the rows that the client is about to be sent, and reports whether any has others than before.
func (g *Group) takeSets(p *patchStep, next func(*slot) *rows.Set) (changed bool) {
	emptied := false
	for i := range g.slots {
		s := &g.slots[i]
		set := next(s)
		if set != nil || s.sent != nil {
			p.before, p.after = append(p.before, s.sent), append(p.after, set)
		}
		if set != s.sent {
			s.sent, changed = set, true
		}
		emptied = emptied || s.view == nil && set == nil
	}
	if emptied {
		g.slots = slices.DeleteFunc(g.slots, func(s slot) bool { return s.view == nil && s.sent == nil })
	}
	return changed
}

// patchStep makes one patch and sends it, without the lock.
type patchStep struct {
	group         *Group
	before, after []*rows.Set
	*buffers      // only while it runs

	patch   protocol.Patch
	replica replica // before the patch, and then after it
	schema  *rollover.ClientSchema
	arrival arrival
	ledger  row.Row
	burst   bool

	sent    bool
	bytes   int
	failure *protocol.Error
}

func (g *Group) newPatchStep(schema *rollover.ClientSchema, version uint64) *patchStep {
	h := g.hub
	var p *patchStep
	if n := len(h.patchSteps) - 1; n >= 0 {
		p, h.patchSteps = h.patchSteps[n], h.patchSteps[:n]
	} else {
		p = new(patchStep)
	}
	from := g.replica.position
	p.group, p.replica, p.schema, p.burst = g, g.replica, schema, g.timing.burst
	p.patch = protocol.Patch{
		FromVersion: from.Version, FromStep: from.Step, Version: version, Digest: g.replica.digest,
		First: g.state == loading, Queries: g.news.endings,
	}
	if g.news.endings, g.news.places = nil, nil; g.arrival != nil {
		p.arrival = *g.arrival
	}
	return p
}

func (p *patchStep) recycle() {
	const mostSpare = 128
	h := p.group.hub
	clear(p.before)
	clear(p.after)
	*p = patchStep{before: p.before[:0], after: p.after[:0]}
	if len(h.patchSteps) < mostSpare {
		h.patchSteps = append(h.patchSteps, p)
	}
}

// Run implements sched.Step.
func (p *patchStep) Run(run *sched.Run) {
	p.buffers = takeBuffers(run)
	defer endIfAbandoned()
	defer p.release()
	run.Spent(sched.FramePrice)
	if p.failure = p.settleWrites(); p.failure != nil {
		return
	}
	patch, r, public := &p.patch, &p.replica, p.schema.Public
	migrates := r.schema != "" && r.schema != public.ID
	if p.addRows(migrates); invariants.Enabled {
		p.check()
	}
	if !patch.First && !migrates && !patch.Claims && patch.Ledger == nil && len(patch.Queries)+patch.PutCount+patch.DeleteCount == 0 {
		return // all that changed has changed back
	}
	if r.announced != "" && r.announced != public.ID {
		announcement := public
		p.group.socket.Send(&announcement)
	}
	p.frame = patch.Append(p.frame[:0])
	p.sent, p.bytes = true, len(p.frame)
	p.group.socket.SendPatch(p.frame, p.burst)
	r.position = protocol.Position{Epoch: p.group.hub.config.Epoch.ID, Version: patch.Version, Step: patch.FromStep + 1}
	for i, set := range p.after {
		if set != p.before[i] {
			r.rows += set.Len() - p.before[i].Len()
		}
	}
	r.digest, r.schema, r.announced, r.told = patch.Digest, public.ID, public.ID, p.schema
}

func (p *patchStep) addRows(migrates bool) {
	var kept func(table uint32) bool
	if migrates {
		kept = p.schema.Left.Kept(p.replica.schema)
	}
	emptied := func(t *row.Table) bool { return !t.Hidden && !kept(t.ID) }
	switch held := p.arrival.held; {
	case held != nil:
		if migrates {
			held.Forget(kept)
		}
		p.replica.churn += p.maker.Resume(&p.patch, held, p.schema.Whole, p.after)
	case migrates && !p.patch.First && slices.ContainsFunc(p.replica.told.Left.Tables, emptied):
		p.replica.churn += p.maker.Migrate(&p.patch, p.before, p.after, kept)
	default:
		p.replica.churn += p.maker.Diff(&p.patch, p.before, p.after)
		p.patch.Reset = p.patch.First
	}
}

// settleWrites adds the ledger, if it has changed or the patch is the first.
func (p *patchStep) settleWrites() *protocol.Error {
	if p.ledger == nil && !p.patch.First {
		return nil
	}
	ledger := new(protocol.Ledger)
	if p.patch.Ledger = ledger; p.ledger != nil {
		ledger.Last = uint64(p.ledger.Cell(row.LedgerLast).Int())
		if list := p.ledger.Cell(row.LedgerRejected); len(list) > len("[]") && ledger.AddEntries(list) != nil {
			return protocol.Errorf(protocol.Internal, "this client's row in levada.ledger is malformed")
		}
	}
	if p.patch.First && ledger.Last < p.arrival.settled {
		return protocol.Errorf(protocol.LedgerBehind,
			"the database has this client's writes up to %d, but %d was settled; it was probably restored",
			ledger.Last, p.arrival.settled)
	}
	return nil
}

// Finish implements sched.Step.
func (p *patchStep) Finish(err error) {
	g, h := p.group, p.group.hub
	defer p.recycle()
	switch {
	case g.state == left:
	case err != nil:
		slog.Error("a patch could not be made, which is a bug; its client has to connect again", "error", err)
		g.fail(protocol.Errorf(protocol.Internal, "the node failed to make a patch"))
	case p.failure != nil:
		g.fail(p.failure)
	case p.sent:
		g.replica, g.timing.sent, g.state = p.replica, h.now(), live
		if len(p.patch.Queries) > 0 && len(g.news.endings) == 0 || p.patch.First {
			g.drops.sentAllBut(g.closed)
		}
		g.arrival.endLoading()
		g.arrival = nil
		h.Stats.countPatch(&p.patch, p.bytes)
		g.planRecord()
	default:
		g.replica.silentlyAt = p.patch.Version
	}
	if g.records.due != 0 && g.records.due <= h.now() {
		g.enqueue(sched.Bulk)
	}
}
