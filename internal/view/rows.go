package view

import (
	"bytes"
	"math"
	"unsafe"

	"github.com/levada-sync/levada/internal/arena"
	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/protocol"
)

// RowID names one content of one row, for as long as anything holds it. A changed row is another RowID, so a change
// is just a row lost and a row gained, and these cancel when a row changes back. 0 is no row.
type RowID arena.Block

// Rows has the bytes of every row that some view or group holds, once for the whole node.
type Rows struct {
	// Arena has the rows, and is also for whatever else holds RowIDs in bulk.
	Arena arena.Arena

	index  arena.Index[RowID] // by content
	hash   Hashes
	dying  []RowID
	hashes []uint32
	floor  uint64 // the version that the rows' own are counted from

	count, stored, copies int64
}

// Header is what is known of a held row. Its bytes follow it in memory.
type Header struct {
	Sum   uint32 // protocol.Hash of the row
	Table uint16

	versionHigh uint16
	versionLow  uint32
	size        uint32
	holds       uint32 // twice the holders, and the dying bit
}

const (
	dying = 1

	// Versions are kept in 48 bits, around the one at which the node began. One outside is taken for a later one.
	versionSpan = 1<<48 - 1
)

const headerSize = int(unsafe.Sizeof(Header{}))

// Header returns the header of a held row.
func (s *Rows) Header(id RowID) *Header { return arena.At[Header](&s.Arena, arena.Block(id)) }

// Version returns the version that last changed a held row, or a later one.
func (s *Rows) Version(id RowID) uint64 {
	if since := s.Header(id).since(); since < versionSpan {
		return s.floor + since
	}
	return math.MaxUint64
}

func (h *Header) since() uint64 { return uint64(h.versionHigh)<<32 | uint64(h.versionLow) }

// Bytes returns a held row. It stays valid until the Sweep after its last Release.
func (s *Rows) Bytes(id RowID) row.Row {
	return s.Arena.Bytes(arena.Block(id), headerSize+int(s.Header(id).size))[headerSize:]
}

// Expect starts to fetch a row into the cache. Doing so for many before reading any overlaps the waits.
func (s *Rows) Expect(id RowID) { mapped.Prefetch(s.Header(id), 2) }

// Retain adds a holder to a row that has not been swept.
func (s *Rows) Retain(id RowID) { s.Header(id).holds += 2 }

// Release removes a holder.
func (s *Rows) Release(id RowID) {
	h := s.Header(id)
	if h.holds -= 2; h.holds == 0 {
		h.holds = dying
		s.dying = append(s.dying, id)
	}
}

// Sweep frees the rows that nothing holds. Until then, a delta can still name a row that its view has let go.
func (s *Rows) Sweep() {
	s.hashes = s.hashes[:0]
	for _, id := range s.dying {
		hash := s.hash.content(uint32(s.Header(id).Table), s.Bytes(id))
		s.hashes = append(s.hashes, hash)
	}
	for _, hash := range s.hashes {
		s.index.Expect(hash)
	}
	for i, id := range s.dying {
		h := s.Header(id)
		if h.holds &^= dying; h.holds == 0 {
			s.count, s.stored = s.count-1, s.stored-int64(h.size)
			s.index.Replace(&s.Arena, s.hashes[i], id, 0)
			s.Arena.Free(arena.Block(id), headerSize+int(h.size))
		}
	}
	s.dying = s.dying[:0]
}

// Len returns how many rows are held, and their bytes.
func (s *Rows) Len() (rows, bytes int64) { return s.count, s.stored }

// Copies returns how many times a row has been copied in.
func (s *Rows) Copies() int64 { return s.copies }

func (s *Rows) find(table uint32, r row.Row, hash uint32) RowID {
	for id := range s.index.All(hash) {
		if uint32(s.Header(id).Table) == table && bytes.Equal(s.Bytes(id), r) {
			return id
		}
	}
	return 0
}

// hold adds a holder to a row, which it copies if it is new.
func (s *Rows) hold(t *row.Table, r store.Stored, hash uint32) RowID {
	id := s.find(t.ID, r.Row, hash)
	if id == 0 {
		id = RowID(s.Arena.Allocate(headerSize + len(r.Row)))
		*s.Header(id) = Header{Sum: protocol.Hash(t.ID, r.Row), Table: uint16(t.ID), size: uint32(len(r.Row))}
		copy(s.Bytes(id), r.Row)
		s.index.Replace(&s.Arena, hash, 0, id)
		s.count, s.stored, s.copies = s.count+1, s.stored+int64(len(r.Row)), s.copies+1
	}
	h := s.Header(id)
	since := max(h.since(), min(r.Version-min(r.Version, s.floor), versionSpan))
	h.holds, h.versionHigh, h.versionLow = h.holds+2, uint16(since>>32), uint32(since)
	return id
}

// expectAll fetches what holding some rows will look at.
func (s *Rows) expectAll(rows []draftRow) {
	for i := range rows {
		s.index.Expect(rows[i].hash)
	}
	for i := range rows {
		if id := s.index.First(rows[i].hash); id != 0 {
			s.Expect(id)
		}
	}
}
