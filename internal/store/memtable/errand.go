package memtable

import (
	"slices"

	"github.com/levada-sync/levada/internal/mapped"
)

// A search of a list is a chain of cache misses, which would be most of a tick's cost. So changes to the lists are
// queued, and their searches are first walked side by side, each one step at a time, so that the misses overlap.
const abreast = 32

// errand is a node to link at some height or, with none, to unlink.
type errand struct {
	list   *list
	node   place
	height int
}

func (a *Arena) queue(e errand) {
	if a.errands = append(a.errands, e); len(a.errands) == abreast {
		a.Settle()
	}
}

// Settle completes the inserts and burials so far.
func (a *Arena) Settle() {
	for _, h := range a.hashes {
		mapped.Fetch(a.filter.Span(h))
	}
	var paths [abreast]path
	a.scout(&paths)
	for _, h := range a.hashes {
		a.filter.Add(h)
	}
	// Nodes are linked first, since a path that leads through an unlinked one is of no use.
	for i, e := range a.errands {
		if e.height > 0 {
			a.link(&paths[i], e.node, e.height)
		}
	}
	unlinked := make([]place, 0, abreast)
	for i, e := range a.errands {
		if e.height > 0 {
			continue
		}
		if slices.ContainsFunc(paths[i][:], func(node place) bool { return slices.Contains(unlinked, node) }) {
			e.list.search(&paths[i], a.keyOf(e.node), a.recordOf(e.node))
		}
		a.unlink(&paths[i], e.node)
		unlinked = append(unlinked, e.node)
	}
	a.errands, a.hashes = a.errands[:0], a.hashes[:0]
}

// scout finds the errands' paths, as the lists stand before any of them.
func (a *Arena) scout(paths *[abreast]path) {
	type walk struct {
		path      *path
		key       []byte
		record    place
		at, after place // after is the next node to compare, and has been prefetched
		level     int
	}
	var all [abreast]walk
	var order [abreast]uint8
	var spans [abreast]mapped.Span
	going := order[:len(a.errands)]
	for i, e := range a.errands {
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
