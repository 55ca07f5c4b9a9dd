package resume

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/protocol"
)

// Keys is the keys that a client has. A dead node's clients need thousands of these at once, so each is one flat hash
// table, which serves to amend the record, to look up the needed rows, and to find what is left over.
type Keys struct {
	keys  []keyEntry // in the order in which they were added
	slots []uint32   // places in keys, from 1; their number is a power of two, and over half are empty
	bytes []byte
}

type keyEntry struct {
	table      uint32
	start, end uint32
	state      keyState
}

type keyState uint8

const (
	unclaimed keyState = iota // no needed row has it so far
	replaced                  // its row is needed, but has changed
	kept                      // its row is needed as it is
	forgotten                 // the client empties its table
	lost                      // the client does not have it after all
)

// A client can choose keys whose protocol.Hash is the same, so the table has a secret hash of its own.
var keySeed, tableFactor = maphash.MakeSeed(), rand.Uint64() | 1

// Beside a crowd garbage is not collected, so each new table would be in pages that the kernel has yet to find.
var spareKeys = sync.Pool{New: func() any { return new(Keys) }}

// Amend returns the keys of a record with those that the client has gained and lost since. The record may be newer than the
// client knows, and so may already have some of those changes. What came from a client may be junk, which is only deleted.
func Amend(recorded, gained, gone protocol.Items) *Keys {
	n, _ := recorded.Count()
	more, _ := gained.Count()
	s, slots := spareKeys.Get().(*Keys), 2<<bits.Len(uint(n+more))
	s.keys, s.bytes = slices.Grow(s.keys[:0], n+more), slices.Grow(s.bytes[:0], len(recorded)+len(gained))
	s.slots = slices.Grow(s.slots[:0], slots)[:slots]
	clear(s.slots)
	s.add(recorded)
	for table, key := range gone.All() {
		if k := s.find(table, key); k != nil {
			k.state = lost
		}
	}
	s.add(gained)
	return s
}

func (s *Keys) add(keys protocol.Items) {
	for table, key := range keys.All() {
		slot := s.slotOf(table, key)
		if *slot != 0 {
			s.keys[*slot-1].state = unclaimed
			continue
		}
		start := len(s.bytes)
		s.bytes = append(s.bytes, key...)
		s.keys = append(s.keys, keyEntry{table: table, start: uint32(start), end: uint32(len(s.bytes))})
		*slot = uint32(len(s.keys))
	}
}

// prefetch starts to fetch a small table in one sweep. It has left the processor's cache while the client's views were opened,
// and each of its lines would otherwise be waited for alone.
func (s *Keys) prefetch() {
	const mostKeys = 4096
	if len(s.keys) <= mostKeys {
		mapped.PrefetchAll(s.slots)
		mapped.PrefetchAll(s.keys)
		mapped.PrefetchAll(s.bytes)
	}
}

func (s *Keys) cells(k *keyEntry) []byte { return s.bytes[k.start:k.end] }

// slotOf returns the slot that has a key, or the empty one where it would go.
func (s *Keys) slotOf(table uint32, key []byte) *uint32 {
	for at := maphash.Bytes(keySeed, key) + uint64(table)*tableFactor>>32; ; at++ {
		slot := &s.slots[at&uint64(len(s.slots)-1)]
		if *slot == 0 {
			return slot
		}
		if k := &s.keys[*slot-1]; k.table == table && bytes.Equal(s.cells(k), key) {
			return slot
		}
	}
}

func (s *Keys) find(table uint32, key []byte) *keyEntry {
	if place := *s.slotOf(table, key); place != 0 {
		return &s.keys[place-1]
	}
	return nil
}

// Digest returns what a hello must give as the digest of these keys.
func (s *Keys) Digest() (digest uint32) {
	for i := range s.keys {
		if k := &s.keys[i]; k.state != lost {
			digest += protocol.Hash(k.table, s.cells(k))
		}
	}
	return digest
}

// keptInOrder returns which keys are kept, in the order of their tables and bytes, which the client can work out too.
func (s *Keys) keptInOrder() protocol.Bitmap {
	type sortable struct {
		head         uint64 // the key's first bytes, which nearly always decide
		table, place uint32
	}
	sorted := make([]sortable, 0, len(s.keys))
	for i := range s.keys {
		if k := &s.keys[i]; k.state != lost {
			var head [8]byte
			copy(head[:], s.cells(k))
			sorted = append(sorted, sortable{binary.BigEndian.Uint64(head[:]), k.table, uint32(i)})
		}
	}
	slices.SortFunc(sorted, func(a, b sortable) int {
		switch {
		case a.table != b.table:
			return cmp.Compare(a.table, b.table)
		case a.head != b.head:
			return cmp.Compare(a.head, b.head)
		}
		return bytes.Compare(s.cells(&s.keys[a.place]), s.cells(&s.keys[b.place]))
	})
	bitmap := protocol.NewBitmap(len(sorted))
	for i, k := range sorted {
		if s.keys[k.place].state == kept {
			bitmap.Set(i)
		}
	}
	return bitmap
}
