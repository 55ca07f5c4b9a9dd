package run

import (
	"fmt"
	"math"
	"unsafe"

	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Each index's leaves are followed by its directory, which starts at a cache line and is read in place: its filter, its
// nodes, the ends of its fences after a leading 0, and its fences. The contents are, in 8-byte words, the bytes of all
// rows, 1 if the filters know only whole keys, and then a summary of each index.

// summary says where an index's directory is.
type summary struct{ start, entries, filterLines, fenceBytes uint64 }

// directoryBuilder collects the directory of one index.
type directoryBuilder struct {
	entries, leaves int
	nodes           []node
	fenceEnds       []uint64
	fences          []byte
	lastKey         []byte
}

func (b *directoryBuilder) addLeaf(place uint64, first, last []byte) {
	var fence []byte
	if b.leaves > 0 {
		fence = first[:sharedLen(b.lastKey, first)+1]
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
	f.pad(mapped.Line)
	s := summary{f.offset(), uint64(b.entries), uint64(hashes.Lines()), uint64(len(b.fences))}
	line := make([]filter.Line, 1)
	for number := range hashes.Lines() {
		line[0] = hashes.Line(number)
		_, _ = f.Write(bytesOf(line))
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
		if rows == 0 || rows > min(mostRows, size) || s.entries > rows || s.filterLines > size || s.start%mapped.Line != 0 {
			return fmt.Errorf("%w: the file's contents are malformed", ErrDamaged)
		}
		leaves := groups(int(s.entries), leafEntries)
		room += groups(leaves, leavesInLine)*mapped.Line + levelsRoom(leaves)
	}
	room += groups(int(rows), leafEntries) * int(unsafe.Sizeof(Ref(0)))
	r.rowBytes = max(int(rowBytes/rows), 1)
	r.rowLines = min(r.rowBytes/mapped.Line+2, 8)
	if r.memory, err = mapped.Zeroes(room); err != nil {
		return err
	}
	if r.deaths, err = mapped.Zeroes(len(summaries) * int(rows+1) * int(unsafe.Sizeof(death{}))); err != nil {
		return err
	}
	mapped.AdviseHuge(r.memory, true)
	clear(r.memory) // faults it in now, and not during a tick
	memory, deaths := r.memory, r.deaths
	r.indexes = make([]Index, len(summaries))
	for i, s := range summaries {
		x := &r.indexes[i]
		x.run, x.file, x.primary, x.marks.deaths = r, &r.Mapping, i == 0, cut[death](&deaths, int(rows+1))
		x.load(s, &memory)
		x.marks.lines = cut[markLine](&memory, groups(x.leaves, leavesInLine))
	}
	r.rowEnds = cut[Ref](&memory, r.indexes[0].leaves)
	for number := range r.rowEnds {
		r.rowEnds[number] = r.indexes[0].place(number) >> 16
	}
	return nil
}

// levelsRoom returns enough bytes for the levels of an index, which take a little over half a byte for each leaf.
func levelsRoom(leaves int) int { return leaves + 2<<10 }

func (x *Index) load(s summary, memory *[]byte) {
	x.entries, x.leaves = int(s.entries), groups(int(s.entries), leafEntries)
	file := x.file.data[s.start:]
	x.filter = cut[filter.Line](&file, int(s.filterLines))
	x.nodes, x.fenceEnds = cut[node](&file, groups(x.leaves, fanOut)), cut[uint64](&file, x.leaves+1)
	x.fences = file[:s.fenceBytes]
	for n, stride := len(x.nodes), 1; n > 1; n, stride = groups(n, fanOut), stride*fanOut {
		level := cut[[fanOut]uint64](memory, groups(n, fanOut))
		level[len(level)-1] = padding()
		for i := range n {
			level[i/fanOut][i%fanOut] = x.nodes[i*stride].heads[0]
		}
		x.levels = append(x.levels, level)
	}
}
