// Package rows owns the rows that views need, and the immutable sets in which views publish them.
//
// A node keeps each version of a row once, outside Go's heap, for as long as anything retains it. A Row or a Set is only a
// number, so it may be used only while the caller knows of a reference to it; a reference to a set covers the set's rows. Their
// contents never change, so one core can repair a view while another makes a patch from the view's earlier result.
//
// Any goroutine may call anything here. Reading, Retain and the Release of a Set take constant time and wait for nobody, so
// they may be called under the engine's lock. Only Table.Sweep frees a row or a set, and none that an open Turn can have seen.
//
// No price, size or refusal may depend on whether a row was in the Table already, since that would tell of other users.
package rows

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/slab"
	"github.com/levada-sync/levada/protocol"
)

// Key is the same for all live versions of one row, and no other live row has it. Keys are spread evenly, and none is 0.
type Key uint32

// Row names one version of one row, copied out of the node's store. The zero Row is none.
//
// Rows that differ can still have the same cells and version, since a Table finds only the newest version of each.
type Row struct {
	Key   Key
	block slab.Block
}

// A row's block has these parts, in which each number but the first two is a varint:
//
//	refs      4 bytes
//	check     2 bytes of the Key, which show a late release once another row has the block
//	item      the table, the length of the cells, and the cells, just as a patch has them
//	sum       4 bytes, only if the cells have at least summed bytes
//	key       twice its length, plus one if its bytes follow because the cells do not start with them
//	version
const checkAt, itemAt, summed = 4, 6, 128

func (k Key) check() uint16 { return uint16(k ^ k>>16) }

// content is a row that is not yet in a block.
type content struct {
	table      uint32
	cells, key []byte
	version    uint64
}

func (c *content) write(heap *slab.Heap, key Key) Row {
	var headRoom, tailRoom [32]byte
	binary.LittleEndian.PutUint16(headRoom[checkAt:], key.check())
	head := binary.AppendUvarint(binary.AppendUvarint(headRoom[:itemAt], uint64(c.table)), uint64(len(c.cells)))
	tail, apart := tailRoom[:0], c.key
	if len(c.cells) >= summed {
		tail = tail[:4]
	}
	if bytes.HasPrefix(c.cells, c.key) {
		tail, apart = binary.AppendUvarint(tail, uint64(2*len(c.key))), nil
	} else {
		tail = binary.AppendUvarint(tail, uint64(2*len(c.key)+1))
	}
	var versionRoom [binary.MaxVarintLen64]byte
	version := binary.AppendUvarint(versionRoom[:0], c.version+1) // so an aggregate's, which is all ones, takes one byte
	b := heap.Alloc(len(head) + len(c.cells) + len(tail) + len(apart) + len(version))
	to := b.Bytes()
	for _, part := range [...][]byte{head, c.cells, tail, apart, version} {
		to = to[copy(to, part):]
	}
	if cells := b.Bytes()[len(head):]; len(c.cells) >= summed { // of the copy, or the caller's buffers would have to be in the heap
		binary.LittleEndian.PutUint32(cells[len(c.cells):], protocol.Hash(c.table, cells[:len(c.cells)]))
	}
	r := Row{key, b}
	r.refs().Store(1)
	return r
}

// refs returns the row's count of references. In any build, it panics if the row's block is free, or that of another row.
func (r Row) refs() *atomic.Int32 {
	if binary.LittleEndian.Uint16(r.block.Bytes()[checkAt:]) != r.Key.check() {
		panic("rows: a row is retained or released after it was freed")
	}
	return slab.At[atomic.Int32](r.block)
}

func uvarint(b []byte, at int) (value uint64, end int) {
	if b[at] < 0x80 {
		return uint64(b[at]), at + 1
	}
	value, size := binary.Uvarint(b[at:])
	return value, at + size
}

// item returns the row's block, its table, and where its cells are.
func (r Row) item() (b []byte, table uint32, start, end int) {
	b = r.block.Bytes()
	id, at := uvarint(b, itemAt)
	size, start := uvarint(b, at)
	return b, uint32(id), start, start + int(size)
}

func (r Row) content() content {
	b, table, start, at := r.item()
	c := content{table: table, cells: b[start:at:at]}
	if len(c.cells) >= summed {
		at += 4
	}
	key, at := uvarint(b, at)
	if size := int(key / 2); key%2 == 0 {
		c.key = c.cells[:size:size]
	} else {
		c.key, at = b[at:at+size:at+size], at+size
	}
	version, _ := uvarint(b, at)
	c.version = version - 1
	return c
}

// IsZero reports whether there is no row.
func (r Row) IsZero() bool { return r.block == 0 }

// Cells returns the row in the encoding that clients get, valid while it is retained. The zero Row has none.
func (r Row) Cells() row.Row {
	if r.block == 0 {
		return nil
	}
	b, _, start, end := r.item()
	return b[start:end:end]
}

// KeyCells returns the row's key cells.
func (r Row) KeyCells() row.Row { return r.content().key }

// Bytes returns the length of the row's cells, and of a tuple's key, which may be far longer than those.
func (r Row) Bytes() int {
	if r.block == 0 {
		return 0
	} else if _, table, start, end := r.item(); table != 0 {
		return end - start
	}
	c := r.content()
	return len(c.cells) + len(c.key)
}

// Table returns the id of the row's table.
func (r Row) Table() uint32 {
	id, _ := uvarint(r.block.Bytes(), itemAt)
	return uint32(id)
}

// Sum returns the row's term in a replica's digest.
func (r Row) Sum() uint32 {
	b, table, start, end := r.item()
	if end-start >= summed {
		return binary.LittleEndian.Uint32(b[end:])
	}
	return protocol.Hash(table, b[start:end])
}

// Version returns the version that last changed the row, as store.Stored describes it.
func (r Row) Version() uint64 { return r.content().version }

// SameKey reports whether two rows are versions of the same row.
func (r Row) SameKey(other Row) bool { return r.Key == other.Key }

// SameCells reports whether a client that has one version of a row need not be sent the other.
func (r Row) SameCells(other Row) bool {
	if r == other {
		return true
	}
	a, b := r.Cells(), other.Cells()
	// The stored sums spare each client a pass over a long row that differs only near its end.
	return len(a) == len(b) && (len(a) < summed || r.Sum() == other.Sum()) && bytes.Equal(a, b)
}

// AppendPut adds the row to the puts of a patch.
func (r Row) AppendPut(to protocol.Items) protocol.Items {
	b, _, _, end := r.item()
	return append(to, b[itemAt:end]...)
}

// PutSize returns how many bytes AppendPut adds.
func (r Row) PutSize() int {
	_, _, _, end := r.item()
	return end - itemAt
}

// AppendDelete adds the row to the deletes of a patch.
func (r Row) AppendDelete(to protocol.Items) protocol.Items {
	c := r.content()
	return to.Append(c.table, c.key)
}

// Retain keeps the row until Table.Release, and returns it. The caller must know of another reference.
func (r Row) Retain() Row {
	if r.refs().Add(1) <= 1 {
		panic("rows: a row is retained again after its last release")
	}
	return r
}
