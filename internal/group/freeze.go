package group

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/protocol"
)

// A group may have to stay at one version for long: until a view of it is open again, until it has moved on after a
// migration, or until a transaction of several ticks is whole. It is then frozen. Its subscriptions and their views go
// on, but its replica counts what they had at that version, so it can still be sent a patch there, and be told of a
// drop on time. It catches up in one step.

// frozen is a group as it was at a whole version.
type frozen struct {
	version uint64
	face    *face
	parts   []part
	later   news // which is true only of later versions
	exact   bool // it has had a patch from this hub, and all its complete queries were at that version
}

// part is what one subscription has counted in a frozen replica.
type part struct {
	of   *subscription
	rows *still
}

// find returns the place of a query's part, or -1. Its subscription may have been refused since.
func (f *frozen) find(id uint32) int {
	if f == nil {
		return -1
	}
	byID := func(p part, id uint32) int { return cmp.Compare(p.of.id, id) }
	if i, ok := slices.BinarySearchFunc(f.parts, id, byID); ok {
		return i
	}
	return -1
}

// touch comes before anything but a view's deltas changes a group. Within a transaction, that may be what holds it.
func (h *Hub) touch(g *Group) {
	if (h.partway || h.ticking) && g.frozen == nil && !g.ended && !g.scouting {
		h.freeze(g)
		h.wake(g)
	}
}

// freeze takes back what the present tick has counted, if any.
func (h *Hub) freeze(g *Group) {
	if g.frozen != nil {
		return
	}
	g.frozen = &frozen{
		version: h.version, face: g.era.face, exact: g.blocked == 0 && g.arriving == nil,
		parts: make([]part, 0, len(g.queries)),
	}
	for _, s := range g.sorted() {
		if s.attached() {
			rows, since := h.stillOf(s.content.shared)
			for _, d := range since {
				g.replica.count(&h.views.Rows, d.Row, -d.N)
			}
			g.frozen.parts = append(g.frozen.parts, part{s, rows})
		}
	}
}

// stays reports whether a group can be sent a patch at the version where it is frozen.
func (g *Group) stays() bool { return g.frozen != nil && g.frozen.exact }

// latest returns the news that is true of the hub's version.
func (g *Group) latest() *news {
	if g.frozen != nil {
		return &g.frozen.later
	}
	return &g.news
}

// takeOut no longer counts a part in its group's replica.
func (h *Hub) takeOut(p part) {
	g := p.of.group
	if p.rows.of != nil {
		h.countView(g, p.rows.of, -1)
	}
	for _, d := range p.rows.rows {
		g.replica.count(&h.views.Rows, d.Row, -d.N)
	}
	h.releaseStill(p.rows)
}

// dropFrozen takes a subscription out of the version where its group is frozen.
func (h *Hub) dropFrozen(s *subscription) {
	f := s.group.frozen
	if i := f.find(s.id); i >= 0 {
		h.takeOut(f.parts[i])
		f.parts = slices.Delete(f.parts, i, i+1)
	}
	f.later.forget(s.id)
}

// thaw brings a group to the hub's version, which must be whole.
func (h *Hub) thaw(g *Group) {
	if h.views.Rows.Arena.Fuller(3) {
		h.fail(g, errNoRoom)
		return
	}
	f := g.frozen
	for _, s := range g.sorted() { // first, so that a row which stays is never lost in between
		if !s.attached() {
			continue
		}
		sh := s.content.shared
		i := f.find(s.id)
		if i < 0 || !h.catchUp(g, f.parts[i].rows, sh) {
			h.countView(g, sh, 1)
			continue
		}
		h.releaseStill(f.parts[i].rows)
		f.parts[i].rows = nil
	}
	for _, p := range f.parts {
		if p.rows != nil {
			h.takeOut(p)
		}
	}
	g.frozen = nil
	g.closed = slices.DeleteFunc(g.closed, func(s *subscription) bool { return s.ended })
	g.news.add(f.later)
}

// catchUp counts a view in place of a still. It reports false if finding their difference would pay for no other group.
func (h *Hub) catchUp(g *Group, from *still, to *shared) bool {
	switch {
	case from.of == to:
	case from.to != to && (from.users == 1 || len(to.uses) == 1 && from.to != nil):
		return false
	default:
		for _, d := range h.stepTo(from, to) {
			g.replica.count(&h.views.Rows, d.Row, d.N)
		}
	}
	return true
}

// add takes what has happened since.
func (n *news) add(later news) {
	for _, state := range later.states {
		n.addState(state)
	}
	if later.ledger != nil {
		n.ledger = later.ledger
	}
	n.claims, n.schema = n.claims || later.claims, true
}

// addState lets the end of a query take the place of its other states.
func (n *news) addState(state protocol.QueryState) {
	if state.State != protocol.Complete {
		n.forget(state.ID)
	}
	n.states = append(n.states, state)
}

func (n *news) forget(id uint32) {
	n.states = slices.DeleteFunc(n.states, func(s protocol.QueryState) bool { return s.ID == id })
}
