package memtable

import (
	"slices"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// batchSize is how many changes to the skip lists are made together.
//
// A search of a skip list is a chain of cache misses, which would be most of a tick's cost. So changes are queued, and
// their searches take turns, one step each, so that the misses overlap.
const batchSize = 32

// listEdit is a queued change to a skip list: a node to link, with its height, or to unlink, with height 0.
type listEdit struct {
	list   *list
	node   place
	height int
}

func (a *Arena) queue(e listEdit) {
	if a.pending = append(a.pending, e); len(a.pending) == batchSize {
		a.Finish()
	}
}

// Finish completes the inserts and unlinks that have been queued.
func (a *Arena) Finish() {
	for _, h := range a.hashes {
		mapped.Fetch(a.filter.Span(h))
	}
	var paths [batchSize]path
	a.findPaths(&paths)
	for _, h := range a.hashes {
		a.filter.Add(h)
	}
	// Nodes are linked first, since a path that leads through an unlinked one is of no use.
	for i, e := range a.pending {
		if e.height > 0 {
			a.link(&paths[i], e.node, e.height)
		}
	}
	unlinked := make([]place, 0, batchSize)
	for i, e := range a.pending {
		if e.height > 0 {
			continue
		}
		if slices.ContainsFunc(paths[i][:], func(node place) bool { return slices.Contains(unlinked, node) }) {
			e.list.search(&paths[i], a.keyOf(e.node), a.recordOf(e.node))
		}
		a.unlink(&paths[i], e.node)
		unlinked = append(unlinked, e.node)
	}
	a.pending, a.hashes = a.pending[:0], a.hashes[:0]
}

// findPaths finds the path to each pending edit, as the lists stand before any of the edits.
func (a *Arena) findPaths(paths *[batchSize]path) {
	type walk struct {
		path      *path
		key       []byte
		record    place
		at, after place // after is the next node to compare, and has been prefetched
		level     int
	}
	var all [batchSize]walk
	var order [batchSize]uint8
	var spans [batchSize]mapped.Span
	going := order[:len(a.pending)]
	for i, e := range a.pending {
		all[i], going[i] = walk{&paths[i], a.keyOf(e.node), a.recordOf(e.node), e.list.head, 0, levels}, uint8(i)
	}
	for len(going) > 0 {
		still := going[:0]
		for _, i := range going {
			w := &all[i]
			next := w.after
			if w.after != 0 && a.before(w.after, w.key, w.record) {
				w.at, next = w.after, a.next(w.after, w.level)
				w.path[w.level] = w.at
			}
			for (next == 0 || next == w.after) && w.level > 0 {
				w.level--
				w.path[w.level], next = w.at, a.next(w.at, w.level)
			}
			if next != 0 && next != w.after {
				const usualKey = 8 // words, with its length and its record
				spans[len(still)] = mapped.SpanOf(&a.words[next-usualKey], 2)
				w.after, still = next, append(still, i)
			}
		}
		going = still
		mapped.Fetch(spans[:len(going)]...)
	}
}
