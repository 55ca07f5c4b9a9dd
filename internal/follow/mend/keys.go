package mend

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

// keySet has the hashes of a table's keys, in about 6 bytes each. Any goroutine may add to it, and afterwards any may ask.
// About once in a billion times it seems to have a hash that it lacks, which its tally shows.
type keySet struct {
	expected int // about how many it will have

	mu     sync.Mutex
	tables []fingerprints // a second one only if more keys come than were expected
	room   int            // in the last
	tally  tally
}

func (s *keySet) add(hashes []uint64) {
	s.mu.Lock()
	if s.room < len(hashes) || s.tables == nil {
		s.room = s.expected + s.expected/8 + int(s.tally.count) + len(hashes)
		s.tables = append(s.tables, make(fingerprints, s.room+s.room*2/5+1))
	}
	s.room -= len(hashes)
	s.tally.add(hashes...)
	last := s.tables[len(s.tables)-1]
	s.mu.Unlock()
	last.prefetch(hashes)
	for _, hash := range hashes {
		last.add(hash)
	}
}

// lacking visits the places of the hashes that the set does not have.
func (s *keySet) lacking(hashes []uint64, visit func(i int)) {
	for _, t := range s.tables {
		t.prefetch(hashes)
	}
	for i, hash := range hashes {
		if !s.has(hash) {
			visit(i)
		}
	}
}

func (s *keySet) has(hash uint64) bool {
	return slices.ContainsFunc(s.tables, func(t fingerprints) bool { return t.has(hash) })
}

// fingerprints is an open hash table, which must never be full. A free place has 0.
type fingerprints []atomic.Uint32

func (t fingerprints) locate(hash uint64) (place int, fingerprint uint32) {
	high, _ := bits.Mul64(hash, uint64(len(t)))
	return int(high), max(uint32(hash), 1)
}

// prefetch has the cache misses overlap, since no branch depends on these loads.
func (t fingerprints) prefetch(hashes []uint64) {
	for _, hash := range hashes {
		place, _ := t.locate(hash)
		t[place].Load()
	}
}

func (t fingerprints) after(place int) int {
	if place++; place < len(t) {
		return place
	}
	return 0
}

func (t fingerprints) add(hash uint64) {
	place, fingerprint := t.locate(hash)
	for t[place].Load() != 0 || !t[place].CompareAndSwap(0, fingerprint) {
		place = t.after(place)
	}
}

func (t fingerprints) has(hash uint64) bool {
	place, fingerprint := t.locate(hash)
	for t[place].Load() != fingerprint {
		if t[place].Load() == 0 {
			return false
		}
		place = t.after(place)
	}
	return true
}

// tally tells two sets of keys apart, but for a chance of one in 2^64.
type tally struct{ count, sum uint64 }

func (t *tally) add(hashes ...uint64) {
	for _, hash := range hashes {
		t.count, t.sum = t.count+1, t.sum+hash
	}
}
