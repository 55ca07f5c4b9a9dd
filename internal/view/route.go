package view

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/arena"
	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// router finds the windows that a changed row may concern. A change costs one lookup for each route that is in use on
// its table, however many windows there are.
type router struct {
	routes map[*row.Table][]routeUse // by the table whose changes start them
	roots  map[*query.Operator]int   // how many views run each

	memory *arena.Arena
	hashes Hashes
	heads  arena.Index[nodeID] // by hash
	crowds map[uint32][]*crowd // likewise
	places map[uint32][]place  // by view
	// crowdBits has a bit for each of the crowds' hashes, and for some that have gone. It spares most lookups in the map.
	crowdBits  [1 << 9]uint64
	crowdsGone int

	olds    []draftRow // only their hashes
	changes []routed
	sides   []*sides // the first used are in use
	used    int
	walks   []walk
	hits    []hit
	marked  []marked
	key     []byte
	lookups int64

	viaReads, viaLeft int // for each change, and what is left for this one
}

type routeUse struct {
	*query.Route
	uses  int
	adder *int // Opening.Routes, if the table was crowded
}

// routed is a change as it looks under one hash: a row that leaves, one that arrives, or both.
type routed struct {
	hash            uint32
	serial          int32 // breaks ties, because the order of keyed hashes is another in each process
	leaves, arrives bool
	table           *row.Table
	sides           *sides
	arrival
}

// sides is a change's rows, split once for all the windows that test them.
type sides struct{ old, new row.Split }

// hit is the changes that reach one window under one hash.
type hit struct {
	view    uint32
	window  windowID
	changes []routed
}

func newRouter(memory *arena.Arena, hashes Hashes) router {
	return router{
		routes: map[*row.Table][]routeUse{}, roots: map[*query.Operator]int{}, memory: memory, hashes: hashes,
		crowds: map[uint32][]*crowd{}, places: map[uint32][]place{},
	}
}

// use counts one more view that runs a root, or one fewer.
func (t *router) use(root *query.Operator, n int) {
	before := t.roots[root]
	t.roots[root] += n
	if before+n == 0 {
		delete(t.roots, root)
	} else if before > 0 {
		return
	}
	root.Walk(func(op *query.Operator) {
		for _, p := range op.Routed {
			t.useRoute(op.Table, p.Route, n)
			if p.Nudge != nil {
				t.useRoute(p.Nudge.Child, p.Nudge, n)
			}
		}
	})
}

// Each route costs every change of its table a lookup, which no view is billed for, and clients can invent any number.
// So once a table is crowded, each user may add only a few. Those by one or two columns are not many, and always pass.
const (
	crowdedRoutes = 128
	routesForUser = 8
	maxRoutes     = 2048
)

var errRoutes = fmt.Errorf("%w: the node's queries watch too many different sets of columns", ErrOverBudget)

// admit reports whether a user may add the routes of a root, and if so counts them as that user's while they last.
func (t *router) admit(root *query.Operator, added *int) bool {
	if t.roots[root] > 0 {
		return true
	}
	var crowding []*query.Route
	full := false
	consider := func(from *row.Table, route *query.Route) {
		if uses := t.routes[from]; len(uses) >= crowdedRoutes && t.find(from, route) < 0 &&
			!slices.ContainsFunc(crowding, func(other *query.Route) bool { return other.ID == route.ID }) {
			crowding, full = append(crowding, route), full || len(uses) >= maxRoutes
		}
	}
	root.Walk(func(op *query.Operator) {
		for _, p := range op.Routed {
			if len(p.Route.Columns) > 2 {
				consider(op.Table, p.Route)
			}
			if p.Nudge != nil {
				consider(p.Nudge.Child, p.Nudge)
			}
		}
	})
	if len(crowding) > 0 && (full || added == nil || *added+len(crowding) > routesForUser) {
		return false
	}
	for _, route := range crowding {
		from := cmp.Or(route.Child, route.Table)
		t.routes[from] = append(t.routes[from], routeUse{Route: route, adder: added})
		*added++
	}
	return true
}

func (t *router) find(from *row.Table, route *query.Route) int {
	return slices.IndexFunc(t.routes[from], func(u routeUse) bool { return u.ID == route.ID })
}

func (t *router) useRoute(from *row.Table, route *query.Route, n int) {
	uses, i := t.routes[from], t.find(from, route)
	if i < 0 {
		i, uses = len(uses), append(uses, routeUse{Route: route})
	}
	if uses[i].uses += n; uses[i].uses == 0 {
		if uses[i].adder != nil {
			*uses[i].adder--
		}
		uses = slices.Delete(uses, i, i+1)
	}
	t.routes[from] = uses
}

// replay says that a past tick is only for the joining views that have missed it. The zero value is a new tick.
//
// Those views are in no crowd, and were the last to register, so they are at the front of their chains. What a replay
// costs therefore does not grow with the other views.
type replay struct {
	since []uint64
	tick  uint64
}

func (r replay) passes(view uint32) bool { return r.since != nil && r.since[view] == live }
func (r replay) wants(view uint32) bool  { return r.since == nil || r.since[view] < r.tick }

// route returns the hits of a tick, by view and window. They are valid until the next call.
func (t *router) route(changes []store.Change, rows *Rows, reader store.Reader, again replay) []hit {
	t.changes, t.hits, t.used = t.changes[:0], t.hits[:0], 0
	for block := range slices.Chunk(changes, hitBlock) {
		t.olds = t.olds[:0]
		for _, c := range block {
			t.olds = append(t.olds, draftRow{hash: t.hashes.content(c.Table.ID, c.Old.Row)})
		}
		rows.expectAll(t.olds)
		for i := range block {
			t.routeChange(&block[i], t.olds[i].hash, rows, reader)
		}
	}
	for i := range t.changes {
		t.heads.Expect(t.changes[i].hash)
	}
	heard := t.changes[:0]
	for i := range t.changes {
		if c := &t.changes[i]; t.heard(c.hash) {
			heard = append(heard, *c)
		}
	}
	clear(t.changes[len(heard):])
	t.changes = heard

	// Changes are gathered by hash first, so that there are never more hits than nodes.
	slices.SortFunc(t.changes, func(a, b routed) int { return cmp.Or(cmp.Compare(a.hash, b.hash), int(a.serial-b.serial)) })
	t.walks = t.walks[:0]
	for rest := t.changes; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].hash == rest[0].hash {
			n++
		}
		if again.since == nil {
			for _, c := range t.crowds[rest[0].hash] {
				t.hitCrowd(c, rest[:n])
			}
		}
		if head := t.head(rest[0].hash); head != 0 {
			t.walks = append(t.walks, walk{head, rest[:n]})
		}
		rest = rest[n:]
	}
	// Each step along a chain is a cache miss, so all the chains are walked together.
	for len(t.walks) > 0 {
		left := t.walks[:0]
		for _, w := range t.walks {
			mapped.Prefetch(t.node(w.at), 1)
		}
		for _, w := range t.walks {
			at := t.node(w.at)
			if again.wants(at.view) {
				t.hits = append(t.hits, hit{at.view, at.window.id(), w.changes})
			}
			if at.next != 0 && !again.passes(at.view) {
				left = append(left, walk{at.next, w.changes})
			}
		}
		t.walks = left
	}
	slices.SortFunc(t.hits, func(a, b hit) int {
		if a.place() != b.place() {
			return cmp.Compare(a.place(), b.place())
		}
		return cmp.Compare(a.serial(), b.serial())
	})
	return t.hits
}

// heard reports whether any window is registered under a hash.
func (t *router) heard(hash uint32) bool {
	return t.head(hash) != 0 || t.mayHaveCrowd(hash) && t.crowds[hash] != nil
}

func (h *hit) place() uint64 { return uint64(h.view)<<32 | uint64(h.window) }

// serial is that of the hit's first change. A hit that only bills a crowd's member has none.
func (h *hit) serial() int32 {
	if len(h.changes) == 0 {
		return -1
	}
	return h.changes[0].serial
}

type walk struct {
	at      nodeID
	changes []routed
}

func (t *router) routeChange(c *store.Change, oldHash uint32, rows *Rows, reader store.Reader) {
	routes := t.routes[c.Table]
	var was RowID // stays 0 if no window has the old row, so that none needs to hear that it left
	if c.Old.Row != nil && len(routes) > 0 {
		was = rows.find(c.Table.ID, c.Old.Row, oldHash)
	}
	both := t.split(c.Old.Row, c.New.Row)
	t.viaLeft = t.viaReads
	for _, route := range routes {
		if route.Child != nil {
			t.nudge(route.Route, c.New.Row, reader)
			continue
		}
		leaving := routed{leaves: was != 0, table: c.Table, sides: both, arrival: arrival{c.New, was}}
		if route.Via != nil && t.offerVia(route.Route, leaving, reader) {
			continue
		}
		arriving := leaving
		if was != 0 {
			leaving.hash = t.hash(route.Route, c.Old.Row)
		}
		if arriving.arrives = c.New.Row != nil; arriving.arrives {
			arriving.hash = t.hash(route.Route, c.New.Row)
			arriving.leaves = leaving.leaves && arriving.hash == leaving.hash
			leaving.leaves = leaving.leaves && !arriving.leaves
			t.offer(arriving)
		}
		if leaving.leaves {
			t.offer(leaving)
		}
	}
}

func (t *router) split(old, changed row.Row) *sides {
	t.used++
	if t.used > len(t.sides) {
		t.sides = append(t.sides, new(sides))
	}
	s := t.sides[t.used-1]
	s.old.Reset(old)
	s.new.Reset(changed)
	return s
}

func (t *router) hash(route *query.Route, r row.Row) uint32 {
	t.key = appendRouteKey(t.key[:0], route, r)
	return t.hashes.route(route, t.key)
}

func (t *router) offer(c routed) {
	c.serial = int32(len(t.changes))
	t.changes = append(t.changes, c)
	t.lookups++
}

// nudge offers the parent of a new child row, once for the node, to the windows that may have forgotten it.
func (t *router) nudge(route *query.Route, child row.Row, reader store.Reader) {
	if child == nil {
		return
	}
	t.key = t.key[:0]
	for _, column := range route.Table.Key {
		j := route.On[slices.IndexFunc(route.On, func(j query.Join) bool { return j.Parent == column })]
		t.key = route.Table.Type(column).AppendSortKey(t.key, child.Cell(j.Child), false)
	}
	parent, ok := reader.Get(route.Table, t.key)
	if !ok {
		return
	}
	t.offer(routed{
		hash: t.nudgeHash(route, parent.Row, child), arrives: true, table: route.Table,
		sides: t.split(nil, parent.Row), arrival: arrival{Stored: parent},
	})
}

func (r *run) hitsOf(w windowID) []hit {
	start, _ := slices.BinarySearchFunc(r.hits, w, func(h hit, w windowID) int { return cmp.Compare(h.window, w) })
	end := start
	for end < len(r.hits) && r.hits[end].window == w {
		end++
	}
	return r.hits[start:end]
}
