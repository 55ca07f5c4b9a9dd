package run

import (
	"math"
	"math/bits"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// Scan walks the live entries of an index between two bounds. It can be started again and again.
type Scan struct {
	Turn *pager.Turn

	x       *Index
	tick    uint64
	far     []byte // the bound at which it ends
	reverse bool

	leaf    leaf
	number  int
	last    bool   // no further leaf is in range
	left    uint32 // entries of the leaf that are still to come
	cold    uint32 // those of them whose rows are yet to be prefetched
	entry   int
	key     []byte
	keyRead bool
	ahead   readAhead
}

// Start goes to the first entry in [low, high), or the last, and reports whether there is one. It keeps the bounds.
func (s *Scan) Start(x *Index, low, high []byte, hash filter.Hash, reverse bool, tick uint64) bool {
	if !x.mayHave(s.Turn, low, high, hash) {
		return false
	}
	near, far := low, high
	if reverse {
		near, far = high, low
	}
	s.x, s.tick, s.far, s.reverse, s.number = x, tick, far, reverse, x.locate(s.Turn, near)
	s.ahead = readAhead{}
	i, _ := x.seek(s.Turn, &s.leaf, s.number, near)
	before := uint32(1)<<i - 1
	if reverse {
		s.enter(before)
	} else {
		s.enter(^before)
	}
	return s.Next()
}

// skip passes a leaf that is all dead without reading it, unless the scan seems to end there.
func (s *Scan) skip() bool {
	x := s.x
	switch {
	case !x.allDead(s.number, s.tick):
		return false
	case s.reverse && (s.number == 0 || x.compareFence(s.Turn, s.number, s.far, headOf(s.far)) <= 0):
		return false
	case !s.reverse && (s.number == x.leaves-1 || x.compareFence(s.Turn, s.number+1, s.far, headOf(s.far)) >= 0):
		return false
	}
	s.left, s.last = 0, false
	return true
}

// enter finds which of some entries of the leaf that was just read are to be visited.
func (s *Scan) enter(entries uint32) {
	i, _ := s.leaf.search(s.far)
	if before := uint32(1)<<i - 1; s.reverse {
		entries, s.last = entries&^before&(1<<s.leaf.entries-1), i > 0 || s.number == 0
	} else {
		entries, s.last = entries&before, i < s.leaf.entries || s.number == s.x.leaves-1
	}
	s.left = s.x.unpruned(s.Turn, &s.leaf, s.number, entries&^s.x.deadAmong(&s.leaf, s.number, entries, s.tick), s.tick)
	if s.cold = s.left; s.x.file.Paged() {
		return
	}
	if s.x.primary && !s.reverse { // the rows then lie in the order of the scan, and the processor prefetches them itself
		s.cold = 0
	}
	if !s.last {
		mapped.Fetch(s.x.leafSpan(s.following()), s.x.marksSpan(s.following()))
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
		if !s.skip() {
			s.ahead.advance(s.Turn, s.x, s.number, s.reverse)
			s.x.read(s.Turn, &s.leaf, s.number)
			s.enter(math.MaxUint32)
		}
	}
	s.entry, s.keyRead = s.take(&s.left), false
	return true
}

// Before returns how many of the entries that are still to come in the current leaf precede a key, in the scan's
// direction. None of them may be equal to the key.
func (s *Scan) Before(key []byte) int {
	i, _ := s.leaf.search(key)
	less := uint32(1)<<i - 1
	if s.reverse {
		return bits.OnesCount32(s.left &^ less)
	}
	return bits.OnesCount32(s.left & less)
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
	const least, atOnce = 3, 12
	r := s.x.run
	if at := s.leaf.ref(s.entry); r.Paged() {
		s.readRows(at)
	} else if s.cold != 0 && bits.OnesCount32(s.left&^s.cold) < least {
		var spans [atOnce]mapped.Span
		n := 0
		for ; s.cold != 0 && n < atOnce; n++ {
			spans[n] = mapped.SpanOf(&r.data[s.leaf.ref(s.take(&s.cold))], r.rowLines)
		}
		mapped.Fetch(spans[:n]...)
	}
	return r.RowIn(s.Turn, s.leaf.ref(s.entry))
}

// readRows brings in a row that is missing, and with it as many of the next as the scan has given so far. So a scan reads
// at most twice what it needs, and waits once or twice for a leaf.
func (s *Scan) readRows(at Ref) {
	r := s.x.run
	if s.ahead.rows++; !r.Want(s.Turn, at, r.rowEnd(at)) {
		return
	}
	for next, n := s.left&s.cold, 1; next != 0 && n < s.ahead.rows; n++ {
		at = s.leaf.ref(s.take(&next))
		r.Want(s.Turn, at, r.rowEnd(at))
	}
	s.Turn.Read()
}

// readAhead asks the disk for the leaves and rows that a scan is coming to, if their file is not in memory. The further
// the scan has gone, the further ahead it asks, so that a short scan evicts little that others need.
type readAhead struct {
	rows   int // how many the scan has given
	passed int // how many leaves the scan has gone on to
	next   int // the value of passed at which to ask again
}

// advance is called before each further leaf is read.
func (a *readAhead) advance(t *pager.Turn, x *Index, number int, reverse bool) {
	if a.passed++; a.passed < a.next || !x.file.Paged() {
		return
	}
	const mostBytes, usualEntry = 512 << 10, 16
	leafBytes := leafEntries * usualEntry
	if x.primary {
		leafBytes += leafEntries * x.run.rowBytes
	}
	leaves := min(a.passed, mostBytes/leafBytes+1)
	from, to := number-1, number+leaves-1 // the rows of a primary leaf follow the leaf before it
	if reverse {
		from, to = number-leaves, number
	}
	a.next = a.passed + leaves
	start, _ := x.extent(t, max(from, 0))
	_, end := x.extent(t, min(to, x.leaves-1))
	x.file.Want(t, start, end)
	t.Read()
}
