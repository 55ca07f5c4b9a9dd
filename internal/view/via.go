package view

import (
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// A thousand lists of "the latest posts with this tag" have the same route, and each would look up the tags of every
// new post, only to forget it. So the node looks them up once, and offers the post under the nudges of those tags.
//
// That reaches every window that has the row, or should have it, since none keeps a row whose anchor is empty. If the
// last such child has gone in the same tick, that drops the row.

const (
	// No view is billed for these reads, so one change gets only so many. Past that, every window hears of it.
	viaReads = 64
	viaSeek  = 4 // what starting a scan counts for
)

// offerVia is for a route that has a Via. It reports false if the change must be offered in the usual way.
func (t *router) offerVia(route *query.Route, c routed, reader store.Reader) bool {
	old, changed := c.sides.old.Row, c.sides.new.Row
	leaving, arriving := c, c
	leaving.leaves, leaving.arrives = c.was != 0 && t.heard(t.hash(route, old)), false
	arriving.leaves, arriving.arrives = false, changed != nil && t.heard(t.hash(route, changed))
	if !leaving.leaves && !arriving.arrives {
		return true
	}
	if t.viaLeft -= viaSeek; t.viaLeft < 0 {
		return false
	}
	offered := len(t.changes)
	children := t.children(route, c.sides, reader)
	defer children.Close()
	for child, ok := children.Next(); ok; child, ok = children.Next() {
		t.viaLeft--
		if t.viaLeft < 0 {
			t.changes = t.changes[:offered]
			return false
		}
		if leaving.leaves {
			leaving.hash = t.nudgeHash(route.Via.Nudge, old, child.Row)
			t.offer(leaving)
		}
		if arriving.arrives {
			arriving.hash = t.nudgeHash(route.Via.Nudge, changed, child.Row)
			t.offer(arriving)
		}
	}
	return true
}

// children scans the rows that name a changed row by its key, and perhaps others.
func (t *router) children(route *query.Route, of *sides, reader store.Reader) store.Cursor {
	parent, p := &of.new, route.Via.Path
	if parent.Row == nil {
		parent = &of.old
	}
	t.key = t.key[:0]
	for i, term := range p.Prefix {
		t.key = appendColumn(t.key, p.Index, i, parent.Cell(p.Terms[term].Other))
	}
	low := len(t.key)
	t.key = append(append(t.key, t.key...), past)
	return reader.Scan(p.Index, t.key[:low], t.key[low:], false)
}

func (t *router) nudgeHash(nudge *query.Route, parent, child row.Row) uint32 {
	t.key = appendRouteKey(t.key[:0], nudge, parent)
	for _, term := range nudge.ChildTerms {
		t.key = nudge.Child.Type(term.Column).AppendSortKey(t.key, child.Cell(term.Column), false)
	}
	return t.hashes.route(nudge, t.key)
}
