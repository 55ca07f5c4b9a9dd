package memtable

import (
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/store/trigram"
)

// textIndex is a trigram index of a memtable: a chain of blocks.
// An insert only sets bits in one block, and a search reads one word of each block for each of its trigrams.
type textIndex struct {
	run.Local
	newest atomic.Uint32 // the place of a block, or 0
	open   place         // likewise, of the one that takes the next row
}

const (
	blockRows  = 64
	bucketBits = 11
	blockBytes = int(unsafe.Sizeof(block{}))
)

// block is the signatures of 64 rows, sliced by bucket: bit i of a bucket says that row i has a trigram in that bucket.
type block struct {
	buckets [1 << bucketBits]uint64
	records [blockRows]place
	earlier place
	// rows is stored last. A reader ignores the bits of later rows, which the writer may be setting as it reads.
	rows atomic.Uint32
}

func (a *Arena) block(at place) *block { return (*block)(unsafe.Pointer(&a.words[at])) }

// addTexts fills blocks of its own, except that a tick's first job goes on with the block that the last tick's left open.
func (e *Editor) addTexts(job Job) {
	a, x := job.table.arena, job.text
	var at place
	if job.from == 0 {
		at = x.open
		defer func() { x.open = at }()
	}
	records := job.table.fresh[job.from:job.to]
	for n, record := range records {
		cells := job.table.firstCells(records[n:])
		if e.trigrams = x.AppendHashes(e.trigrams[:0], cells); len(e.trigrams) == 0 {
			continue
		}
		if at == 0 || a.block(at).rows.Load() == blockRows {
			at = a.take(blockBytes)
			for b := a.block(at); ; {
				if b.earlier = x.newest.Load(); x.newest.CompareAndSwap(b.earlier, at) {
					break
				}
			}
		}
		b := a.block(at)
		i := b.rows.Load()
		for _, h := range e.trigrams {
			b.buckets[h.Bucket(bucketBits)] |= 1 << i
		}
		b.records[i] = record
		b.rows.Store(i + 1)
	}
}

// Search finds the rows of a memtable that may contain some text. It can be started again and again.
type Search struct {
	table *Table
	found []place
	next  int
}

// Start finds the rows that are alive at a tick and may have all of some hashes, and returns their number. The number
// of the index is what Local returned. Next goes to the first row.
func (s *Search) Start(t *Table, number int, hashes []trigram.Hash, tick uint64) int {
	a := t.arena
	s.table, s.found, s.next = t, s.found[:0], 0
	for at := t.texts[number].newest.Load(); at != 0; at = a.block(at).earlier {
		b := a.block(at)
		matches := uint64(1)<<b.rows.Load() - 1
		for i := 0; i < len(hashes) && matches != 0; i++ {
			matches &= b.buckets[hashes[i].Bucket(bucketBits)]
		}
		for ; matches != 0; matches &= matches - 1 {
			if record := b.records[bits.TrailingZeros64(matches)]; a.aliveAt(record, tick) {
				s.found = append(s.found, record)
			}
		}
	}
	return len(s.found)
}

// Next moves on, and reports whether there is a row.
func (s *Search) Next() bool {
	s.next++
	return s.next <= len(s.found)
}

// Row returns the row and its version.
func (s *Search) Row() (row.Row, uint64) { return s.table.Row(uint64(s.found[s.next-1])) }
