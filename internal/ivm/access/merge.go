package access

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// merger reads some ranges of indexes, and yields the rows that pass their tests in the source's order. It knows nothing of
// costs. It stops whenever it has done the work that its caller allows, and can then go on or be given other ranges.
type merger struct {
	reader *Reader
	source *Source
	parent row.Row
	after  row.Row // only later rows are wanted; it moves on to each row that is yielded in order
	// repeats says that two ranges can have the same row. Unless they can, all rows follow after once one has.
	repeats, pastAfter bool
	batch              int // how many rows a sort keeps
	read               int // rows and missing keys, since it was opened
	// sieve, if set, has scans pass over rows that would fail a search. Those count as read, and also as passed.
	sieve  *store.Sieve
	passed int

	ranges []keyRange // of which each stream has a part
	// Invariant: a stream that has not ended is either waiting or in the heap.
	streams []stream
	waiting []*stream // for their next batch of rows
	heap    []*stream // the one whose row comes first is on top
	taken   bool      // the top's row has been dealt with
}

// stream yields, in the source's order, the rows of some ranges that pass their tests.
type stream struct {
	ranges []keyRange // still to read; the first is being read if there is a cursor
	cursor store.Cursor
	// ties are the columns in whose order the ranges' rows come. Each run of rows that tie in them is gathered and
	// sorted, unless presorted is set. With no such columns, all the rows are one run.
	ties      []row.Sort
	presorted bool
	rough     *roughOrder // as in the scan of its one range

	rows    []store.Stored // the present run, from at on
	at      int
	head    row.Cell     // of the row at that place, in the first column of the order; only while there are several streams
	ahead   store.Stored // the row that ended it, not yet tested
	clipped bool         // the batch was too long, and rows has only its first part

	// A stream that is one of several must not read on until it finds a row, since the others may fill the list first. So
	// it goes back into the heap with a row that has failed, the fence, and reads on only when that comes to the top.
	fences bool
	failed store.Stored // the latest row that failed, while the present run has no other
	fenced bool         // rows has only the fence
}

// step is what came of asking a merger or a stream for more.
type step uint8

const (
	yielded  step = iota
	ended         // there are no more rows
	paused        // the allowed work is done
	outgrown      // a sort kept too few rows, so the merger must be opened again
)

// mostMerged bounds the ranges that are read side by side. More are read one after another, and sorted.
var mostMerged = threshold.New("ranges to merge", 1024, 1, 2)

// open starts on some ranges, and reorders them. A range that gives the order gets a stream, and so do the keys of a scan
// that has them in order. All other ranges share the last stream.
func (m *merger) open(ranges []keyRange, repeats bool) {
	m.close()
	m.ranges, m.repeats, m.pastAfter = ranges, repeats, m.after == nil
	mayMerge := !mostMerged.ExceededBy(len(ranges))
	isUnordered := func(r keyRange) int {
		return count(r.found != nil || r.scan.along == nil && (r.scan.ordering() == 0 || !mayMerge))
	}
	if len(ranges) > 1 && ranges[0].scan != ranges[len(ranges)-1].scan {
		slices.SortStableFunc(ranges, func(a, b keyRange) int { return isUnordered(a) - isUnordered(b) })
	}
	for n := 0; len(ranges) > 0; ranges = ranges[n:] {
		m.streams = slices.Grow(m.streams, 1)[:len(m.streams)+1]
		s, scan := &m.streams[len(m.streams)-1], ranges[0].scan
		switch *s = (stream{rows: s.rows[:0]}); {
		case isUnordered(ranges[0]) == 1:
			n, s.presorted = len(ranges), m.source.Order == nil
		case scan.along != nil:
			for n = 1; n < len(ranges) && ranges[n].scan == scan; n++ {
			}
			s.presorted, s.fences = true, scan.along.ordersAll
		default:
			n, s.ties, s.presorted, s.fences = 1, scan.gives, scan.complete, scan.ordersAll && scan.rough == nil
			s.rough = scan.rough
		}
		s.ranges = ranges[:n]
	}
	for i := range m.streams {
		m.streams[i].fences = m.streams[i].fences && len(m.streams) > 1
		m.waiting = append(m.waiting, &m.streams[i])
	}
}

func (m *merger) close() {
	for i := range m.streams {
		s := &m.streams[i]
		if s.cursor != nil {
			s.cursor.Close()
		}
		for _, r := range s.ranges {
			if r.found != nil {
				r.found.Close()
			}
		}
		if *s = (stream{rows: s.rows[:0]}); cap(s.rows) > 1<<10 && i > 0 || cap(s.rows) > 1<<14 {
			s.rows = nil
		}
	}
	m.passed, m.ranges = 0, nil
	m.streams, m.waiting, m.heap, m.taken, m.read = m.streams[:0], m.waiting[:0], m.heap[:0], false, 0
}

// next returns the next row, unless Reader.Work reaches until first.
func (m *merger) next(until int) (store.Stored, step) {
	for {
		if m.taken && !m.advance() {
			m.batch *= 32
			return store.Stored{}, outgrown
		}
		for last := len(m.waiting) - 1; last >= 0; last-- {
			switch m.load(m.waiting[last], until) {
			case paused:
				return store.Stored{}, paused
			case yielded:
				m.push(m.waiting[last])
			}
			m.waiting = m.waiting[:last]
		}
		if len(m.heap) == 0 {
			return store.Stored{}, ended
		}
		top := m.heap[0]
		found := top.rows[top.at]
		switch m.taken = true; {
		case top.fenced:
		case m.source.Order == nil:
			return found, yielded
		case m.pastAfter || m.compare(found.Row, m.after) > 0:
			m.after, m.pastAfter = found.Row, !m.repeats
			return found, yielded
		}
	}
}

// advance moves the top stream past its row. It reports false if the next one was not kept.
func (m *merger) advance() bool {
	top, last := m.heap[0], len(m.heap)-1
	if m.taken, top.at = false, top.at+1; top.at == len(top.rows) {
		top.rows, top.at, top.fenced = top.rows[:0], 0, false
		m.heap[0], m.heap, m.waiting = m.heap[last], m.heap[:last], append(m.waiting, top)
	} else {
		m.noteHead(top)
	}
	h := m.heap
	for i, child := 0, 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && m.before(h[child+1], h[child]) {
			child++
		}
		if !m.before(h[child], h[i]) {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	return !top.clipped || len(top.rows) > 0
}

func (m *merger) noteHead(s *stream) {
	if len(m.streams) > 1 && m.source.Order != nil {
		s.head = m.reader.Steps().Cell(m.source.Table, s.rows[s.at].Row, m.source.Order[0].Column)
	}
}

func (m *merger) push(s *stream) {
	m.noteHead(s)
	m.heap = append(m.heap, s)
	for h, i := m.heap, len(m.heap)-1; i > 0 && m.before(h[i], h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
}

func (m *merger) before(a, b *stream) bool {
	t, order := m.source.Table, m.source.Order
	if order == nil {
		return false
	} else if first := order[0].Compare(t, a.head, b.head); first != 0 {
		return first < 0
	}
	return m.reader.Steps().Compare(t, order[1:], a.rows[a.at].Row, b.rows[b.at].Row) < 0
}

func (m *merger) compare(a, b row.Row) int {
	return m.reader.Steps().Compare(m.source.Table, m.source.Order, a, b)
}

// load gives a stream its next batch of rows, or a fence. After a pause it goes on where it was.
func (m *merger) load(s *stream, until int) step {
	for {
		found := s.ahead
		if s.ahead = (store.Stored{}); found.Row == nil {
			if found = m.readOn(s, until); found.Row == nil && len(s.ranges) > 0 {
				return paused
			}
		}
		if found.Row == nil {
			break
		}
		tiesWith := func(other store.Stored) bool {
			return s.ties == nil || m.reader.Steps().Compare(m.source.Table, s.ties, found.Row, other.Row) == 0
		}
		if len(s.rows) > 0 && !tiesWith(s.rows[0]) {
			s.ahead = found
			break
		}
		if s.failed.Row != nil && !tiesWith(s.failed) {
			s.ahead = found
			return s.fence(s.failed)
		}
		switch {
		case s.clipped && m.compare(found.Row, s.rows[m.batch-1].Row) > 0:
			if s.rough != nil && s.rough.isBeyond(m.reader, found.Row, s.rows[m.batch-1].Row) {
				s.cursor.Close()
				s.cursor = spent{}
			}
		case m.wants(s, found.Row):
			if s.rows, s.failed = append(s.rows, found), (store.Stored{}); s.presorted {
				return yielded
			}
			if len(s.rows) == 2*m.batch {
				m.sort(s)
				if s.rows, s.clipped = s.rows[:m.batch], true; s.ties != nil {
					m.source.learned.longTies.Store(true)
				}
			}
		case s.fences && s.presorted:
			return s.fence(found)
		case s.fences && len(s.rows) == 0:
			s.failed = found
		}
	}
	if m.sort(s); s.clipped {
		s.rows = s.rows[:m.batch]
	}
	if len(s.rows) == 0 {
		return ended
	}
	return yielded
}

func (s *stream) fence(failed store.Stored) step {
	s.rows, s.fenced, s.failed = append(s.rows, failed), true, store.Stored{}
	return yielded
}

func (m *merger) sort(s *stream) {
	if len(s.rows) > 1 {
		Sort(m.reader, m.source.Table, m.source.Order, s.rows, func(found store.Stored) row.Row { return found.Row })
		m.reader.Spend(len(s.rows))
	}
}

// wants tests a row that a stream has just read. The rows up to after must not fill a sort's batch.
func (m *merger) wants(s *stream, cells row.Row) bool {
	return (s.presorted || m.pastAfter && s.ties != nil || m.after == nil || m.compare(cells, m.after) > 0) &&
		m.reader.passes(s.ranges[0].scan, m.parent, cells)
}

// readOn returns a stream's next row, whatever it is, which is from s.ranges[0]. It returns no row at the end, or when
// Reader.Work has reached until.
func (m *merger) readOn(s *stream, until int) store.Stored {
	for reader := m.reader; len(s.ranges) > 0; {
		if _, done := s.cursor.(spent); !done && reader.Work >= until {
			break
		}
		switch r := &s.ranges[0]; {
		case s.cursor != nil:
			reader.Spend(1)
			found, ok := s.cursor.Next()
			if m.sieve != nil {
				m.countPassed()
			}
			if ok {
				m.read++
				return found
			}
			s.cursor.Close()
			s.cursor, s.ranges = nil, s.ranges[1:]
		case r.found != nil:
			s.cursor, r.found = r.found, nil
		case r.scan.unique:
			reader.Spend(seekWork)
			m.expect(s)
			found, ok := reader.Store.Get(m.source.Table, r.low)
			if s.cursor, m.read = (spent{}), m.read+1; ok {
				return found
			}
		default:
			reader.Spend(seekWork - 1)
			m.expect(s)
			s.cursor = reader.Store.Scan(r.scan.index, r.low, r.high, r.scan.reverse)
			if m.sieve != nil {
				m.sieve.Sift(s.cursor)
			}
		}
	}
	return store.Stored{}
}

// expect tells the copy of a stream's next range, together with the ranges around it, which are likely to be read next.
func (m *merger) expect(s *stream) {
	next := &s.ranges[0]
	if next.expected || len(m.ranges) == 1 {
		return
	}
	var room [store.ExpectedAtOnce]store.Range
	ranges, place := room[:0], cap(m.ranges)-cap(s.ranges)
	around := m.ranges[place-place%len(room):]
	for i := range around[:min(len(around), len(room))] {
		if r := &around[i]; r.scan == next.scan && r.found == nil {
			r.expected, ranges = true, append(ranges, store.Range{Low: r.low, High: r.high})
		}
	}
	store.Expect(m.reader.Store, next.scan.index, ranges, next.scan.reverse)
}

// countPassed accounts for the entries that the sieve has passed over since the last call.
func (m *merger) countPassed() {
	entries, paid := m.sieve.Passed, m.passed/passedPerWork
	m.read, m.passed, m.sieve.Passed = m.read+entries, m.passed+entries, 0
	m.reader.Spend(m.passed/passedPerWork - paid)
}

// spent is the cursor of a range whose one row has been read.
type spent struct{}

func (spent) Next() (store.Stored, bool) { return store.Stored{}, false }
func (spent) Close()                     {}
