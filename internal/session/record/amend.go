package record

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"github.com/levada-sync/levada/protocol"
)

// Amend applies what a client has gained and lost to a record's keys. The record may be newer than the client knows,
// and so may already have some of those changes.
func Amend(recorded protocol.Items, held *protocol.Held) protocol.Items {
	if len(held.Gained)+len(held.Lost) == 0 {
		return bytes.Clone(recorded)
	}
	// The set is of the record's keys, whose number the node chose, and not of the client's lists.
	n, _ := recorded.Count()
	set := keySet{keys: make([]setKey, 0, n), slots: make([]uint32, 2<<bits.Len(uint(n)))}
	for table, key := range recorded.All() {
		if slot := set.slotOf(table, key); *slot == 0 {
			set.keys = append(set.keys, setKey{table: table, cells: key})
			*slot = uint32(len(set.keys))
		}
	}
	for _, changed := range []protocol.Items{held.Gained, held.Lost} {
		for table, key := range changed.All() {
			if slot := *set.slotOf(table, key); slot != 0 {
				set.keys[slot-1].changed = true
			}
		}
	}
	keys := make(protocol.Items, 0, len(recorded)+len(held.Gained))
	for _, k := range set.keys {
		if !k.changed {
			keys = keys.Append(k.table, k.cells)
		}
	}
	return append(keys, held.Gained...)
}

// keySet is a hash table that copies no key. Thousands are made at once when a node's clients come from a dead one.
type keySet struct {
	keys  []setKey
	slots []uint32 // places in keys, from 1; their number is a power of two, and over half are empty
}

type setKey struct {
	cells   []byte
	table   uint32
	changed bool
}

var keySeed = maphash.MakeSeed()

// slotOf returns the slot that has a key, or the empty one where it would go.
func (s *keySet) slotOf(table uint32, cells []byte) *uint32 {
	for at := maphash.Bytes(keySeed, cells) + uint64(table); ; at++ {
		slot := &s.slots[at&uint64(len(s.slots)-1)]
		if *slot == 0 || s.keys[*slot-1].table == table && bytes.Equal(s.keys[*slot-1].cells, cells) {
			return slot
		}
	}
}
