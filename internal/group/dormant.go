package group

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// A dormant query waits for its group to move on. It has been refused for now, or else the group is held.

// turnDown refuses a query that did not compile. If a later schema may cure that, the group keeps it.
func (h *Hub) turnDown(g *Group, q Query) {
	h.forgetDormant(g, q.id)
	switch {
	case !errors.Is(q.err, row.ErrMigrating):
	case len(g.queries)+len(g.dormant) >= h.config.Budget.Queries,
		!h.weights.allows(g.user.weight, q.Weight(), len(h.users)):
		q.err = errTooMany
	default:
		h.keepDormant(g, Query{id: q.id, request: q.request, err: q.err})
	}
	h.report(g, refusal(q.id, q.err))
}

func (h *Hub) keepDormant(g *Group, q Query) {
	if h.forgetDormant(g, q.id); g.dormant == nil {
		g.dormant = map[uint32]Query{}
	}
	g.dormant[q.id] = Query{id: q.id, request: q.request, complete: q.complete, err: q.err}
	h.weights.add(&g.user.weight, q.Weight())
}

// closeDormant leaves the grace period of a query that has not been refused to run out once it has woken.
func (h *Hub) closeDormant(g *Group, id uint32, expires time.Duration) {
	if q, ok := g.dormant[id]; ok && q.err != nil {
		h.forgetDormant(g, id)
	} else if ok && q.expires == 0 {
		q.expires = expires
		g.dormant[id] = q
		g.drops.add(expires)
	}
}

func (h *Hub) forgetDormant(g *Group, id uint32) {
	if q, ok := g.dormant[id]; ok {
		delete(g.dormant, id)
		h.weights.add(&g.user.weight, -q.Weight())
	}
}

// sleepers returns the dormant queries, and the closings among them.
func (g *Group) sleepers() (queries []Query, closed []closing) {
	for _, id := range slices.Sorted(maps.Keys(g.dormant)) {
		q := g.dormant[id]
		if queries = append(queries, q); q.expires != 0 {
			closed = append(closed, closing{id, q.expires})
		}
	}
	return queries, closed
}
