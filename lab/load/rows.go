package load

import (
	"bytes"
	"iter"
	"math/bits"
	"sync"

	"github.com/levada-sync/levada/lab/part"
	"github.com/levada-sync/levada/protocol"
)

// Most rows are held by many clients: Longview's 10,000 clients hold 47 million rows, of which about one in five hundred
// is distinct. So the load process hashes each distinct row once, and keeps the result in one table. A client keeps four
// bytes for each row, and still has its own set of rows and its own digest.

// heldRow is all that the lab keeps of a row that some client holds. It has no pointer, so the collector passes over
// the table. Only holders changes while anybody holds the row.
type heldRow struct {
	identity    uint64 // a hash of the row's bytes, its table and its schema
	id          part.RowID
	fingerprint uint64 // for resuming by content
	term        uint32 // in the digest
	content     part.Content
	byPlace     part.Content // like content, but of all cells, and whatever their names
	table       uint32
	holders     uint32 // the shard's lock guards it
	keyLength   uint32
	shortKey    [20]byte // room for a UUID, or for two integers
}

// rowRef names a row of heldRows: a shard in its low bits, and a place in that shard above them. Zero is no row.
type rowRef uint32

const (
	rowShards   = 64
	rowsInChunk = 1024
	mostChunks  = 4096
)

// heldRows has every row that a client of this process holds. Any goroutine may use it.
var heldRows [rowShards]rowShard

// rowShard keeps its rows in chunks that never move, so a holder reads its row without the lock.
type rowShard struct {
	mu         sync.Mutex
	byIdentity map[uint64]rowRef
	longKeys   map[rowRef][]byte
	free       []rowRef
	lastPlace  rowRef
	chunks     [mostChunks]*[rowsInChunk]heldRow
	cells      [mostChunks]*[rowsInChunk][]byte // of the rows that are long enough to be edited
}

// holdRow returns the row with an identity, which the caller must release. If nobody holds the row yet, describe gives
// its hashes and its key.
func holdRow(identity uint64, cells []byte, describe func() (heldRow, []byte)) rowRef {
	index := rowRef(identity % rowShards)
	s := &heldRows[index]
	s.mu.Lock()
	defer s.mu.Unlock()
	ref := s.byIdentity[identity]
	if ref == 0 {
		ref = s.allocate(index)
		h, key := describe()
		h.identity, h.holders, h.keyLength = identity, 0, uint32(len(key))
		if copy(h.shortKey[:], key) < len(key) {
			s.longKeys[ref] = append([]byte(nil), key...)
		}
		if len(cells) >= protocol.LeastEditedBytes {
			*ref.cellsPlace() = bytes.Clone(cells)
		}
		*ref.row(), s.byIdentity[identity] = h, ref
	}
	ref.row().holders++
	return ref
}

func (s *rowShard) allocate(index rowRef) rowRef {
	if n := len(s.free); n > 0 {
		ref := s.free[n-1]
		s.free = s.free[:n-1]
		return ref
	}
	if s.lastPlace++; s.lastPlace == 1 {
		s.byIdentity, s.longKeys = map[uint64]rowRef{}, map[rowRef][]byte{}
	}
	if chunk := &s.chunks[s.lastPlace/rowsInChunk]; *chunk == nil {
		*chunk, s.cells[s.lastPlace/rowsInChunk] = new([rowsInChunk]heldRow), new([rowsInChunk][]byte)
	}
	return s.lastPlace*rowShards + index
}

func (ref rowRef) release() {
	s, h := &heldRows[ref%rowShards], ref.row()
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.holders--; h.holders == 0 {
		delete(s.byIdentity, h.identity)
		delete(s.longKeys, ref)
		s.free, *ref.cellsPlace() = append(s.free, ref), nil
	}
}

// row is valid only while the caller holds the row, and so are key and cells.
func (ref rowRef) row() *heldRow {
	place := ref / rowShards
	return &heldRows[ref%rowShards].chunks[place/rowsInChunk][place%rowsInChunk]
}

func (ref rowRef) cells() []byte { return *ref.cellsPlace() }

func (ref rowRef) cellsPlace() *[]byte {
	place := ref / rowShards
	return &heldRows[ref%rowShards].cells[place/rowsInChunk][place%rowsInChunk]
}

func (ref rowRef) key() []byte {
	if h := ref.row(); int(h.keyLength) <= len(h.shortKey) {
		return h.shortKey[:h.keyLength]
	}
	s := &heldRows[ref%rowShards]
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.longKeys[ref]
}

// rowSet is one client's rows by their ids: a hash table with linear probing, which is never over three quarters full.
// A Go map would take four times the memory, as it must keep each id beside its reference.
type rowSet struct {
	slots []rowRef
	len   int
}

// newRowSet has room for n rows and an eighth more.
func newRowSet(n int) rowSet { return rowSet{slots: make([]rowRef, 8+n*3/2)} }

func (s *rowSet) home(id part.RowID) int {
	slot, _ := bits.Mul64(uint64(id), uint64(len(s.slots)))
	return int(slot)
}

func (s *rowSet) after(slot int) int {
	if slot+1 == len(s.slots) {
		return 0
	}
	return slot + 1
}

// find returns the slot that has a row, or else the empty slot that would take it.
func (s *rowSet) find(id part.RowID) int {
	slot := s.home(id)
	for s.slots[slot] != 0 && s.slots[slot].row().id != id {
		slot = s.after(slot)
	}
	return slot
}

// get returns 0 if the set has no such row.
func (s *rowSet) get(id part.RowID) rowRef {
	if s.len == 0 {
		return 0
	}
	return s.slots[s.find(id)]
}

// put returns the row that had the same id, or 0.
func (s *rowSet) put(ref rowRef) (old rowRef) {
	if 4*s.len >= 3*len(s.slots) {
		larger := newRowSet(s.len * 3 / 2)
		for kept := range s.all() {
			larger.put(kept)
		}
		*s = larger
	}
	slot := s.find(ref.row().id)
	if old, s.slots[slot] = s.slots[slot], ref; old == 0 {
		s.len++
	}
	return old
}

// remove returns the row that had the id, or 0. It puts the rows that follow in the same cluster back afresh, since the
// gap might hide them.
func (s *rowSet) remove(id part.RowID) (old rowRef) {
	if old = s.get(id); old == 0 {
		return 0
	}
	slot := s.find(id)
	s.slots[slot], s.len = 0, s.len-1
	for slot = s.after(slot); s.slots[slot] != 0; slot = s.after(slot) {
		ref := s.slots[slot]
		s.slots[slot] = 0
		s.slots[s.find(ref.row().id)] = ref
	}
	return old
}

// all visits the rows in no order. The set must not change meanwhile.
func (s *rowSet) all() iter.Seq[rowRef] {
	return func(yield func(rowRef) bool) {
		for _, ref := range s.slots {
			if ref != 0 && !yield(ref) {
				return
			}
		}
	}
}
