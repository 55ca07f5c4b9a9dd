package group

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// narrowing is a hub's account of the migrations that it has outlasted.
type narrowing struct {
	sieve  *query.Sieve
	left   *row.Schema
	schema protocol.Schema // what is left of the hub's
	told   map[*Group]bool // of that schema
	held   map[*Group]bool // at a version before the migration, until they move on
}

// Narrow comes before the first tick after a migration, with what is left of the hub's schema. The groups that it does
// not touch go on being served. The others get no further patch from this hub, which closes the views that cannot run.
// It returns the clients that have something to wait for.
//
// If most groups would be held it changes nothing and reports false: ticks would only take time from their move.
func (h *Hub) Narrow(left *row.Schema) (waiting []string, ok bool) {
	sieve := h.config.Compiler.Sieve(left)
	if h.touched(sieve) > len(h.groups)/2 {
		return nil, false
	}
	if h.narrowing == nil {
		h.narrowing = &narrowing{schema: h.schema, held: map[*Group]bool{}}
	}
	n := h.narrowing
	n.sieve, n.left = sieve, left
	if text, id := left.Public(); id != n.schema.ID {
		n.schema, n.told = protocol.Schema{ID: id, Schema: text}, map[*Group]bool{}
	}
	for client, g := range h.groups {
		for _, s := range g.queries {
			if q := (Query{id: s.id, request: s.request, complete: s.complete}); h.sifts(g, q) {
				if h.unsubscribe(s); s.closed {
					h.closeDormant(g, s.id, s.expires)
				}
			}
		}
		if n.held[g] || len(g.dormant) > 0 {
			waiting = append(waiting, client)
		}
	}
	return waiting, true
}

func (h *Hub) touched(sieve *query.Sieve) (groups int) {
	for _, g := range h.groups {
		for _, s := range g.queries {
			if sieve.Fate(s.request) != query.Untouched {
				groups++
				break
			}
		}
	}
	return groups
}

// Holds reports whether a group gets no patch until it has moved on.
func (h *Hub) Holds(g *Group) bool { return h.narrowing != nil && h.narrowing.held[g] }

// sifts holds a group if the migration touches a query of it, and reports whether that must not run here. The next hub
// then finds it among the dormant ones, and says what has become of it.
func (h *Hub) sifts(g *Group, q Query) bool {
	n := h.narrowing
	fate := n.sieve.Fate(q.request)
	if fate != query.Untouched && !n.held[g] {
		n.held[g] = true
		g.blocked++
	}
	if fate == query.Lost {
		h.keepDormant(g, q)
	}
	return fate == query.Lost
}

// dropHidden forgets the keys of tables that are gone. A group that no longer needed them has not been held, and its
// client, which empties them by itself, would not know a delete's table.
func (h *Hub) dropHidden(held *KeySet) {
	if n := h.narrowing; n != nil {
		held.keys = slices.DeleteFunc(held.keys, func(k heldKey) bool {
			return int(k.table) < len(n.left.Tables) && n.left.Tables[k.table].Hidden
		})
	}
}

// announce comes before each patch.
func (h *Hub) announce(g *Group) {
	if n := h.narrowing; n != nil && n.told != nil {
		if !n.told[g] {
			n.told[g] = true
			g.socket.Send(&n.schema)
		}
	} else if a := g.arriving; a != nil && a.announced != "" && a.announced != h.schema.ID {
		g.socket.Send(&h.schema)
	}
}
