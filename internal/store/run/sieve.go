package run

import (
	"math/bits"
	"slices"

	"github.com/levada-sync/levada/internal/sys/pager"
)

// Sieve is a set of a run's rows, by where they lie in its file. Every index has that place in its entries, so a scan of any
// index can test an entry without reading its row.
//
// The rows of a primary leaf lie between it and the leaf before, so the place also names the leaf. A leaf is read only when a
// scan comes to one of its rows, and a scan of a thousand rows thus pays little for a search that has a million.
type Sieve struct {
	run     *Run
	found   []candidates
	ends    []Ref // of the rows of each of those leaves
	allEnds []Ref // and of every leaf

	leaf leaf // the one that was last read
	read int  // its place in found, or -1
}

// Sieve returns the rows that Next is still to give. It reads neither them nor their leaves.
func (s *Search) Sieve() Sieve {
	x := s.scan.x
	sieve := Sieve{run: x.run, allEnds: x.run.rowEnds(), found: slices.Clone(s.found[s.next:]), read: -1}
	sieve.ends = make([]Ref, len(sieve.found))
	for i, c := range sieve.found {
		sieve.ends[i] = sieve.allEnds[c.leaf]
	}
	return sieve
}

// Stops reports whether a scan stands on a row of the sieve's run that is not in the set.
func (v *Sieve) Stops(s *Scan) bool {
	if s.x.run != v.run || v.has(s.Turn, s.leaf.ref(s.entry)) {
		return false
	}
	s.cold = 0 // the rows that follow are unlikely to be read, so they are not prefetched
	return true
}

func (v *Sieve) has(t *pager.Turn, at Ref) bool {
	i, _ := slices.BinarySearch(v.ends, at)
	if i == len(v.ends) {
		return false
	}
	primary, c := &v.run.indexes[0], v.found[i]
	if c.leaf > 0 && at < v.allEnds[c.leaf-1] {
		return false
	}
	if v.read != i {
		primary.read(t, &v.leaf, int(c.leaf))
		v.read = i
	}
	for entries := c.entries; entries != 0; entries &= entries - 1 {
		if v.leaf.ref(bits.TrailingZeros32(entries)) == at {
			return true
		}
	}
	return false
}
