package run

import (
	"fmt"
	"unsafe"

	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/store/filter"
)

// index finds leaves by their fences (fences.go).
//
// Nodes and fences lie in the file, and have no checksums. So they only suggest a leaf, and the leaves confirm it.
type index struct {
	run             *Run
	primary         bool
	entries, leaves int

	fences
	levels [][]heads // the first leads to the nodes, and each further one to the level below
	nodes  []node
	filter filter.Stored
	marks  marks
}

// node leads to some leaves.
type node struct {
	heads  heads
	places [fanOut]uint64
}

// A place is a leaf's offset, and how many cache lines of it to prefetch.
func placeOf(offset uint64, size int) uint64 {
	const mostLines = 12
	return offset<<16 | uint64(min((int(offset%mapped.Line)+size+mapped.Line-1)/mapped.Line, mostLines))
}

func (x *index) place(number int) uint64 {
	return x.nodes[uint(number)/fanOut].places[uint(number)%fanOut]
}

// A search has three steps: nodeOf, leafOf and seek. Whoever has several searches to make gains by taking them all
// through one step, and fetching what the next will read, before the next.

func (x *index) nodeOf(key []byte) (at int) {
	for level := len(x.levels) - 1; level >= 0; level-- {
		at = x.descend(&x.levels[level][at], at, level+1, key)
	}
	return at
}

func (x *index) nodeSpan(at int) mapped.Span {
	return mapped.SpanOf(&x.nodes[at], int(unsafe.Sizeof(node{}))/mapped.Line)
}

// leafOf returns the last leaf whose fence is not greater than key.
func (x *index) leafOf(at int, key []byte) int { return x.descend(&x.nodes[at].heads, at, 0, key) }

// locate takes the first two steps of one search.
func (x *index) locate(key []byte) int {
	at := x.nodeOf(key)
	mapped.Fetch(x.nodeSpan(at))
	number := x.leafOf(at, key)
	mapped.Fetch(x.leafSpan(number), x.rowSpan(number, key), x.marks.span(number))
	return number
}

func (x *index) leafSpan(number int) mapped.Span {
	place := x.place(number)
	return mapped.SpanOf(&x.run.data[place>>16], int(place%mapped.Line))
}

// rowSpan guesses where a key's row lies among those before a primary leaf, by where the key lies between the
// fences. Where keys are about evenly spread, the row then arrives with the leaf, and not one cache miss after it.
func (x *index) rowSpan(number int, key []byte) mapped.Span {
	if !x.primary || number == 0 || number == x.leaves-1 {
		return 0
	}
	share, ok := x.nodes[uint(number)/fanOut].heads.share(number%fanOut, key)
	if !ok {
		return 0
	}
	previous, end := x.place(number-1), x.place(number)>>16
	start := min(previous>>16+(previous&0xff-1)*mapped.Line, end)
	guess := int(start) + int(share*float64(end-start))
	return mapped.SpanOf(&x.run.data[max(guess-mapped.Line, 0)], x.run.rowLines+1)
}

// seek reads a key's leaf, and returns the first entry that is not less than the key, and whether it is equal.
func (x *index) seek(l *leaf, number int, key []byte) (int, bool) {
	x.read(l, number)
	i, equal := l.search(key)
	if equal {
		return i, true
	}
	var beside leaf
	if i == 0 && number > 0 {
		x.read(&beside, number-1)
		j, _ := beside.search(key)
		x.insist(j == beside.entries)
	} else if i == l.entries && number < x.leaves-1 {
		x.read(&beside, number+1)
		j, equal := beside.search(key)
		x.insist(j == 0 && !equal)
	}
	return i, false
}

func (x *index) insist(rightLeaf bool) {
	if !rightLeaf {
		panic(fmt.Sprintf("a directory of table %s leads to the wrong leaf", x.run.Table.Name))
	}
}

func (x *index) read(l *leaf, number int) {
	offset := x.place(number) >> 16
	data := x.run.data[offset:]
	x.run.check(offset, uint32(number), data[:le.Uint32(data[4:])])
	l.parse(data, min(leafEntries, x.entries-number*leafEntries))
}

// find returns the position and the row of the entry with a key in a leaf, dead or not.
func (x *index) find(number int, key []byte) (position int, at Ref, ok bool) {
	var l leaf
	i, ok := x.seek(&l, number, key)
	if !ok {
		return 0, 0, false
	}
	return number*leafEntries + i, l.ref(i), true
}
