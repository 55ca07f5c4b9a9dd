package run

import (
	"math/bits"

	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
)

// Scan walks the live entries of an index between two bounds. It can be started again and again.
type Scan struct {
	x         *index
	tick      uint64
	low, high []byte
	farHead   uint64 // of the bound at which it ends
	reverse   bool

	leaf    leaf
	number  int
	last    bool   // no further leaf is in range
	left    uint32 // entries of the leaf that are still to come
	cold    uint32 // those of them whose rows are yet to be prefetched
	entry   int
	key     []byte
	keyRead bool
}

// Start goes to the first entry in [low, high), or the last, and reports whether there is one. It keeps the bounds.
func (s *Scan) Start(r *Run, number int, low, high []byte, hash filter.Hash, reverse bool, tick uint64) bool {
	x := &r.indexes[number]
	if x.entries == 0 || !x.filter.MayHave(hash) {
		return false
	}
	near, far := low, high
	if reverse {
		near, far = high, low
	}
	s.number = x.locate(near)
	s.x, s.tick, s.low, s.high, s.farHead, s.reverse = x, tick, low, high, headOf(far), reverse
	s.enter(true)
	return s.Next()
}

// enter finds the entries to visit in the current leaf. One that is all dead is not even read.
func (s *Scan) enter(first bool) {
	x := s.x
	if s.reverse {
		s.last = s.number == 0 || x.compareFence(s.number, s.low, s.farHead) <= 0
	} else {
		s.last = s.number == len(x.places)-1 || x.compareFence(s.number+1, s.high, s.farHead) >= 0
	}
	if s.left = ^x.marks.deadAt(s.number, s.tick); s.left == 0 {
		return
	}
	x.read(&s.leaf, s.number)
	from, to := 0, s.leaf.entries
	if first && !s.reverse || s.last && s.reverse {
		from, _ = s.leaf.search(s.low)
	}
	if first && s.reverse || s.last && !s.reverse {
		to, _ = s.leaf.search(s.high)
	}
	s.left &= (1<<to - 1) &^ (1<<from - 1)
	s.cold = s.left
	if !s.last {
		x.prefetch(s.following())
	}
}

func (s *Scan) following() int {
	if s.reverse {
		return s.number - 1
	}
	return s.number + 1
}

// take removes from a set of entries the one that comes first in the scan's direction.
func (s *Scan) take(entries *uint32) int {
	i := bits.TrailingZeros32(*entries)
	if s.reverse {
		i = bits.Len32(*entries) - 1
	}
	*entries &^= 1 << i
	return i
}

// Next moves on, and reports whether there is an entry.
func (s *Scan) Next() bool {
	for s.left == 0 {
		if s.last {
			return false
		}
		s.number = s.following()
		s.enter(false)
	}
	s.entry, s.keyRead = s.take(&s.left), false
	return true
}

// Key returns the entry's sort key, which is valid until the scan moves.
func (s *Scan) Key() []byte {
	if !s.keyRead {
		s.key, s.keyRead = append(append(s.key[:0], s.leaf.prefix()...), s.leaf.suffix(s.entry)...), true
	}
	return s.key
}

// Row returns the entry's row and its version. It starts to fetch the next rows, so that their misses overlap.
func (s *Scan) Row() (row.Row, uint64) {
	const ahead = 8
	r := s.x.run
	for s.cold != 0 && bits.OnesCount32(s.left&^s.cold) < ahead {
		mapped.Prefetch(&r.data[s.leaf.ref(s.take(&s.cold))], r.rowLines)
	}
	return r.Row(s.leaf.ref(s.entry))
}
