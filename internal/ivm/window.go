package ivm

import (
	"slices"
	"sort"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// list is the state of one list operator in one view: a window for each join value that its parent rows have. "The
// latest 3 comments of each post" is one list, with a window for each post. The root has a single window.
//
// All the windows' rows are in one slice, because a node has millions of windows and most have a row or two.
type list struct {
	windows []window // sorted by hash
	entries []entry  // sorted by window id, and within a window in the node's order
	// evidence has, for each entry, the rows that a client needs to judge that entry as we did. It stays nil for a list
	// that has no visible subquery.
	evidence [][]rows.Row

	// totals takes the place of the entries if the node is an aggregate.
	totals *totals
	// ranks, unless it is nil, has the key of each entry of a ranked list, and perhaps of former ones. It is not frozen.
	ranks     map[rankedRow]string
	rankBytes int // of its keys and values

	nextID   uint32
	fillWork int32 // what reading all of the list last cost; a repair that would cost more reads it again instead
}

// window is the rows for one join value.
//
// Invariant: its entries are exactly the rows that pass the node's condition or have evidence, up to and including the
// last entry. If it is complete, that is also true past the last entry. Between passes, a window that is not complete has
// at least as many entries that count as the limit.
type window struct {
	parent   rows.Row // some version of a parent row with that join value; nil at the root
	hash     uint32   // of the join value
	id       uint32
	parents  int32  // how many shown parent rows have that join value
	earned   uint16 // further spare rows that it may keep; see stage.earn
	complete bool   // the copy has no further row for it
	dirty    bool   // it is among the stage's unsettled windows
}

type entry struct {
	row    rows.Row
	window uint32
	passes bool // the row is in the query's answer, if the limit allows; otherwise it is kept only for its evidence
	shown  bool // the row, its evidence and its relations are counted in the view's result
}

// empty keeps the memory that the rows were listed in.
func (l *list) empty() {
	clear(l.evidence)
	*l = list{windows: l.windows[:0], entries: l.entries[:0], evidence: l.evidence[:0]}
}

// find returns the place of the window with a hash whose parent matches, or else the place for such a window.
func (l *list) find(hash uint32, matches func(parent row.Row) bool) (int, bool) {
	i := len(l.windows)
	if i > 0 && l.windows[i-1].hash >= hash {
		i = sort.Search(i, func(i int) bool { return l.windows[i].hash >= hash })
	}
	for ; i < len(l.windows) && l.windows[i].hash == hash; i++ {
		if matches(l.windows[i].parent.Cells()) {
			return i, true
		}
	}
	return i, false
}

// place returns where a window that is known to exist is now.
func (l *list) place(hash, id uint32) int {
	i := sort.Search(len(l.windows), func(i int) bool { return l.windows[i].hash >= hash })
	for l.windows[i].id != id {
		i++
	}
	return i
}

// span returns where a window's entries are.
func (l *list) span(w *window) (from, to int) {
	e := l.entries
	if len(e) == 0 || e[len(e)-1].window < w.id {
		return len(e), len(e)
	}
	from = sort.Search(len(e), func(i int) bool { return e[i].window >= w.id })
	return from, from + sort.Search(len(e)-from, func(i int) bool { return e[from+i].window > w.id })
}

// position is where a row is, or would be, in a window.
type position struct {
	index  int
	found  bool
	inside bool // the window is complete, or the row does not come after its last entry
}

func (l *list) locate(n *Node, w *window, cells row.Row, steps *query.Steps) position {
	from, to := l.span(w)
	compare := func(i int) int { return steps.Compare(n.Query.Table, n.order, cells, l.entries[from+i].row.Cells()) }
	if from < to {
		l.entries[from].row.Prefetch()
		l.entries[to-1].row.Prefetch()
	}
	// Most changes either leave a row far below a list or move it to the top, so both ends are tried first.
	switch {
	case from == to || compare(to-from-1) > 0:
		return position{index: to, inside: w.complete}
	case compare(0) < 0:
		return position{index: from, inside: true}
	}
	for i := from; i < to && to-from <= rows.FetchedAtOnce; i++ {
		l.entries[i].row.Prefetch()
	}
	i, found := sort.Find(to-from, compare)
	return position{index: from + i, found: found, inside: true}
}

func (l *list) evidenceAt(i int) []rows.Row {
	if l.evidence == nil {
		return nil
	}
	return l.evidence[i]
}

// insert opens a gap of n entries at a place.
func (l *list) insert(node *Node, at, n int) {
	if l.entries = openGap(l.entries, at, n); node.hasEvidence {
		l.evidence = openGap(l.evidence, at, n)
	}
}

func (l *list) delete(from, to int) {
	if l.entries = closeGap(l.entries, from, to); l.evidence != nil {
		l.evidence = closeGap(l.evidence, from, to)
	}
}

// openGap grows a slice by only an eighth when it is full, since most lists stay about as long as they begin.
func openGap[T any](s []T, at, n int) []T {
	if len(s)+n > cap(s) {
		s = append(slices.Grow([]T(nil), len(s)+len(s)/8+n), s...)
	}
	s = s[:len(s)+n]
	copy(s[at+n:], s[at:])
	return s
}

func closeGap[T any](s []T, from, to int) []T {
	if s = slices.Delete(s, from, to); cap(s) > 4*len(s)+64 {
		return append(make([]T, 0, len(s)), s...)
	}
	return s
}
