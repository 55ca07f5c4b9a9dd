package hub

import (
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/registry"
)

// lastNews is the rows that a group had yet to be sent when a migration came, because its socket was busy or its patch was
// being held. The migration may hold the group for long, and ends its views, so those rows are put aside.
type lastNews struct {
	at   registry.Stamp
	sets []lastSet
}

// lastSet is for a slot whose view had other rows than were sent.
type lastSet struct {
	place int
	owner owner
	rows  *rows.Set
}

// putNewsAside comes just before the tick of a migration. It passes over news that is not a plain change of rows under the
// client's schema, or that an audit might refuse.
func (p *patcher) putNewsAside() {
	g, h := p.group, p.hub
	if p.timer.due == 0 || g.state != live || g.unreviewed || g.queries.count.rebinding > 0 || p.news.claims ||
		g.schema.mustMove || g.schema.checked != g.schema.Client || p.replica.told != g.schema.Client {
		return
	}
	span := h.views.Span(max(p.since+1, g.schema.Since))
	p.slots.narrow(h.views, &span)
	at, ok := h.views.Whole(span)
	if !ok || g.usage.hadLargeView || p.slots.anyStale(h.views, at.Tick, h.hasOverHalf) {
		return
	}
	last, growth := &lastNews{at: at}, 0
	for _, i := range p.slots.stale(h.views, nil) {
		var set *rows.Set
		if v := h.views.View(p.slots.ids[i]); v != nil {
			set, _ = v.Rows(at.Tick)
		}
		last.sets, growth = append(last.sets, lastSet{i, p.slots.owners[i], set}), growth+set.Bytes()+rowOverhead*set.Len()
	}
	if g.user.bytes+growth <= h.config.Limits.UserBytes {
		p.last = last
	}
}

// take gives the slots those rows, but for the queries that have ended since.
func (n *lastNews) take(ss *slots, sets *group.Sets) {
	for _, s := range n.sets {
		if s.owner != noOwner && s.place < len(ss.owners) && ss.owners[s.place] == s.owner {
			ss.replace(s.place, s.rows, sets)
		}
	}
}
