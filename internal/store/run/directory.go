package run

import (
	"fmt"
	"math"

	"github.com/levada-sync/levada/internal/mapped"
)

// The directory is, in 8-byte words, the number of rows and their bytes; and then for each index the number of its
// entries, the lengths of its filter and of its fences, its places, the ends of its fences, its filter, and the fences.

// indexBuilder collects an index's part of the directory.
type indexBuilder struct {
	entries           int
	places, fenceEnds []uint64
	fences            []byte
	lastKey           []byte
}

func (b *indexBuilder) addLeaf(place uint64, first, last []byte) {
	if len(b.places) > 0 {
		b.fences = append(b.fences, first[:sharedLen(b.lastKey, first)+1]...)
	}
	b.places, b.fenceEnds = append(b.places, place), append(b.fenceEnds, uint64(len(b.fences)))
	b.lastKey = append(b.lastKey[:0], last...)
}

func (b *indexBuilder) encode(filter []uint64) []byte {
	dst := make([]byte, 0, 8*(3+2*len(b.places)+len(filter))+len(b.fences))
	sizes := []uint64{uint64(b.entries), uint64(len(filter)), uint64(len(b.fences))}
	for _, words := range [][]uint64{sizes, b.places, b.fenceEnds, filter} {
		for _, word := range words {
			dst = le.AppendUint64(dst, word)
		}
	}
	return append(dst, b.fences...)
}

// carver hands out aligned pieces of a region.
type carver []byte

func (c *carver) bytes(n int) []byte {
	piece := (*c)[:n:n]
	*c = (*c)[(n+mapped.Line-1)&^(mapped.Line-1):]
	clear(piece) // faults it in now, and not during a tick
	return piece
}

func (c *carver) words(n int) []uint64 { return mapped.As[uint64](c.bytes(8 * n)) }

func readWords(dst []uint64, src []byte) (rest []byte) {
	for i := range dst {
		dst[i] = le.Uint64(src[8*i:])
	}
	return src[8*len(dst):]
}

func (r *Run) loadDirectory(src []byte) (err error) {
	rows, rowBytes, src := le.Uint64(src), le.Uint64(src[8:]), src[16:]
	leaves, indexes := int(rows+leafEntries-1)/leafEntries, len(r.Table.Indexes)
	if rows == 0 || rows > mostRows || 16*leaves > len(src) {
		return fmt.Errorf("%w: the file claims %d rows", ErrDamaged, rows)
	}
	r.rowLines = int(min(rowBytes/rows/mapped.Line+2, 8))

	const forEachLeaf, padding = 9 + 4 + 4, 4 << 10 // levels, marks
	if r.directory, err = mapped.Zeroes(len(src) + indexes*(leaves*forEachLeaf+padding)); err != nil {
		return err
	}
	if r.deaths, err = mapped.Zeroes(indexes * int(rows+1) * deathSize); err != nil {
		return err
	}
	mapped.AdviseHuge(r.directory, true)
	memory, deaths := carver(r.directory), mapped.As[death](r.deaths)
	r.indexes = make([]index, indexes)
	for i := range r.indexes {
		x := &r.indexes[i]
		x.run, x.entries = r, int(min(le.Uint64(src), rows))
		leaves := (x.entries + leafEntries - 1) / leafEntries
		x.filter, x.fences = memory.words(int(le.Uint64(src[8:]))), memory.bytes(int(le.Uint64(src[16:])))
		x.places, x.fenceEnds = memory.words(leaves), memory.words(leaves+1)
		src = readWords(x.filter, readWords(x.fenceEnds[1:], readWords(x.places, src[24:])))
		src = src[copy(x.fences, src[:len(x.fences)]):]
		x.buildLevels(&memory)
		x.marks = marks{
			words: mapped.As[uint32](memory.bytes(4 * leaves)), latest: mapped.As[uint32](memory.bytes(4 * leaves)),
			deaths: deaths[i*int(rows+1):][:rows+1],
		}
	}
	if r.Rows() != int(rows) {
		return fmt.Errorf("%w: the file's primary index lacks rows", ErrDamaged)
	}
	return nil
}

func (x *index) buildLevels(memory *carver) {
	for n, stride := len(x.places), 1; ; n, stride = (n+fanOut-1)/fanOut, stride*fanOut {
		level := memory.words((n + fanOut - 1) / fanOut * fanOut)
		for i := range level {
			if level[i] = math.MaxUint64; i < n {
				level[i] = headOf(x.fence(i * stride))
			}
		}
		if x.levels = append(x.levels, level); n <= fanOut {
			return
		}
	}
}
