package view

import (
	"cmp"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// A tick walks the list of each window that it changes. But a long window that is well within its limit shows all that
// it has, so its order decides nothing. Its entries are put on a shelf, and a tick takes down only those that it
// concerns. For that tick they are the window's list.

// longList is the most entries that are walked rather than shelved.
const longList = 256

// shelf has the entries of a window that are not in its list.
type shelf map[RowID]entryID

// shelve puts away the list of a window that has been shown, if the window is one for that.
func (r *run) shelve(w windowID, listed int) {
	op, s := r.operator(w), r.shelves[w]
	if s == nil {
		limit := limitOf(op)
		if listed <= cmp.Or(r.budget.LongList, longList) || listed > limit-limit/8 || op.Witness || op.Own != nil ||
			!r.windows[w].flags.has(complete) || r.set == nil {
			return
		}
		if r.shelves == nil {
			r.shelves = map[windowID]shelf{}
		}
		s = make(shelf, listed)
		r.shelves[w], r.visited = s, r.visited+listed*visitsPerWork
	}
	for e := r.windows[w].first; e != 0; e = r.entries[e].next {
		s[r.entries[e].row] = e
	}
	r.windows[w].first, r.windows[w].last = 0, 0
}

// takeDown lists the entry of a row, if that is on the window's shelf. The list is then in no order.
func (v *View) takeDown(w windowID, id RowID) {
	if e := v.shelves[w][id]; e != 0 {
		delete(v.shelves[w], id)
		v.entries[e].next, v.windows[w].first = v.windows[w].first, e
	}
}

// clearShelf takes down everything, in an order that a simulation can repeat.
func (v *View) clearShelf(w windowID) {
	if s := v.shelves[w]; s != nil {
		for _, e := range slices.Sorted(maps.Values(s)) {
			v.entries[e].next, v.windows[w].first = v.windows[w].first, e
		}
		delete(v.shelves, w)
	}
}

// takeDownFor lists what an edit needs of its window's shelf, and reports whether there was one.
func (r *run) takeDownFor(d *edit) bool {
	s := r.shelves[d.window]
	if s == nil {
		return false
	}
	most := len(s)
	for e := r.windows[d.window].first; e != 0; e = r.entries[e].next {
		most++
	}
	for _, h := range r.hitsOf(d.window) {
		for i := range h.changes {
			c := &h.changes[i]
			r.takeDown(d.window, c.was)
			if c.arrives && c.table == d.op.Table {
				// A nudge may offer a row that the window has.
				r.takeDown(d.window, r.idOf(c.table, c.Row))
				most++
			}
		}
	}
	if d.rerouted || most > limitOf(d.op) || d.driven && d.op.Limit != query.NoLimit { // a driver may bring any number
		r.visited += len(s) * visitsPerWork
		r.clearShelf(d.window)
	}
	return true
}

// onShelf reports whether a window has a row that the tick has not concerned so far.
func (r *run) onShelf(d *edit, found row.Row) bool {
	s := r.shelves[d.window]
	return s != nil && s[r.idOf(d.op.Table, found)] != 0
}

// idOf returns 0 if nothing holds the row.
func (r *run) idOf(t *row.Table, content row.Row) RowID {
	return r.set.Rows.find(t.ID, content, r.budget.Hashes.content(t.ID, content))
}
