package run

import (
	"fmt"
	"math"
	"sync"
	"unsafe"

	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Each index's leaves are followed by its directory, which starts at a cache line and is read in place: its filter, its
// levels, its nodes, the ends of its fences after a leading 0, and its fences. The contents are, in 8-byte words, the bytes
// of all rows, 1 if the filters know only whole keys, and then a summary of each index.

// summary says where an index's directory is.
type summary struct {
	start, entries, filterLines, fenceBytes uint64
	lowest, highest                         uint64 // the heads of the first key and the last
	nodesSum                                uint64
}

// directoryBuilder collects the directory of one index.
type directoryBuilder struct {
	entries, leaves int
	nodes           []node
	fenceEnds       []uint64
	fences          []byte
	lowest          uint64
	lastKey         []byte
}

func (b *directoryBuilder) addLeaf(place uint64, first, last []byte) {
	var fence []byte
	if b.leaves > 0 {
		fence = first[:sharedLen(b.lastKey, first)+1]
	} else {
		b.lowest = headOf(first)
	}
	if b.leaves%fanOut == 0 {
		b.nodes = append(b.nodes, node{heads: padding()})
	}
	n := &b.nodes[b.leaves/fanOut]
	n.heads[b.leaves%fanOut], n.places[b.leaves%fanOut] = headOf(fence), place
	b.leaves, b.fences = b.leaves+1, append(b.fences, fence...)
	b.fenceEnds, b.lastKey = append(b.fenceEnds, uint64(len(b.fences))), append(b.lastKey[:0], last...)
}

func padding() (heads [fanOut]uint64) {
	for i := range heads {
		heads[i] = math.MaxUint64
	}
	return heads
}

// writeTo leaves errors for the file to report.
func (b *directoryBuilder) writeTo(f *File, hashes filter.Filter) summary {
	f.pad(mapped.CacheLine)
	s := summary{
		start: f.offset(), entries: uint64(b.entries), filterLines: uint64(hashes.Lines()), fenceBytes: uint64(len(b.fences)),
		lowest: b.lowest, highest: headOf(b.lastKey), nodesSum: uint64(Checksum(0, bytesOf(b.nodes))),
	}
	line := make([]filter.Line, 1)
	for number := range hashes.Lines() {
		line[0] = hashes.Line(number, f.salt)
		_, _ = f.Write(bytesOf(line))
	}
	for n, stride := len(b.nodes), 1; n > 1; n, stride = groups(n, fanOut), stride*fanOut {
		level := make([][fanOut]uint64, groups(n, fanOut))
		level[len(level)-1] = padding()
		for i := range n {
			level[i/fanOut][i%fanOut] = b.nodes[i*stride].heads[0]
		}
		_, _ = f.Write(bytesOf(level))
	}
	for _, part := range [][]byte{bytesOf(b.nodes), make([]byte, 8), bytesOf(b.fenceEnds), b.fences} {
		_, _ = f.Write(part)
	}
	return s
}

func bytesOf[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(values[0])))
}

// cut takes n values off the front of a region.
func cut[T any](region *[]byte, n int) []T {
	var one T
	size := n * int(unsafe.Sizeof(one))
	piece := (*region)[:size:size]
	*region = (*region)[size:]
	return mapped.As[T](piece)
}

func groups(n, size int) int { return (n + size - 1) / size }

func (r *Run) loadContents(contents []byte) (err error) {
	rowBytes := cut[uint64](&contents, 1)[0]
	r.wholeKeys = cut[uint64](&contents, 1)[0] == 1
	summaries := cut[summary](&contents, len(r.Table.Indexes))
	rows, room := summaries[0].entries, 0
	for _, s := range summaries {
		size := uint64(len(r.data))
		if rows == 0 || rows > min(mostRows, size) || s.entries > rows || s.filterLines > size || s.start%mapped.CacheLine != 0 {
			return fmt.Errorf("%w: the file's contents are malformed", ErrDamaged)
		}
		room += groups(groups(int(s.entries), leafEntries), leavesInLine) * mapped.CacheLine
	}
	r.rowBytes = max(int(rowBytes/rows), 1)
	r.rowLines = min(r.rowBytes/mapped.CacheLine+2, 8)
	if r.memory, err = mapped.Zeroes(room); err != nil {
		return err
	}
	if r.deaths, err = mapped.Zeroes(len(summaries) * int(rows+1) * int(unsafe.Sizeof(death{}))); err != nil {
		return err
	}
	mapped.AdviseHuge(r.memory, true)
	if r.Missing() == 0 {
		clear(r.memory) // faults it in now, and not during a tick
	}
	memory, deaths := r.memory, r.deaths
	r.indexes = make([]Index, len(summaries))
	for i, s := range summaries {
		x := &r.indexes[i]
		x.run, x.file, x.primary, x.marks.deaths = r, &r.Mapping, i == 0, cut[death](&deaths, int(rows+1))
		x.load(s)
		x.marks.lines = cut[markLine](&memory, groups(x.leaves, leavesInLine))
	}
	nodesSum := uint32(summaries[0].nodesSum)
	r.rowEnds = sync.OnceValue(func() []Ref { return r.indexes[0].leafStarts(nodesSum) })
	return nil
}

// leafStarts checks the nodes and copies the offsets from them, since no leaf confirms what a Sieve concludes from those.
func (x *Index) leafStarts(nodesSum uint32) []Ref {
	starts, sum := make([]Ref, 0, len(x.nodes)*fanOut), uint32(0)
	one := make([]node, 1)
	for i := range x.nodes {
		x.needNode(nil, i)
		one[0] = x.nodes[i]
		sum = Checksum(sum, bytesOf(one))
		for _, place := range &one[0].places {
			starts = append(starts, place>>16)
		}
	}
	x.checkLeaf(sum == nodesSum)
	return starts[:x.leaves]
}

func (x *Index) load(s summary) {
	x.entries, x.leaves, x.lowest, x.highest = int(s.entries), groups(int(s.entries), leafEntries), s.lowest, s.highest
	file := x.file.data[s.start:]
	x.filter = cut[filter.Line](&file, int(s.filterLines))
	for n := groups(x.leaves, fanOut); n > 1; n = groups(n, fanOut) {
		x.levels = append(x.levels, cut[[fanOut]uint64](&file, groups(n, fanOut)))
	}
	x.nodes, x.fenceEnds = cut[node](&file, groups(x.leaves, fanOut)), cut[uint64](&file, x.leaves+1)
	x.fences = file[:s.fenceBytes]
}
