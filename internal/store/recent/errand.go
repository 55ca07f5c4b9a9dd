package recent

import "github.com/levada-sync/levada/internal/mapped"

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
	a.scout()
	for _, h := range a.hashes {
		a.filter.Add(h)
	}
	for _, e := range a.errands {
		if e.height > 0 {
			e.list.insert(e.node, e.height)
		} else {
			e.list.remove(e.node)
		}
	}
	a.errands, a.hashes = a.errands[:0], a.hashes[:0]
}

// scout only brings the errands' paths into the cache.
func (a *Arena) scout() {
	type walk struct {
		target, at, after place // after is the next node to compare, and has been prefetched
		level             int
	}
	var all [abreast]walk
	walks := all[:0]
	for _, e := range a.errands {
		walks = append(walks, walk{target: e.node, at: e.list.head, level: levels})
	}
	for len(walks) > 0 {
		going := walks[:0]
		for _, w := range walks {
			next := w.after
			if w.after != 0 && a.before(w.after, a.keyOf(w.target), a.recordOf(w.target)) {
				w.at, next = w.after, a.next(w.after, w.level)
			}
			for (next == 0 || next == w.after) && w.level > 0 {
				w.level--
				next = a.next(w.at, w.level)
			}
			if next != 0 && next != w.after {
				const usualKey = 8 // words, with its length and its record
				w.after, going = next, going[:len(going)+1]
				mapped.Prefetch(&a.words[next-usualKey], 1)
				mapped.Prefetch(&a.words[next+1], 1)
				going[len(going)-1] = w
			}
		}
		walks = going
	}
}
