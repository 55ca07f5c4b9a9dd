package group

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A hub has one schema for life. After a migration each group moves on to a hub that has the next, which sends it what
// differs, and first tells its client of the schema.

// Compiler returns that of the hub's schema. The queries given to a hub must have been compiled by it.
func (h *Hub) Compiler() *query.Compiler { return h.config.Compiler }

// Refused reports whether the query did not compile.
func (q Query) Refused() bool { return q.err != nil }

// MoveOn takes a group out of the hub, whatever it is in the middle of, for one under a later schema. It returns nil
// only if the group has ended. As in a resume, rows are known by their keys and versions.
func (h *Hub) MoveOn(g *Group, later *row.Schema) *Move {
	if g.ended {
		return nil
	}
	kept := later.Kept(h.schema.ID)
	m := h.pack(g)
	m.arrival.Held, m.rows = sizedKeySet(g.replica.rows.Len(), 0), new(KeySet)
	for id := range g.replica.held() {
		if table := uint32(h.views.Rows.Header(id).Table); kept(table) {
			m.arrival.Held.addKey(table, h.keyOf(id))
		}
	}
	m.arrival.news = news{states: g.news.states, claims: g.news.claims} // its ledger may be ahead of the next hub
	if a := g.arriving; a != nil {                                      // this hub has sent it nothing
		m.arrival.Held, m.arrival.Settled, m.arrival.Loaded, m.rows = a.held, a.settled, a.loaded, a.moved
		m.arrival.Schema, m.arrival.Announced = a.schema, a.announced
		a.loaded = func() {}
	}
	h.Leave(g)
	return m
}

// Replace ends the group of a client that has connected again, to another hub.
func (h *Hub) Replace(client string) {
	if older := h.groups[client]; older != nil {
		h.fail(older, protocol.Errorf(protocol.Replaced, "this group has connected again"))
	}
}

// dropEmptied forgets the keys of the tables that the client empties when it takes up the hub's schema.
func (h *Hub) dropEmptied(a *arriving) {
	if a.held != nil && a.schema != "" && a.schema != h.schema.ID {
		kept := h.config.Epoch.Schema.Kept(a.schema)
		a.held.keys = slices.DeleteFunc(a.held.keys, func(k heldKey) bool { return !kept(k.table) })
	}
}

// turnDown refuses a query that did not compile. If a later schema may cure that, the group keeps it for the next hub.
func (h *Hub) turnDown(g *Group, q Query) {
	h.forgetDormant(g, q.id)
	switch {
	case !errors.Is(q.err, row.ErrMigrating):
	case len(g.queries)+len(g.dormant) >= h.config.Budget.Queries,
		!h.weights.allows(g.user.weight, q.Weight(), len(h.users)):
		q.err = errTooMany
	default:
		h.keepDormant(g, Query{id: q.id, request: q.request})
	}
	h.report(g, refusal(q.id, q.err))
}

func (h *Hub) keepDormant(g *Group, q Query) {
	if h.forgetDormant(g, q.id); g.dormant == nil {
		g.dormant = map[uint32]Query{}
	}
	g.dormant[q.id] = Query{id: q.id, request: q.request, complete: q.complete}
	h.weights.add(&g.user.weight, q.Weight())
}

// closeDormant leaves it to the next hub to run out the grace period of a query that the client takes for complete.
func (h *Hub) closeDormant(g *Group, id uint32, expires time.Duration) {
	if q := g.dormant[id]; q.complete && q.expires == 0 {
		q.expires = expires
		g.dormant[id] = q
		g.drops.add(expires)
	} else if !q.complete {
		h.forgetDormant(g, id)
	}
}

func (h *Hub) forgetDormant(g *Group, id uint32) {
	if q, ok := g.dormant[id]; ok {
		delete(g.dormant, id)
		h.weights.add(&g.user.weight, -q.Weight())
	}
}

func (g *Group) packDormant(m *Move) {
	for _, id := range slices.Sorted(maps.Keys(g.dormant)) {
		q := g.dormant[id]
		if g.queries[id] != nil { // the client has used the id again
			continue
		}
		if m.arrival.Queries = append(m.arrival.Queries, q); q.expires != 0 {
			m.closed = append(m.closed, closing{id, q.expires})
		}
	}
	slices.SortStableFunc(m.closed, func(a, b closing) int { return cmp.Compare(a.expires, b.expires) })
}
