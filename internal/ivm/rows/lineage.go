package rows

import "github.com/levada-sync/levada/internal/sys/slab"

// Copying a page must not touch a count in each of its rows, which lie all over memory. So the live versions of a set are
// linked in a list, its lineage, and so are the live versions of each page.
//
// Invariant: a page has a reference to each of its rows that the next version of the page lacks. A set has the pages that the
// next version of the set lacks. So making or freeing a version touches only the rows in which it differs from its
// neighbours, versions may be freed in any order, and a client that is stuck keeps one set and no chain of them.

func (t *Table) link(earlier, later slab.Block) {
	if earlier != 0 {
		headerOf(earlier).later = later
	}
	if later != 0 {
		headerOf(later).earlier = earlier
	}
}

// succeed makes a new page the next version of another, which may be zero. The references to their common rows pass to it.
func (t *Table) succeed(earlier, later page) {
	t.link(slab.Block(earlier), slab.Block(later))
	old := sorted(earlier.rows())
	for _, r := range later.rows() {
		if !old.has(r) {
			r.Retain()
		}
	}
}

// sorted is some rows that are asked about in the order of their keys.
type sorted []Row

func (s *sorted) has(r Row) bool {
	for len(*s) > 0 && (*s)[0].Key < r.Key {
		*s = (*s)[1:]
	}
	return len(*s) > 0 && (*s)[0] == r
}

// free takes a set that has no reference out of its lineage, and adds the rows whose references that ends to a list.
func (t *Table) free(s Set, ended []Row) []Row {
	h := headerOf(s.block)
	lock := &t.lineages[h.lineage]
	lock.Lock()
	defer lock.Unlock()
	if h.width == 0 {
		return t.freePage(page(s.block), ended)
	}
	earlier, later := Set{block: h.earlier}, Set{block: h.later}
	for i, p := range slab.From[page](s.block, headerSize)[:1<<h.width] {
		if p != 0 && p != earlier.page(i) && p != later.page(i) {
			ended = t.freePage(p, ended)
		}
	}
	t.link(earlier.block, later.block)
	t.heap.Free(s.block)
	return ended
}

func (t *Table) freePage(p page, ended []Row) []Row {
	h := p.header()
	earlier, later := page(h.earlier).rows(), page(h.later).rows()
	// A reference ends if neither neighbour has the row. If only the earlier one has, it takes the reference over.
	before, after := sorted(earlier), sorted(later)
	for _, r := range p.rows() {
		if !before.has(r) && !after.has(r) {
			ended = append(ended, r)
		}
	}
	// A row that went and came back was retained on both sides of this page.
	own, after := sorted(p.rows()), sorted(later)
	for i := 0; i < len(earlier) && len(after) > 0; i++ {
		if !own.has(earlier[i]) && after.has(earlier[i]) {
			ended = append(ended, earlier[i])
		}
	}
	t.link(h.earlier, h.later)
	t.heap.Free(slab.Block(p))
	return ended
}
