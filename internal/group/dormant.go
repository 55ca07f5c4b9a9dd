package group

import (
	"errors"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// A dormant query has been refused for now, and is tried again when its group moves on.

// turnDown refuses a query that did not compile. If a later schema may cure that, the group keeps it.
func (h *Hub) turnDown(g *Group, q Query) {
	h.forgetDormant(g, q.id)
	switch {
	case !errors.Is(q.err, row.ErrMigrating):
	case len(g.queries)+len(g.dormant) >= h.config.Budget.Queries,
		!h.weights.allows(g.user.weight, q.Weight(), len(h.users)):
		q.err = errTooMany
	default:
		if g.dormant == nil {
			g.dormant = map[uint32]Query{}
		}
		g.dormant[q.id] = Query{id: q.id, request: q.request, err: q.err}
		h.weights.add(&g.user.weight, q.Weight())
	}
	h.report(g, refusal(q.id, q.err))
}

func (h *Hub) forgetDormant(g *Group, id uint32) {
	if q, ok := g.dormant[id]; ok {
		delete(g.dormant, id)
		h.weights.add(&g.user.weight, -q.Weight())
	}
}

// sleepers returns the dormant queries.
func (g *Group) sleepers() (queries []Query) {
	for _, id := range slices.Sorted(maps.Keys(g.dormant)) {
		queries = append(queries, g.dormant[id])
	}
	return queries
}
