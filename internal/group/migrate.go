package group

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/protocol"
)

// A migration replaces some tables, and leaves the others as they are, with their views. Each group lingers under what
// is left of its schema until it is moved on, which only compiles its queries again: a form that names no replaced
// table is the same as before, and finds its view open. A group that cannot linger is held at the version before.

// mostEras bounds the former tables that each change is cast to. Beyond it the latest era, which has the fewest groups,
// is held and so emptied.
const mostEras = 5

// A schema is far larger than a patch, so idle groups are told of one in turn. All at once would delay commits.
const tellEvery, tellWithin = time.Millisecond, 3 * time.Second

// migration is the part of a Hub that has groups under several schemas.
type migration struct {
	era       *era   // the latest at a whole version
	eras      []*era // that one, and those that have groups
	former    *store.Former
	urgent    []*Group // that wait to move on
	asking    []*Group // those of them that have opened a query meanwhile
	lingering []*Group // that have yet to be scouted for
	scouts    []*scout
}

// era is one schema, and what is left of it.
type era struct {
	compiler *query.Compiler
	schema   *row.Schema
	groups   int

	left   *row.Schema
	public protocol.Schema // of left
	sieve  *query.Sieve    // nil before the next migration
}

func newEra(c *query.Compiler) *era {
	e := &era{compiler: c, schema: c.Schema(), left: c.Schema()}
	e.public.Schema, e.public.ID = e.left.Public()
	return e
}

// Compiler returns the one that new queries are best compiled by. It must not be a later one.
func (h *Hub) Compiler() *query.Compiler { return h.era.compiler }

// narrow comes before a tick that leaves less of the former schemas. It closes the views that cannot run.
func (h *Hub) narrow(migrated bool) {
	if migrated {
		for _, s := range h.scouts {
			h.dismiss(s)
		}
		h.scouts = nil
	}
	for _, e := range h.eras {
		if migrated || e.sieve != nil {
			e.left = h.former.Left(e.schema)
			e.sieve = e.compiler.Sieve(e.left)
			e.public.Schema, e.public.ID = e.left.Public()
		}
	}
	apart := min(tellEvery, tellWithin/time.Duration(len(h.groups)+1))
	for i, g := range h.sortedGroups() {
		if g.era.sieve == nil {
			continue
		}
		if g.schema != g.era.public.ID { // even an idle client must stop showing what is gone
			g.news.schema = true
			h.plan(g, h.now+time.Duration(i+1)*apart)
		}
		for _, s := range g.sorted() {
			if h.sifts(g, s.query(), g.era.sieve.Fate(s.request)) {
				if h.unsubscribe(s); s.closed {
					h.closeDormant(g, s.id, s.expires)
				}
			}
		}
	}
}

// sortedGroups returns them in an order that a simulation can repeat.
func (h *Hub) sortedGroups() []*Group {
	return slices.SortedFunc(maps.Values(h.groups), func(a, b *Group) int { return cmp.Compare(a.client, b.client) })
}

// sifts holds a group if a migration touches a query of it, and reports whether that must not run until it moves on.
func (h *Hub) sifts(g *Group, q Query, fate query.Fate) bool {
	if fate != query.Untouched {
		h.detain(g)
	}
	if fate == query.Lost {
		h.keepDormant(g, q)
	}
	return fate == query.Lost
}

// siftsNew is for a query that a lingering group opens. Unless it reports true, the query is then for that group's era.
func (h *Hub) siftsNew(g *Group, q *Query) bool {
	former := *q
	if former.by != g.era.compiler {
		former.Compile(g.era.compiler.For(g.claims))
	}
	if former.err != nil {
		return h.sifts(g, *q, query.Lost)
	}
	*q = former
	return h.sifts(g, former, g.era.sieve.Fate(former.request))
}

func (h *Hub) detain(g *Group) {
	if !g.detained {
		g.detained, h.urgent = true, append(h.urgent, g)
		g.blocked++
		h.Stats.Detained++
	}
}

// Adopt follows the Advance that ends a migration's transaction, with a compiler of the schema that then holds.
func (h *Hub) Adopt(c *query.Compiler) {
	last := h.era
	h.era = newEra(c)
	h.eras, h.lingering = append(h.eras, h.era), h.sortedGroups()
	h.endEras()
	for _, g := range h.lingering {
		if g.era == last && len(h.eras) > mostEras {
			h.detain(g)
		} else if len(g.dormant) > 0 && !g.detained {
			h.urgent = append(h.urgent, g)
		}
	}
}

// Lingering returns how many groups have yet to move on.
func (h *Hub) Lingering() int { return len(h.groups) - h.era.groups }

// leaveEra must come after the group has let go of its views under that schema.
func (h *Hub) leaveEra(e *era) {
	if e.groups--; e.groups == 0 && e != h.era {
		h.endEras()
	}
}

func (h *Hub) endEras() {
	h.eras = slices.DeleteFunc(h.eras, func(e *era) bool { return e.groups == 0 && e != h.era })
	h.former.Keep(func(t *row.Table) bool {
		return slices.ContainsFunc(h.eras, func(e *era) bool { return e.schema.Has(t) })
	})
	if len(h.eras) == 1 && h.era.sieve == nil {
		h.asking, h.urgent, h.lingering = nil, nil, nil
	}
}

// announce comes before a patch that may be under another schema than the last. It forgets the rows of the tables that
// the client then empties, and reports whether the replica's schema changes.
func (h *Hub) announce(g *Group) (changes bool) {
	e := g.era
	if g.announced != "" && g.announced != e.public.ID {
		schema := e.public
		g.socket.Send(&schema)
	}
	if changes = g.schema != "" && g.schema != e.public.ID; changes {
		kept := e.left.Kept(g.schema)
		if g.replica.forget(&h.views.Rows, kept); g.arriving != nil && g.arriving.held != nil {
			held := g.arriving.held
			held.keys = slices.DeleteFunc(held.keys, func(k heldKey) bool { return !kept(k.table) })
		}
	}
	g.schema, g.announced, g.news.schema = e.public.ID, e.public.ID, false
	return changes
}
