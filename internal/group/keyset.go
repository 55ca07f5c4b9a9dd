package group

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/levada-sync/levada/protocol"
)

// KeySet is keys that a client holds. Those that no needed row claims are to be deleted.
type KeySet struct {
	keys  []heldKey // by sum
	bytes []byte
}

type heldKey struct {
	sum, table uint32
	start, end uint32
	claimed    bool
}

// NewKeySet sorts the keys that a resuming client says it has. They may be junk, which is only deleted.
func NewKeySet(items protocol.Items) *KeySet {
	n, _ := items.Count()
	s := sizedKeySet(n, len(items))
	for table, key := range items.All() {
		s.add(table, key, protocol.Hash(table, key))
	}
	s.sort()
	return s
}

func sizedKeySet(keys, bytes int) *KeySet {
	return &KeySet{keys: make([]heldKey, 0, keys), bytes: make([]byte, 0, bytes)}
}

func (s *KeySet) reset() { s.keys, s.bytes = s.keys[:0], s.bytes[:0] }

func (s *KeySet) add(table uint32, key []byte, sum uint32) {
	start := len(s.bytes)
	s.bytes = append(s.bytes, key...)
	s.keys = append(s.keys, heldKey{sum: sum, table: table, start: uint32(start), end: uint32(len(s.bytes))})
}

func (s *KeySet) sort() {
	slices.SortFunc(s.keys, func(a, b heldKey) int { return cmp.Compare(a.sum, b.sum) })
}

// alike returns the keys with this hash.
func (s *KeySet) alike(sum uint32) []heldKey {
	start, _ := slices.BinarySearchFunc(s.keys, sum, func(k heldKey, sum uint32) int { return cmp.Compare(k.sum, sum) })
	end := start
	for end < len(s.keys) && s.keys[end].sum == sum {
		end++
	}
	return s.keys[start:end]
}

// claim reports whether the key is among some that are alike, and keeps it from being deleted.
func (s *KeySet) claim(alike []heldKey, table uint32, key []byte) (found bool) {
	for i := range alike {
		if k := &alike[i]; k.table == table && bytes.Equal(s.bytes[k.start:k.end], key) {
			k.claimed, found = true, true
		}
	}
	return found
}

func (s *KeySet) appendUnclaimed(items protocol.Items) (_ protocol.Items, n int) {
	for _, k := range s.keys {
		if !k.claimed {
			items, n = items.Append(k.table, s.bytes[k.start:k.end]), n+1
		}
	}
	return items, n
}
