package view

import (
	"bytes"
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

	index   arena.Index[RowID] // by content; rows with the same hash are chained
	hash    Hashes
	dying   []RowID
	hashes  []uint32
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

const headerSize = int(unsafe.Sizeof(Header{}))

// Header returns the header of a held row.
func (s *Rows) Header(id RowID) *Header { return arena.At[Header](&s.Arena, arena.Block(id)) }

// Bytes returns a held row. It stays valid until the Sweep after its last Release.
func (s *Rows) Bytes(id RowID) row.Row {
	return s.Arena.Bytes(arena.Block(id), headerSize+int(s.Header(id).size))[headerSize:]
}

// Expect starts to fetch a row into the cache. Doing so for many before reading any overlaps the waits.
func (s *Rows) Expect(id RowID) { mapped.Prefetch(s.Header(id), 2) }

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
	s.hashes = s.hashes[:0]
	for _, id := range s.dying {
		hash := s.hash.content(uint32(s.Header(id).Table), s.Bytes(id))
		s.hashes = append(s.hashes, hash)
		s.index.Of(hash).Expect(hash)
	}
	for i, id := range s.dying {
		h := s.Header(id)
		if h.dying = false; h.holds == 0 {
			s.count, s.stored = s.count-1, s.stored-int64(h.size)
			s.unlink(id, s.hashes[i])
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
	id := s.index.Of(hash).Get(hash)
	for id != 0 && (uint32(s.Header(id).Table) != table || !bytes.Equal(s.Bytes(id), r)) {
		id = s.Header(id).next
	}
	return id
}

// hold adds a holder to a row, which it copies if it is new.
func (s *Rows) hold(t *row.Table, r store.Stored, hash uint32) RowID {
	id := s.find(t.ID, r.Row, hash)
	if id == 0 {
		id, s.scratch = RowID(s.Arena.Allocate(headerSize+len(r.Row))), t.AppendKey(s.scratch[:0], r.Row)
		*s.Header(id) = Header{
			Sum: protocol.Hash(t.ID, r.Row), KeySum: protocol.Hash(t.ID, s.scratch), Table: uint16(t.ID),
			size: uint32(len(r.Row)), next: s.index.Of(hash).Get(hash),
		}
		copy(s.Bytes(id), r.Row)
		s.index.Of(hash).Set(&s.Arena, hash, id)
		s.count, s.stored, s.copies = s.count+1, s.stored+int64(len(r.Row)), s.copies+1
	}
	h := s.Header(id)
	h.holds++
	h.Version = max(h.Version, r.Version)
	return id
}

// expectAll fetches what holding some rows will look at.
func (s *Rows) expectAll(rows []draftRow) {
	for i := range rows {
		s.index.Of(rows[i].hash).Expect(rows[i].hash)
	}
	for i := range rows {
		if id := s.index.Of(rows[i].hash).Get(rows[i].hash); id != 0 {
			s.Expect(id)
		}
	}
}

func (s *Rows) unlink(id RowID, hash uint32) {
	next, before := s.Header(id).next, s.index.Of(hash).Get(hash)
	if before == id {
		s.index.Of(hash).Set(&s.Arena, hash, next)
		return
	}
	for s.Header(before).next != id {
		before = s.Header(before).next
	}
	s.Header(before).next = next
}
