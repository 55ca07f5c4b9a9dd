package run

import (
	"bytes"
	"math/bits"
	"sort"

	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/store/filter"
)

const fanOut = 16

// index finds leaves without touching the file. Each leaf has a fence: the shortest bytes that are greater than all
// keys before the leaf, and not greater than its first.
type index struct {
	run     *Run
	entries int

	// levels[0] has the heads of the fences, and each further level every 16th of the one below, padded with ones.
	levels    [][]uint64
	places    []uint64 // of the leaves
	fenceEnds []uint64 // in fences, after a leading 0
	fences    []byte
	filter    filter.Filter
	marks     marks

	dying     []byte // Kill's own: the key that it looks for
	dyingLeaf int
}

// A place is a leaf's offset, and how many cache lines of it to prefetch.
func placeOf(offset uint64, size int) uint64 {
	const mostLines = 12
	return offset<<16 | uint64(min((int(offset%mapped.Line)+size+mapped.Line-1)/mapped.Line, mostLines))
}

func (x *index) fence(number int) []byte { return x.fences[x.fenceEnds[number]:x.fenceEnds[number+1]] }

// compareFence orders a leaf's fence and a key, whose head is given.
func (x *index) compareFence(number int, key []byte, head uint64) int {
	switch own := x.levels[0][number]; {
	case own < head:
		return -1
	case own > head:
		return 1
	}
	return bytes.Compare(x.fence(number), key)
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

// leafOf returns the last leaf whose fence is not greater than key.
func (x *index) leafOf(key []byte) int {
	head, start := headOf(key), 0
	for level := len(x.levels) - 1; level > 0; level-- {
		less := countLess((*[fanOut]uint64)(x.levels[level][start:]), head)
		start = (start + max(less-1, 0)) * fanOut
	}
	mapped.Prefetch(&x.places[start], fanOut*8/mapped.Line)
	next := start + countLess((*[fanOut]uint64)(x.levels[0][start:]), head)
	if next == len(x.places) || x.levels[0][next] != head {
		return next - 1
	}
	past := func(i int) bool { return next+i >= len(x.places) || x.compareFence(next+i, key, head) > 0 }
	span := 1
	for !past(span - 1) {
		next, span = next+span, span*2
	}
	return next + sort.Search(span-1, past) - 1
}

func (x *index) prefetch(number int) {
	place := x.places[number]
	mapped.Prefetch(&x.run.data[place>>16], int(place&0xff))
	mapped.Prefetch(&x.marks.words[number], 1)
}

// prefetchRow guesses where a key's row lies among those before a primary leaf, by where the key lies between the
// fences. Where keys are about evenly spread, the row then arrives with the leaf, and not one cache miss after it.
func (x *index) prefetchRow(number int, key []byte) {
	if number == 0 || number == len(x.places)-1 {
		return
	}
	low, high := x.levels[0][number], x.levels[0][number+1]
	if low == high {
		return
	}
	previous, end := x.places[number-1], x.places[number]>>16
	start := min(previous>>16+(previous&0xff-1)*mapped.Line, end)
	share := float64(headOf(key)-low) / float64(high-low)
	guess := int(start) + int(share*float64(end-start))
	mapped.Prefetch(&x.run.data[max(guess-mapped.Line, 0)], x.run.rowLines+1)
}

// locate returns the leaf where a key belongs, and starts to fetch what will be read there.
func (x *index) locate(key []byte) int {
	number := x.leafOf(key)
	if x.prefetch(number); x == &x.run.indexes[0] {
		x.prefetchRow(number, key)
	}
	return number
}

func (x *index) read(l *leaf, number int) {
	offset := x.places[number] >> 16
	data := x.run.data[offset:]
	x.run.check(offset, data[:le.Uint32(data[4:])])
	l.parse(data, min(leafEntries, x.entries-number*leafEntries))
}

// find returns the position and the row of the entry with a key in a leaf, dead or not.
func (x *index) find(number int, key []byte) (position int, at Ref, ok bool) {
	var l leaf
	x.read(&l, number)
	i, ok := l.search(key)
	if !ok {
		return 0, 0, false
	}
	return number*leafEntries + i, l.ref(i), true
}
