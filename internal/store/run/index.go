package run

import (
	"bytes"
	"fmt"
	"math/bits"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
)

const fanOut = 16

// Index finds leaves by their fences. A leaf's fence is the shortest bytes that are greater than all keys before the
// leaf, and not greater than its first.
//
// Levels, nodes and fences lie in the file, and have no checksums. So they only suggest a leaf, and the leaves confirm it.
type Index struct {
	run             *Run
	file            *Mapping // has the leaves and the directory
	primary, side   bool
	entries, leaves int
	lowest, highest uint64 // the heads of its first key and its last

	levels    [][][fanOut]uint64 // the first has the first head of each node, and each further one of the level below
	nodes     []node
	fenceEnds []uint64 // in fences, after a leading 0
	fences    []byte
	filter    filter.Stored

	marks marks // unless it is in a side file
	// deadSince is kept for an index in a side file. For each leaf it is 0, or 1 more than a tick at which a reader found
	// all the leaf's rows dead, so that later scans can pass over the leaf without reading it.
	deadSince []atomic.Uint64
	findings  atomic.Pointer[findings] // nil until a reader meets a prune
}

// node has the heads of some leaves' fences, padded with ones, and their places.
type node struct{ heads, places [fanOut]uint64 }

// A place is a leaf's offset, and how many cache lines of it to ask the disk for and to prefetch, in a byte each.
func placeOf(offset uint64, size int) uint64 {
	const mostLines = 12
	lines := uint64(groups(int(offset%mapped.CacheLine)+size, mapped.CacheLine))
	return offset<<16 | min(lines, 0xff)<<8 | min(lines, mostLines)
}

// extent returns where a leaf lies, or the start of a very large one.
func (x *Index) extent(t *pager.Turn, number int) (from, to uint64) {
	x.needNode(t, number/fanOut)
	place := x.place(number)
	return place >> 16, (place>>16/mapped.CacheLine + place>>8&0xff) * mapped.CacheLine
}

func (x *Index) needNode(t *pager.Turn, at int) {
	if x.file.Paged() {
		x.readNode(t, at)
	}
}

func (x *Index) readNode(t *pager.Turn, at int) { x.file.NeedNear(t, x.nodeSpan(at)) }

// wantLeaf has the turn's next Read bring in a leaf.
func (x *Index) wantLeaf(t *pager.Turn, number int) {
	if x.file.Paged() {
		from, to := x.extent(t, number)
		x.file.Want(t, from, to)
	}
}

// Want has the turn's next Read bring in the leaf at which a scan or a count will start, at one of its bounds.
func (x *Index) Want(t *pager.Turn, low, high []byte, hash filter.Hash, bound []byte) {
	if x.file.Paged() && x.mayHave(t, low, high, hash) {
		x.wantLeaf(t, x.leafOf(t, x.nodeOf(t, bound), bound))
	}
}

func (x *Index) place(number int) uint64 {
	return x.nodes[uint(number)/fanOut].places[uint(number)%fanOut]
}
func (x *Index) head(number int) uint64 {
	return x.nodes[uint(number)/fanOut].heads[uint(number)%fanOut]
}

// compareFence orders a leaf's fence and a key, whose head is given.
func (x *Index) compareFence(t *pager.Turn, number int, key []byte, head uint64) int {
	x.needNode(t, number/fanOut)
	switch own := x.head(number); {
	case own < head:
		return -1
	case own > head:
		return 1
	}
	if x.file.Paged() && number > 0 { // the first fence is empty
		x.file.NeedNear(t, mapped.SpanOf(&x.fenceEnds[number], 2))
		x.file.NeedNear(t, mapped.SpanOf(&x.fences[x.fenceEnds[number]], 2))
	}
	return bytes.Compare(x.fences[x.fenceEnds[number]:x.fenceEnds[number+1]], key)
}

// countLess looks at all heads, so that their cache lines load together and no branch is guessed.
func countLess(heads *[fanOut]uint64, head uint64) int {
	var n uint64
	for i := 0; i < fanOut; i += 4 {
		_, a := bits.Sub64(heads[i], head, 0)
		_, b := bits.Sub64(heads[i+1], head, 0)
		_, c := bits.Sub64(heads[i+2], head, 0)
		_, d := bits.Sub64(heads[i+3], head, 0)
		n += a + b + c + d
	}
	return int(n)
}

// A search has three steps: nodeOf, leafOf and seek. Whoever has several searches to make gains by taking them all
// through one step, and fetching what the next will read, before the next.

func (x *Index) nodeOf(t *pager.Turn, key []byte) (at int) {
	head := headOf(key)
	for level := len(x.levels) - 1; level >= 0; level-- {
		x.file.NeedNear(t, mapped.SpanOf(&x.levels[level][at], 2))
		at = x.descend(level, at, head)
	}
	return at
}

// descend goes from a place in a level to one in the level below, or to a node.
func (x *Index) descend(level, at int, head uint64) int {
	return at*fanOut + max(countLess(&x.levels[level][at], head)-1, 0)
}

func (x *Index) nodeSpan(at int) mapped.Span {
	return mapped.SpanOf(&x.nodes[at], int(unsafe.Sizeof(node{}))/mapped.CacheLine)
}

// leafOf returns the last leaf whose fence is not greater than key.
func (x *Index) leafOf(t *pager.Turn, at int, key []byte) int {
	x.needNode(t, at)
	head := headOf(key)
	next := at*fanOut + countLess(&x.nodes[at].heads, head)
	if next == x.leaves {
		return next - 1
	}
	if x.needNode(t, next/fanOut); x.head(next) == head {
		past := func(i int) bool { return next+i >= x.leaves || x.compareFence(t, next+i, key, head) > 0 }
		span := 1
		for !past(span - 1) {
			next, span = next+span, span*2
		}
		next += sort.Search(span-1, past)
	}
	return next - 1
}

// locate takes the first two steps of one search.
func (x *Index) locate(t *pager.Turn, key []byte) int {
	at := x.nodeOf(t, key)
	mapped.Fetch(x.nodeSpan(at))
	number := x.leafOf(t, at, key)
	mapped.Fetch(x.leafSpan(number), x.rowSpan(number, key), x.marksSpan(number))
	return number
}

func (x *Index) leafSpan(number int) mapped.Span {
	place := x.place(number)
	return mapped.SpanOf(&x.file.data[place>>16], int(place%mapped.CacheLine))
}

// rowSpan guesses where a key's row lies among those before a primary leaf, by where the key lies between the
// fences. Where keys are about evenly spread, the row then arrives with the leaf, and not one cache miss after it.
func (x *Index) rowSpan(number int, key []byte) mapped.Span {
	if !x.primary || number == 0 || number == x.leaves-1 || x.file.Paged() {
		return 0
	}
	low, high := x.head(number), x.head(number+1)
	if low == high {
		return 0
	}
	previous, end := x.place(number-1), x.place(number)>>16
	start := min(previous>>16+(previous&0xff-1)*mapped.CacheLine, end)
	share := float64(headOf(key)-low) / float64(high-low)
	guess := int(start) + int(share*float64(end-start))
	return mapped.SpanOf(&x.run.data[max(guess-mapped.CacheLine, 0)], x.run.rowLines+1)
}

// seek reads a key's leaf, and returns the first entry that is not less than the key, and whether it is equal.
func (x *Index) seek(t *pager.Turn, l *leaf, number int, key []byte) (int, bool) {
	x.read(t, l, number)
	i, equal := l.search(key)
	if equal {
		return i, true
	}
	var beside leaf
	if i == 0 && number > 0 {
		x.read(t, &beside, number-1)
		j, _ := beside.search(key)
		x.checkLeaf(j == beside.entries)
	} else if i == l.entries && number < x.leaves-1 {
		x.read(t, &beside, number+1)
		j, equal := beside.search(key)
		x.checkLeaf(j == 0 && !equal)
	}
	return i, false
}

func (x *Index) checkLeaf(rightLeaf bool) {
	if !rightLeaf {
		panic(fmt.Sprintf("a directory of table %s leads to the wrong leaf", x.run.Table.Name))
	}
}

func (x *Index) read(t *pager.Turn, l *leaf, number int) {
	if x.file.Paged() {
		from, to := x.extent(t, number)
		x.file.Need(t, from, to)
		x.file.Need(t, from, from+uint64(le.Uint32(x.file.data[from+4:])))
	}
	offset := x.place(number) >> 16
	data := x.file.data[offset:]
	x.file.check(offset, uint32(number), data[:le.Uint32(data[4:])])
	l.parse(data, min(leafEntries, x.entries-number*leafEntries))
}

// find returns the position and the row of the entry with a key in a leaf, dead or not.
func (x *Index) find(t *pager.Turn, number int, key []byte) (position int, at Ref, ok bool) {
	var l leaf
	i, ok := x.seek(t, &l, number, key)
	if !ok {
		return 0, 0, false
	}
	return number*leafEntries + i, l.ref(i), true
}

// mayHave is false only if no entry lies between two bounds. The hash stands for the columns that those share.
func (x *Index) mayHave(t *pager.Turn, low, high []byte, hash filter.Hash) bool {
	return x.entries > 0 && headOf(low) <= x.highest && headOf(high) >= x.lowest && (x.run.wholeKeys || x.knows(t, hash))
}

// mayHaveKey is mayHave for one whole key.
func (x *Index) mayHaveKey(t *pager.Turn, key []byte, hash filter.Hash) bool {
	return x.spans(key) && x.knows(t, hash)
}

func (x *Index) spans(key []byte) bool { return headOf(key)-x.lowest <= x.highest-x.lowest }

func (x *Index) knows(t *pager.Turn, hash filter.Hash) bool {
	if x.file.Paged() {
		x.file.NeedNear(t, x.filter.Span(hash))
	}
	return x.filter.MayHave(hash, x.file.salt)
}

// FilterSpan returns the memory that a scan or a count with this hash reads first, for the caller to prefetch.
func (x *Index) FilterSpan(hash filter.Hash) mapped.Span { return x.filter.Span(hash) }
