package groups

import (
	"time"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/ivm/rows"
)

// lastNews is the rows that a group had yet to be sent when a migration came. The migration may pause the group for long, and
// ends its views, so those rows are put aside: at once as far as its views have come, and again just before it moves.
type lastNews struct {
	since  int64         // the first tick under the schema that the client has
	before views.Stamp   // the last commit before the migration
	until  time.Duration // for how long the move waits for the group's views to reach that

	at   views.Stamp // of the sets; zero if there are none to send
	sets []lastSet
}

// lastSet is for a slot whose view had other rows than were sent.
type lastSet struct {
	place int
	owner owner
	rows  rows.Set
}

// noteMigration comes just before the tick of a migration. No audit is made here, since all groups wait meanwhile. So news
// that one might refuse is left for finishOldSchema.
func (p *patcher) noteMigration() {
	// A view that takes longer is late for reasons of its own, and the group's other views keep their results no longer.
	const longestWait = time.Second
	g, h := p.group, p.hub
	if g.state != live || g.schema.mustMove || g.schema.checked != g.schema.Client || p.replica.told != g.schema.Client ||
		len(g.schema.Client.Lost) > 0 || // see bringsLostCells
		p.timer.due == 0 && len(p.news.ledger) == 0 && len(p.slots.stale(h.registry, nil)) == 0 {
		return
	}
	if p.last == nil {
		p.last = new(lastNews)
	}
	p.last.before, _ = h.registry.Whole(h.registry.Span(0))
	p.last.since, p.last.until = g.schema.Since, h.now()+longestWait
	at, ok := p.lastCut()
	if !ok || g.usage.hadLargeView || p.slots.anyStale(h.registry, at.Tick, h.hasOverHalf) {
		return
	}
	if sets, growth := p.setsAt(at); !g.user.exceeds(g.hub, growth) {
		p.last.put(at, sets)
	}
}

// finishOldSchema comes just before a group moves, and lets go of its views. It reports false if the move must wait for those
// to take in the commits from before the migration. The group is then woken.
func (p *patcher) finishOldSchema() bool {
	g, h := p.group, p.hub
	if p.last == nil {
		return true
	}
	if span := p.lastSpan(); span.Slowest != nil && span.From <= p.last.before.Tick && h.now() < p.last.until {
		p.await(span.Slowest)
		g.planChores(p.last.until)
		return false
	}
	if at, ok := (audit{group: g}).passes(p.lastCut); ok {
		sets, _ := p.setsAt(at)
		p.last.put(at, sets)
	}
	p.last.before, p.last.until = views.Stamp{}, 0
	return true
}

// lastSpan returns the ticks before the migration at which the group has news. There are none if its queries need other views.
func (p *patcher) lastSpan() views.Span {
	g := p.group
	if g.unreviewed || g.queries.count.rebinding > 0 || p.news.claims || g.session.is(sessionUnknown) {
		return views.Span{From: 1}
	}
	span := views.Span{From: max(p.since+1, p.last.since), To: p.last.before.Tick}
	p.slots.narrow(p.hub.registry, &span)
	return span
}

// lastCut returns the latest whole tick of those.
func (p *patcher) lastCut() (views.Stamp, bool) {
	span := p.lastSpan()
	if span.Slowest == nil { // the registry may have forgotten that tick
		return p.last.before, span.Has(p.last.before.Tick)
	}
	return p.hub.registry.Whole(span)
}

// setsAt returns the rows at a tick of the views that may have changed, and for how much all of those would count.
func (p *patcher) setsAt(at views.Stamp) (sets []lastSet, bytes int) {
	for _, i := range p.slots.stale(p.hub.registry, nil) {
		var set rows.Set
		if v := p.hub.registry.View(p.slots.ids[i]); v != nil {
			set, _ = v.Rows(at.Tick)
		}
		sets, bytes = append(sets, lastSet{i, p.slots.owners[i], set}), bytes+countsFor(set)
	}
	return sets, bytes
}

// hasRows reports whether some rows have been put aside, and not sent.
func (n *lastNews) hasRows() bool { return n != nil && n.at.Tick != 0 }

// take gives the slots those rows, but for the queries that have ended since.
func (n *lastNews) take(ss *slots, sets *patch.Sets) {
	for _, s := range n.sets {
		if s.owner != noOwner && s.place < len(ss.owners) && ss.owners[s.place] == s.owner {
			ss.replace(s.place, s.rows, sets)
		}
	}
	n.put(views.Stamp{}, nil)
}

// put retains some sets, in place of any that were put aside before. It does nothing to nil.
func (n *lastNews) put(at views.Stamp, sets []lastSet) {
	if n == nil {
		return
	}
	for _, s := range sets {
		s.rows.Retain()
	}
	for _, s := range n.sets {
		s.rows.Release()
	}
	n.at, n.sets = at, sets
}
