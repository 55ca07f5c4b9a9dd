package group

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/view"
	"github.com/levada-sync/levada/protocol"
)

// A group may have to stay at one version for long: until it has moved on after a migration, or until a transaction of
// several ticks is whole. It is then frozen. Its subscriptions and their views go on, but its replica counts what they
// had at that version, so it can still be sent a patch there, and be told of a drop on time. It catches up in one step.

// frozen is a group as it was at a whole version.
type frozen struct {
	version uint64
	face    *face
	parts   []part
	later   news // which is true only of later versions
	exact   bool // it was not held already, with some queries at that version and others not
}

// part is what one subscription has counted in a frozen replica.
type part struct {
	of   *subscription
	rows *still
}

// still is the rows that a view had at some time. They are copied only once the view changes or closes.
type still struct {
	of    *shared      // until then
	rows  []view.Delta // from then on, and retained
	users int
}

// touch comes before anything changes a group. Partway through a transaction, the group is still as it was before that.
func (h *Hub) touch(g *Group) {
	if h.partway && g.frozen == nil && !g.ended && !g.scouting {
		h.freeze(g)
		h.wake(g)
	}
}

func (h *Hub) freeze(g *Group) {
	if g.frozen != nil {
		return
	}
	g.frozen = &frozen{
		version: h.version, face: g.era.face, exact: g.blocked == 0 && g.arriving == nil,
		parts: make([]part, 0, len(g.queries)),
	}
	for _, s := range g.sorted() {
		if sh := s.content.shared; s.attached() {
			if sh.still == nil {
				sh.still = &still{of: sh}
			}
			sh.still.users++
			g.frozen.parts = append(g.frozen.parts, part{s, sh.still})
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

// leaveBehind comes before a view's change is counted, which is not for the frozen groups.
func (h *Hub) leaveBehind(sh *shared, deltas []view.Delta) {
	for i := 0; h.partway && i < len(sh.groups); i++ {
		if g := sh.groups[i]; g != nil {
			h.touch(g)
		}
	}
	if sh.still != nil {
		h.keepStill(sh, deltas)
	}
}

// keepStill copies the rows that a view had before some deltas.
func (h *Hub) keepStill(sh *shared, deltas []view.Delta) {
	rows := h.scratch.deltas[:0]
	for id := range sh.view.Rows() {
		h.views.Rows.Expect(id)
		rows = append(rows, view.Delta{Row: id, N: 1})
	}
	for _, d := range deltas {
		rows = append(rows, view.Delta{Row: d.Row, N: -d.N})
	}
	if h.scratch.deltas = rows; len(deltas) > 0 {
		rows = view.Net(rows)
	}
	for _, d := range rows {
		h.views.Rows.Retain(d.Row)
	}
	sh.still.of, sh.still.rows, sh.still = nil, slices.Clone(rows), nil
}

func (h *Hub) releaseStill(s *still) {
	if s.users--; s.users > 0 {
		return
	}
	if s.of != nil {
		s.of.still = nil
	}
	for _, d := range s.rows {
		h.views.Rows.Release(d.Row)
	}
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
	if i := slices.IndexFunc(f.parts, func(p part) bool { return p.of == s }); i >= 0 {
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
	byID := func(p part, id uint32) int { return cmp.Compare(p.of.id, id) }
	for _, s := range g.sorted() { // first, so that a row which stays is never lost in between
		i, had := slices.BinarySearchFunc(f.parts, s.id, byID)
		switch {
		case !s.attached():
		case had && f.parts[i].rows.of == s.content.shared:
			h.releaseStill(f.parts[i].rows)
			f.parts[i].rows = nil
		default:
			h.countView(g, s.content.shared, 1)
		}
	}
	for _, p := range f.parts {
		if p.rows != nil {
			h.takeOut(p)
		}
	}
	g.frozen, g.clock.held = nil, released
	g.closed = slices.DeleteFunc(g.closed, func(s *subscription) bool { return s.ended })
	g.news.add(f.later)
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
