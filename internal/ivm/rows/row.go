// Package rows holds the rows that views need, and the immutable sets in which views publish them.
//
// Nothing here changes once it is made, so any goroutine may read it without a lock. That is what lets one core repair a
// view while another makes a patch from the view's earlier result. Memory is left to Go's garbage collector.
package rows

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Key is the same for all versions of one row.
type Key uint32

// Row names one version of one row, copied out of the node's store. The zero Row is none.
type Row struct {
	Key Key
	*stored
}

// IsZero reports whether there is no row.
func (r Row) IsZero() bool { return r.stored == nil }

// AppendPut adds the row to the puts of a patch.
func (r Row) AppendPut(to protocol.Items) protocol.Items { return to.Append(r.Table(), r.Cells()) }

// AppendDelete adds the row to the deletes of a patch.
func (r Row) AppendDelete(to protocol.Items) protocol.Items {
	return to.Append(r.Table(), r.KeyCells())
}

// stored is a Row's memory. A node holds millions, so each is one run of bytes with
// no pointer in it: this header, then the cells, and then the key if the cells do not start with it.
type stored struct {
	key     Key
	size    uint32    // of the cells
	sum     uint32    // the row's term in a replica's digest
	version [2]uint32 // two words, so that the header needs no padding
	table   uint16
	keySize uint16 // if 0, the cells are followed by four bytes of length and a copy of the key
}

const headerSize = int(unsafe.Sizeof(stored{}))

func keyIsInline(cells, key row.Row) bool {
	return len(key) > 0 && len(key) <= math.MaxUint16 && bytes.HasPrefix(cells, key)
}

// sizeOf returns the bytes that a Row takes.
func sizeOf(cells, key row.Row) int {
	if keyIsInline(cells, key) {
		return headerSize + len(cells)
	}
	return headerSize + len(cells) + 4 + len(key)
}

// newRow makes a Row in some memory, whose length is sizeOf the row.
func (t *Table) newRow(memory []byte, table uint32, cells, key row.Row, version uint64, sum uint32) *stored {
	r := (*stored)(unsafe.Pointer(unsafe.SliceData(memory)))
	*r = stored{Key(t.hasher.Key(table, key)), uint32(len(cells)), sum, [2]uint32{uint32(version), uint32(version >> 32)}, uint16(table), 0}
	if rest := memory[headerSize+copy(memory[headerSize:], cells):]; len(rest) == 0 {
		r.keySize = uint16(len(key))
	} else {
		binary.LittleEndian.PutUint32(rest, uint32(len(key)))
		copy(rest[4:], key)
	}
	return r
}

// Tuple returns a row that belongs to no table, and is known by the given key. Join values are kept in a Set this way.
func (t *Table) Tuple(cells row.Row, key []byte) Row {
	return t.newRow(make([]byte, sizeOf(cells, key)), 0, cells, key, 0, 0).row()
}

func (r *stored) row() Row { return Row{r.key, r} }

func (r *stored) bytes(offset, size int) []byte {
	if size == 0 {
		return []byte{}
	}
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(r), headerSize+offset)), size)
}

// Cells returns the row in the encoding that clients get. The zero Row has none.
func (r *stored) Cells() row.Row {
	if r == nil {
		return nil
	}
	return r.bytes(0, int(r.size))
}

// KeyCells returns the row's key cells.
func (r *stored) KeyCells() row.Row {
	if r.keySize > 0 {
		return r.bytes(0, int(r.keySize))
	}
	return r.bytes(int(r.size)+4, int(binary.LittleEndian.Uint32(r.bytes(int(r.size), 4))))
}

// Table returns the id of the row's table.
func (r *stored) Table() uint32 { return uint32(r.table) }

// Sum returns the row's term in a replica's digest.
func (r *stored) Sum() uint32 { return r.sum }

// Version returns the version that last changed the row, as store.Stored describes it.
func (r *stored) Version() uint64 { return uint64(r.version[0]) | uint64(r.version[1])<<32 }

// SameKey reports whether two rows are versions of the same row.
func (r Row) SameKey(other Row) bool {
	return r == other || r.table == other.table && bytes.Equal(r.KeyCells(), other.KeyCells())
}

// SameCells reports whether a client that has one version of a row need not be sent the other.
func (r Row) SameCells(other Row) bool {
	return r == other || r.sum == other.sum && bytes.Equal(r.Cells(), other.Cells())
}

// Hasher hashes keys and join values. All the sets of one node must use the same one. Its seed is secret, so that no
// client can write rows that collide. A collision costs time, and never changes an answer.
type Hasher struct {
	Seed uint64
	// Distinct, if it is not 0, is the number of different hashes. Tests use it to make collisions common.
	Distinct uint64
}

// Bytes hashes b. Different salts give unrelated hashes.
func (h Hasher) Bytes(salt uint64, b []byte) uint64 {
	const odd1, odd2 = 0x9e3779b97f4a7c15, 0xd6e8feb86659fd93
	fold := func(x, y uint64) uint64 { high, low := bits.Mul64(x, y); return high ^ low }
	state := fold(h.Seed^salt^odd2, odd1) + uint64(len(b))
	for ; len(b) >= 8; b = b[8:] {
		state = fold(state^binary.LittleEndian.Uint64(b), odd2) + state
	}
	var tail uint64
	for i, c := range b {
		tail |= uint64(c) << (8 * i)
	}
	state = fold(fold(state^tail, odd2)+state, odd1)
	if h.Distinct > 0 {
		return (state%h.Distinct + 1) * odd1
	}
	return state
}

// Key returns the hash under which a Set keeps the row with this table and key.
func (h Hasher) Key(table uint32, key []byte) uint32 {
	return uint32(h.Bytes(uint64(table), key) >> 32)
}
