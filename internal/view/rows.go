package view

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"unsafe"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/protocol"
)

// RowID names one content of one row, for as long as anything holds it. A changed row is another RowID, so a change
// is just a row lost and a row gained, and these cancel when a row changes back. 0 is no row.
type RowID uint32

// Rows has the bytes of every row that some view or group holds, once for the whole node.
type Rows struct {
	chunks  [][]byte // a RowID is a chunk and an offset; a row that is large has a chunk to itself
	vacant  []int    // chunks that large rows have left
	next    RowID    // of the unused part of the latest shared chunk
	room    int      // bytes there
	free    [sizeClasses]RowID
	index   map[uint32]RowID // by content; rows with the same hash are chained
	dying   []RowID
	scratch row.Row

	count, stored, copies int64
}

// Header is what is known of a held row. Its bytes follow it in memory.
type Header struct {
	Version uint64 // that last changed the row, or a later one
	Sum     uint32 // protocol.Hash of the row
	KeySum  uint32 // and of its key
	Table   uint16

	dying bool
	size  uint32
	holds uint32
	next  RowID
}

const (
	headerSize  = int(unsafe.Sizeof(Header{}))
	unit        = 8
	offsetBits  = 17
	chunkSize   = unit << offsetBits
	maxChunks   = 1 << (32 - offsetBits)
	largeRow    = chunkSize / 4
	sizeClasses = 256
)

// Header returns the header of a held row.
func (s *Rows) Header(id RowID) *Header {
	return (*Header)(unsafe.Pointer(&s.at(id)[0]))
}

// Bytes returns a held row. It stays valid until the Sweep after its last Release.
func (s *Rows) Bytes(id RowID) row.Row {
	end := headerSize + int(s.Header(id).size)
	return s.at(id)[headerSize:end:end]
}

func (s *Rows) at(id RowID) []byte { return s.chunks[id>>offsetBits][id&(1<<offsetBits-1)*unit:] }

// Retain adds a holder to a row that has not been swept.
func (s *Rows) Retain(id RowID) { s.Header(id).holds++ }

// Release removes a holder.
func (s *Rows) Release(id RowID) {
	h := s.Header(id)
	if h.holds--; h.holds == 0 && !h.dying {
		h.dying = true
		s.dying = append(s.dying, id)
	}
}

// Sweep frees the rows that nothing holds. Until then, a delta can still name a row that its view has let go.
func (s *Rows) Sweep() {
	for _, id := range s.dying {
		h := s.Header(id)
		if h.dying = false; h.holds == 0 {
			s.unlink(id)
			s.deallocate(id)
		}
	}
	s.dying = s.dying[:0]
}

// Len returns how many rows are held, and their bytes.
func (s *Rows) Len() (rows, bytes int64) { return s.count, s.stored }

// Copies returns how many times a row has been copied in.
func (s *Rows) Copies() int64 { return s.copies }

var contentSeed = maphash.MakeSeed()

func contentHash(table uint32, r row.Row) uint32 {
	return uint32(maphash.Bytes(contentSeed, r)) + table
}

func (s *Rows) find(table uint32, r row.Row, hash uint32) RowID {
	id := s.index[hash]
	for id != 0 && (uint32(s.Header(id).Table) != table || !bytes.Equal(s.Bytes(id), r)) {
		id = s.Header(id).next
	}
	return id
}

// hold adds a holder to a row, which it copies if it is new.
func (s *Rows) hold(t *row.Table, r store.Stored) RowID {
	hash := contentHash(t.ID, r.Row)
	id := s.find(t.ID, r.Row, hash)
	if id == 0 {
		if s.index == nil {
			s.index = map[uint32]RowID{}
		}
		id, s.scratch = s.allocate(headerSize+len(r.Row)), t.AppendKey(s.scratch[:0], r.Row)
		*s.Header(id) = Header{
			Sum: protocol.Hash(t.ID, r.Row), KeySum: protocol.Hash(t.ID, s.scratch), Table: uint16(t.ID),
			size: uint32(len(r.Row)), next: s.index[hash],
		}
		copy(s.Bytes(id), r.Row)
		s.index[hash] = id
	}
	h := s.Header(id)
	h.holds++
	h.Version = max(h.Version, r.Version)
	return id
}

func (s *Rows) unlink(id RowID) {
	h := s.Header(id)
	hash := contentHash(uint32(h.Table), s.Bytes(id))
	switch before := s.index[hash]; {
	case before == id && h.next == 0:
		delete(s.index, hash)
	case before == id:
		s.index[hash] = h.next
	default:
		for s.Header(before).next != id {
			before = s.Header(before).next
		}
		s.Header(before).next = h.next
	}
}

// sizeClass rounds up to a unit, or by at most a sixteenth.
func sizeClass(size int) (class, rounded int) {
	units := (size + unit - 1) / unit
	shift := max(bits.Len(uint(units-1))-5, 0)
	steps := (units-1)>>shift + 1
	return shift*16 + steps, steps << shift * unit
}

func (s *Rows) allocate(size int) RowID {
	s.count, s.stored, s.copies = s.count+1, s.stored+int64(size), s.copies+1
	if size > largeRow {
		return s.addChunk(size)
	}
	class, size := sizeClass(size)
	if id := s.free[class]; id != 0 {
		s.free[class] = s.Header(id).next
		return id
	}
	if s.room < size {
		s.next, s.room = s.addChunk(chunkSize), chunkSize
	}
	id := s.next
	s.next, s.room = s.next+RowID(size/unit), s.room-size
	return id
}

func (s *Rows) addChunk(size int) RowID {
	if len(s.chunks) == 0 {
		s.chunks = append(s.chunks, nil) // so that no row is number 0
	}
	i := len(s.chunks)
	if n := len(s.vacant); n > 0 {
		i, s.vacant = s.vacant[n-1], s.vacant[:n-1]
	} else if i == maxChunks {
		panic("the node holds too many rows")
	} else {
		s.chunks = append(s.chunks, nil)
	}
	s.chunks[i] = make([]byte, size)
	return RowID(i << offsetBits)
}

func (s *Rows) deallocate(id RowID) {
	size := headerSize + int(s.Header(id).size)
	s.count, s.stored = s.count-1, s.stored-int64(size)
	if size > largeRow {
		s.chunks[id>>offsetBits] = nil
		s.vacant = append(s.vacant, int(id>>offsetBits))
		return
	}
	class, _ := sizeClass(size)
	s.Header(id).next, s.free[class] = s.free[class], id
}
