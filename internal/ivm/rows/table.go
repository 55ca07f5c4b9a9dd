package rows

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/slab"
)

// Table has the rows and sets of one engine. It finds a row by its content, so that views which read the same row share it.
type Table struct {
	heap   *slab.Heap
	hasher Hasher
	// A Key is a hash, but for these low bits, which tell apart the live rows whose hashes are otherwise the same.
	ownBits Key

	shards   [1 << shardBits]shard
	lineages [1 << 8]sync.Mutex // by header.lineage
	begun    atomic.Uint32      // counts lineages
	garbage  garbage

	comparisons comparisons
}

const mostOwnBits = 1<<16 - 1

// NewTable returns a table without rows. Its memory is given back only by Close.
func NewTable(h Hasher) *Table {
	t := &Table{hasher: h, ownBits: 1<<4 - 1}
	if t.heap = slab.New(t); h.Distinct > 0 {
		t.ownBits = mostOwnBits
	}
	for i := range t.shards {
		t.shards[i].heap, t.shards[i].ownBits = t.heap, t.ownBits
	}
	return t
}

func tableOf(b slab.Block) *Table { return b.Owner().(*Table) }

// Heap returns the table's memory, in which other parts of the engine may keep blocks of their own.
func (t *Table) Heap() *slab.Heap { return t.heap }

// Close frees everything, whether or not it is retained.
func (t *Table) Close() { t.heap.Close() }

// CheckEmpty panics unless every reference has been released, and every block of the Heap freed. Nobody may be using the table.
func (t *Table) CheckEmpty() {
	t.garbage.closing = true
	defer func() { t.garbage.closing = false }()
	for t.Sweep() {
	}
	if left := t.heap.Usage(); left.Blocks > 0 {
		panic(fmt.Sprintf("rows: %d blocks of %d bytes were never released", left.Blocks, left.Bytes))
	}
}

// Intern returns a stored row as one that stays valid after its reader has closed, with a reference for the caller.
func (t *Table) Intern(of *row.Table, cells row.Row, version uint64) Row {
	var room [64]byte
	key := of.AppendKey(room[:0], cells)
	return t.intern(&content{of.ID, cells, key, version}, t.Class(of.ID, key))
}

// Tuple is Intern for a row that belongs to no table, and is known by the given key. Join values are kept in a Set this way.
func (t *Table) Tuple(cells row.Row, key []byte) Row {
	return t.intern(&content{cells: cells, key: key}, t.Class(0, key))
}

// IsAmong reports whether one of some rows has these key cells.
func (t *Table) IsAmong(rows []Row, table uint32, key []byte) bool {
	class := t.Class(table, key)
	return slices.ContainsFunc(rows, func(r Row) bool {
		return t.ClassOf(r) == class && r.Table() == table && bytes.Equal(r.KeyCells(), key)
	})
}

// Class returns what the Key of a row with these key cells is without its own bits. Few live rows have the same.
func (t *Table) Class(table uint32, key []byte) Key {
	return Key(t.hasher.Key(table, key)) &^ t.ownBits
}

// ClassOf is Class for a live row, which it does not read.
func (t *Table) ClassOf(r Row) Key { return r.Key &^ t.ownBits }

// Hasher returns the one that the table was made with.
func (t *Table) Hasher() Hasher { return t.hasher }

func (t *Table) shardOf(k Key) *shard { return &t.shards[k>>(32-shardBits)] }

func (t *Table) intern(c *content, class Key) Row {
	s := t.shardOf(class)
	s.Lock()
	defer s.Unlock() // the cells may lie in a file that was cut short
	slots, unused := s.slots(), class+1
	for i := s.seek(slots, class); slots[i].block != 0 && slots[i].Key <= class|t.ownBits; i++ {
		if has := slots[i].content(); has.table == c.table && bytes.Equal(has.key, c.key) {
			if has.version == c.version && bytes.Equal(has.cells, c.cells) {
				return slots[i].Retain()
			}
			return s.addVersion(&slots[i], c.write(t.heap, slots[i].Key), c.version >= has.version)
		}
		if slots[i].Key == unused {
			unused++
		}
	}
	if unused&t.ownBits == 0 {
		panic("rows: too many live rows have the same hash")
	}
	r := c.write(t.heap, unused)
	s.insert(r)
	return r
}

// release ends a reference to each of some rows, and frees those that had no other. It may wait for another goroutine.
func (t *Table) release(rows ...Row) {
	// Rows and slots lie far apart, so they are taken a few at a time, and the waits for memory overlap.
	var room [32]Row
	var slots [len(room)]mapped.Span
	for some := range slices.Chunk(rows, len(room)) {
		for _, r := range some {
			r.block.Prefetch(1)
		}
		last := room[:0] // such a reference ends under the shard's lock, since intern may be about to take another
		for _, r := range some {
			refs := r.refs()
			if n := refs.Load(); n <= 1 || !refs.CompareAndSwap(n, n-1) {
				slots[len(last)] = t.shardOf(r.Key).span(r.Key)
				last = append(last, r)
			}
		}
		mapped.Fetch(slots[:len(last)]...)
		for _, r := range last {
			t.shardOf(r.Key).release(r)
		}
	}
}
