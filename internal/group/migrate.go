package group

import (
	"errors"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A hub has one schema for life. After a migration each group moves on to a hub that has the next, which sends it what
// differs, and first tells its client of the schema.

// Compiler returns that of the hub's schema. The queries given to a hub must have been compiled by it.
func (h *Hub) Compiler() *query.Compiler { return h.config.Compiler }

// MoveOn takes a group out of the hub, whatever it is in the middle of. It returns nil only if the group has ended.
func (h *Hub) MoveOn(g *Group) *Move {
	if g.ended {
		return nil
	}
	m := h.pack(g)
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

func (h *Hub) announce(g *Group) {
	if a := g.arriving; a != nil && a.announced != "" && a.announced != h.schema.ID {
		g.socket.Send(&h.schema)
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
		if g.dormant == nil {
			g.dormant = map[uint32]query.Request{}
		}
		g.dormant[q.id] = q.request
		h.weights.add(&g.user.weight, q.Weight())
	}
	h.report(g, refusal(q.id, q.err))
}

func (h *Hub) forgetDormant(g *Group, id uint32) {
	if request, ok := g.dormant[id]; ok {
		delete(g.dormant, id)
		h.weights.add(&g.user.weight, -request.Weight())
	}
}

func (g *Group) dormantQueries() (queries []Query) {
	for _, id := range slices.Sorted(maps.Keys(g.dormant)) {
		if g.queries[id] == nil {
			queries = append(queries, Query{id: id, request: g.dormant[id]})
		}
	}
	return queries
}
