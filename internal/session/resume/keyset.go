package resume

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"sort"

	"github.com/levada-sync/levada/protocol"
)

// KeySet is keys that a client holds. Each needed row claims its key, and the keys that are left are to be deleted. The
// zero value is empty. A set of more than one key must be sorted before the first claim.
type KeySet struct {
	keys  []heldKey // by sum, table and bytes
	bytes []byte
}

type heldKey struct {
	sum, table uint32
	start, end uint32
	claimed    bool
}

// Len returns the number of keys.
func (s *KeySet) Len() int { return len(s.keys) }

// Reset empties the set, and keeps its memory.
func (s *KeySet) Reset() { s.keys, s.bytes = s.keys[:0], s.bytes[:0] }

// Add copies a key into the set.
func (s *KeySet) Add(table uint32, key []byte) {
	start := len(s.bytes)
	s.bytes = append(s.bytes, key...)
	s.keys = append(s.keys,
		heldKey{sum: protocol.Hash(table, key), table: table, start: uint32(start), end: uint32(len(s.bytes))})
}

// AddAll adds a list of keys. If they came from a client they may be junk, which is only deleted.
func (s *KeySet) AddAll(keys protocol.Items) {
	n, _ := keys.Count()
	s.keys, s.bytes = slices.Grow(s.keys, n), slices.Grow(s.bytes, len(keys))
	for table, key := range keys.All() {
		s.Add(table, key)
	}
}

// KeepTables removes the keys of all other tables.
func (s *KeySet) KeepTables(kept func(table uint32) bool) {
	s.keys = slices.DeleteFunc(s.keys, func(k heldKey) bool { return !kept(k.table) })
}

// Sort also drops repeats. A client can choose keys whose hashes are all equal, so those are put in order too.
func (s *KeySet) Sort() {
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

// Claim reports whether the key is in the set, and keeps it from being deleted.
func (s *KeySet) Claim(table uint32, key []byte) bool {
	alike := s.alike(protocol.Hash(table, key))
	i, found := sort.Find(len(alike), func(i int) int { return -s.compare(alike[i], table, key) })
	if found {
		alike[i].claimed = true
	}
	return found
}

// AppendUnclaimed adds the keys that no row has claimed to items, and returns how many those were.
func (s *KeySet) AppendUnclaimed(items protocol.Items) (_ protocol.Items, n int) {
	for _, k := range s.keys {
		if !k.claimed {
			items, n = items.Append(k.table, s.bytes[k.start:k.end]), n+1
		}
	}
	return items, n
}
