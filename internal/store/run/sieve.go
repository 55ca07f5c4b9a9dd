package run

import "math/bits"

// Sieve is a set of a run's rows, by where they lie in its file. Every index has that place in its entries, so a scan of any
// index can test an entry without reading its row. A sieve may also let through a short row that lies beside one of its own.
type Sieve struct {
	run   *Run
	shift int      // one bit stands for 1<<shift bytes of the file, which is at most half of an average row
	bits  []uint64 // so there are a few bits for each row
}

// Sieve returns the rows that Next is still to give. It reads the leaves that list them, but none of the rows.
func (s *Search) Sieve() Sieve {
	x := s.scan.x
	sieve := Sieve{run: x.run, shift: max(bits.Len(uint(x.run.rowBytes))-2, 0)}
	sieve.bits = make([]uint64, len(x.run.data)>>sieve.shift/64+1)
	var l leaf
	for _, c := range s.found[s.next:] {
		x.read(&l, int(c.leaf))
		for entries := c.entries; entries != 0; entries &= entries - 1 {
			at := l.ref(bits.TrailingZeros32(entries)) >> sieve.shift
			sieve.bits[at/64] |= 1 << (at % 64)
		}
	}
	return sieve
}

// Stops reports whether a scan stands on a row of the sieve's run that is not in the set.
func (v *Sieve) Stops(s *Scan) bool {
	if s.x.run != v.run {
		return false
	}
	at := s.leaf.ref(s.entry) >> v.shift
	if v.bits[at/64]>>(at%64)&1 != 0 {
		return false
	}
	s.cold = 0 // the rows that follow are unlikely to be read, so they are not prefetched
	return true
}
