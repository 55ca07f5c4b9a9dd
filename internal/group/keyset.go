package group

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"sort"

	"github.com/levada-sync/levada/protocol"
)

// KeySet is keys that a client holds. Those that no needed row claims are to be deleted.
type KeySet struct {
	keys  []heldKey // by sum, table and bytes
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
		s.addKey(table, key)
	}
	s.sort()
	return s
}

func sizedKeySet(keys, bytes int) *KeySet {
	return &KeySet{keys: make([]heldKey, 0, keys), bytes: make([]byte, 0, bytes)}
}

func (s *KeySet) reset() { s.keys, s.bytes = s.keys[:0], s.bytes[:0] }

func (s *KeySet) addKey(table uint32, key []byte) { s.add(table, key, protocol.Hash(table, key)) }

func (s *KeySet) add(table uint32, key []byte, sum uint32) {
	start := len(s.bytes)
	s.bytes = append(s.bytes, key...)
	s.keys = append(s.keys, heldKey{sum: sum, table: table, start: uint32(start), end: uint32(len(s.bytes))})
}

// sort also drops repeats. A client can choose keys whose hashes are all equal, so those are put in order too.
func (s *KeySet) sort() {
	compare := func(a, b heldKey) int {
		if a.sum != b.sum {
			return cmp.Compare(a.sum, b.sum)
		}
		return s.compare(a, b.table, s.bytes[b.start:b.end])
	}
	if len(s.keys) < manyKeys {
		slices.SortFunc(s.keys, compare)
	} else {
		s.sortByBuckets(compare)
	}
	s.keys = slices.CompactFunc(s.keys, func(a, b heldKey) bool { return compare(a, b) == 0 })
}

const manyKeys = 128

// sortByBuckets uses that hashes are spread evenly. It is a resume's keys that are many, and resumes come in storms.
func (s *KeySet) sortByBuckets(compare func(a, b heldKey) int) {
	width := bits.Len(uint(len(s.keys)))
	places, sorted := make([]uint32, 1<<width+1), make([]heldKey, len(s.keys))
	for _, k := range s.keys {
		places[k.sum>>(32-width)+1]++
	}
	for i := range places[1:] {
		places[i+1] += places[i]
	}
	for _, k := range s.keys {
		place := &places[k.sum>>(32-width)]
		sorted[*place] = k
		*place++
	}
	start := uint32(0)
	for _, end := range places {
		if end > start+1 {
			slices.SortFunc(sorted[start:end], compare)
		}
		start = end
	}
	copy(s.keys, sorted)
}

func (s *KeySet) compare(k heldKey, table uint32, key []byte) int {
	return cmp.Or(cmp.Compare(k.table, table), bytes.Compare(s.bytes[k.start:k.end], key))
}

// alike returns the keys with this hash.
func (s *KeySet) alike(sum uint32) []heldKey {
	rest := s.keys[sort.Search(len(s.keys), func(i int) bool { return s.keys[i].sum >= sum }):]
	if len(rest) < 2 || rest[1].sum != sum { // as nearly always
		rest = rest[:min(len(rest), 1)]
	}
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].sum > sum })]
}

func (s *KeySet) claimKey(table uint32, key []byte) bool {
	return s.claim(s.alike(protocol.Hash(table, key)), table, key)
}

// claim reports whether the key is among some that are alike, and keeps it from being deleted.
func (s *KeySet) claim(alike []heldKey, table uint32, key []byte) bool {
	i, found := sort.Find(len(alike), func(i int) int { return -s.compare(alike[i], table, key) })
	if found {
		alike[i].claimed = true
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
