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

const (
	// mostEras bounds the former tables that each change is cast to. Beyond it the latest era, which has the fewest
	// groups, is held and so emptied.
	mostEras = 5
	// longestEra is for how long after a migration groups may wait for their scouts, however many are ahead of them.
	longestEra = time.Minute

	// A schema is far larger than a patch, so idle groups are told of one in turn. All at once would delay commits.
	tellEvery, tellWithin = time.Millisecond, 3 * time.Second
)

// migration is the part of a Hub that has groups under several schemas.
type migration struct {
	era       *era   // the latest at a whole version
	eras      []*era // that one, and those that have groups
	former    *store.Former
	urgent    []*Group // that are to move on with no scout
	asking    []*Group // those of them that are held, and have something to hear
	lingering []*Group // that have yet to be scouted for
	scouts    []*scout
}

// era is one schema, and what is left of it.
type era struct {
	compiler *query.Compiler
	groups   int
	ends     time.Duration // when its groups become urgent; 0 for the latest, and once they have

	left  *row.Schema  // at the latest tick
	sieve *query.Sieve // of that; nil before the next migration
	face  *face        // at the latest whole version
}

// face is a schema as patches are made under it.
type face struct {
	schema, left *row.Schema
	public       protocol.Schema // of left
}

func newFace(schema, left *row.Schema) *face {
	f := &face{schema: schema, left: left}
	f.public.Schema, f.public.ID = left.Public()
	return f
}

func newEra(c *query.Compiler) *era {
	return &era{compiler: c, left: c.Schema(), face: newFace(c.Schema(), c.Schema())}
}

// face returns that of the group's next patch.
func (g *Group) face() *face {
	if g.frozen != nil {
		return g.frozen.face
	}
	return g.era.face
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
			e.left = h.former.Left(e.compiler.Schema())
			e.sieve = e.compiler.Sieve(e.left)
		}
	}
	for _, g := range h.sortedGroups() {
		if g.era.sieve == nil {
			continue
		}
		for _, s := range g.sorted() {
			if !s.lost && h.sift(g, g.era.sieve.Fate(s.request)) {
				h.strip(s)
				s.gates, s.compiled, s.lost = nil, nil, true
			}
		}
	}
}

// tell follows each whole version. Even an idle client must stop showing what is gone.
func (h *Hub) tell() {
	narrowed := false
	for _, e := range h.eras {
		if e.left != e.face.left {
			e.face, narrowed = newFace(e.face.schema, e.left), true
		}
	}
	if !narrowed {
		return
	}
	apart := min(tellEvery, tellWithin/time.Duration(len(h.groups)+1))
	for i, g := range h.sortedGroups() {
		if g.frozen == nil && g.schema != g.era.face.public.ID {
			g.news.schema = true
			h.plan(g, h.now+time.Duration(i+1)*apart)
		}
	}
}

// sortedGroups returns them in an order that a simulation can repeat.
func (h *Hub) sortedGroups() []*Group {
	return slices.SortedFunc(maps.Values(h.groups), func(a, b *Group) int { return cmp.Compare(a.client, b.client) })
}

// sift holds a group if a migration touches a query of it, and reports whether that is lost.
func (h *Hub) sift(g *Group, fate query.Fate) (lost bool) {
	if fate != query.Untouched {
		h.makeMove(g)
	}
	return fate == query.Lost
}

// siftNew takes a query that a group opens, and returns it as lost or else for that group's era.
func (h *Hub) siftNew(g *Group, q Query) Query {
	if g.era.sieve == nil {
		return q
	}
	former := q
	if former.by != g.era.compiler {
		former.Compile(g.era.compiler.For(g.claims))
	}
	if former.err != nil {
		q.lost = h.sift(g, query.Lost)
		return q
	}
	former.lost = h.sift(g, g.era.sieve.Fate(former.request))
	return former
}

// makeMove holds a group until it has moved on.
func (h *Hub) makeMove(g *Group) {
	if !g.mustMove {
		h.freeze(g)
		g.mustMove, h.urgent = true, append(h.urgent, g)
		g.blocked++
		h.Stats.MadeToMove++
	}
}

// Adopt follows the Advance that ends a migration's transaction, with a compiler of the schema that then holds.
func (h *Hub) Adopt(c *query.Compiler) {
	last := h.era
	h.era, last.ends = newEra(c), h.now+longestEra
	h.eras, h.lingering = append(h.eras, h.era), h.sortedGroups()
	h.endEras()
	for _, g := range h.lingering {
		if g.era == last && len(h.eras) > mostEras {
			h.makeMove(g)
		} else if !g.mustMove && (len(g.dormant) > 0 || g.blocked > 0) {
			h.urgent = append(h.urgent, g) // with a scout, one that is held would open its views twice
		}
	}
}

// Lingering returns how many groups have yet to move on.
func (h *Hub) Lingering() int { return len(h.groups) - h.era.groups }

// leaveEra must come after the group has let go of its views under that schema.
func (h *Hub) leaveEra(e *era) {
	e.groups--
	if e.groups == 0 && e != h.era {
		h.endEras()
	}
}

func (h *Hub) endEras() {
	h.eras = slices.DeleteFunc(h.eras, func(e *era) bool { return e.groups == 0 && e != h.era })
	h.former.Keep(func(t *row.Table) bool {
		return slices.ContainsFunc(h.eras, func(e *era) bool { return e.compiler.Schema().Has(t) })
	})
	if len(h.eras) == 1 && h.era.sieve == nil {
		h.asking, h.urgent, h.lingering = nil, nil, nil
	}
}

// announce comes before a patch that may be under another schema than the last. It forgets the rows of the tables that
// the client then empties, and reports whether the replica's schema changes.
func (h *Hub) announce(g *Group) (changes bool) {
	e := g.face()
	if g.announced != "" && g.announced != e.public.ID {
		schema := e.public
		g.socket.Send(&schema)
	}
	if changes = g.schema != "" && g.schema != e.public.ID; changes {
		kept := e.left.Kept(g.schema)
		emptied := func(t *row.Table) bool { return !t.Hidden && !kept(t.ID) }
		if g.told != nil && slices.ContainsFunc(g.told.left.Tables, emptied) {
			g.replica.forget(&h.views.Rows, kept)
		}
		if g.arriving != nil && g.arriving.held != nil {
			g.arriving.held.Forget(kept)
		}
	}
	g.schema, g.announced, g.told, g.news.schema = e.public.ID, e.public.ID, e, false
	return changes
}
