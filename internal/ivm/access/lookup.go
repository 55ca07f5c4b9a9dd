package access

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// lookup is one call of Each. It merges some streams, each of which reads ranges of an index.
type lookup struct {
	*Reader
	source        *Source
	covers        []*Cover // of the source, among which it may choose
	parent, after row.Row  // after moves on to each row that is yielded in order
	want, most    int
	accepted      int
	// How many rows it has yielded, and the work that the caller has spent on those.
	judged, judging int

	begins func(repeats bool) // see Request

	began    int  // Reader.Work at its start
	reviewAt int  // the value of Reader.Work at which the path is chosen again
	stale    bool // another path has been chosen, or a sort needs more rows, so the streams have to start again
	gaveUp   bool
	batch    int // how many rows a sort keeps

	path    []leg
	ranges  []keyRange
	keys    []byte
	streams []stream
	heap    []*stream // those that have a row, the first in order on top
	taken   bool      // the top's row has been yielded
	room    [128]byte // for building a key

	// What choosing a path has read, so that taking the path need not read it again.
	drivers  map[*Cover]driver
	searches []search
}

// stream yields, in the source's order, the rows of some ranges that pass their tests.
type stream struct {
	ranges []keyRange // still to read; the first is being read if there is a cursor
	cursor store.Cursor
	// ties are the columns in whose order the ranges' rows come. Each run of rows that tie in them is gathered and
	// sorted, unless presorted is set. With no such columns, all the rows are one run.
	ties      []row.Sort
	presorted bool

	rows    []store.Stored // the present run, from at on
	at      int
	ahead   store.Stored // the row that ended it, not yet tested
	clipped bool         // the run was too long, and rows has only its first part
}

// mostMerged bounds the ranges that are read side by side. More are read one after another, and sorted.
const mostMerged = 256

func (r *Reader) begin(q Request) *lookup {
	if len(r.spares) == 0 {
		r.spares = append(r.spares, new(lookup))
	}
	l := r.spares[len(r.spares)-1]
	r.spares = r.spares[:len(r.spares)-1]
	l.Reader, l.source, l.parent, l.after, l.want, l.most = r, q.Source, q.Parent, q.After, q.Want, q.Most
	l.begins = q.Begins
	l.covers, l.accepted, l.began, l.stale, l.gaveUp = q.Source.Covers, 0, r.Work, false, false
	l.judged, l.judging = 0, 0
	if l.batch = r.Tuning.SortBatch; l.batch == 0 {
		l.batch = 2*min(q.Want, 1<<16) + 64
	}
	return l
}

func (l *lookup) end() {
	l.closeStreams()
	if l.Trace != nil {
		l.Trace(l.source, l.describe())
	}
	if waste := l.spent() - (l.accepted+len(l.ranges))*(seekWork+l.source.rowCost); waste > 0 {
		l.Regret(l.source, waste)
	}
	l.release()
}

// release returns the lookup to its reader, for reuse.
func (l *lookup) release() {
	for _, s := range l.searches {
		if s.cursor != nil {
			s.cursor.Close()
		}
	}
	if cap(l.keys) > 1<<16 || cap(l.ranges) > 1<<10 {
		l.keys, l.ranges, l.streams = nil, nil, nil
	}
	l.path, l.keys, l.ranges = l.path[:0], l.keys[:0], l.ranges[:0]
	l.drivers, l.searches, l.parent, l.after, l.begins = nil, nil, nil, nil, nil
	l.spares = append(l.spares, l)
}

func (l *lookup) spent() int { return l.Work - l.began }

// start takes the most promising scan of the source's own equalities, without counting anything.
func (l *lookup) start() {
	scans := l.scansOf(l.covers[0])
	if s := l.covers[0].scans.Load().chosen.Load(); s != nil && slices.Contains(scans, s) && s.usable(l.Args) {
		l.path = append(l.path, leg{scan: s})
	}
	for i := 0; i < len(scans) && len(l.path) == 0; i++ {
		if scans[i].usable(l.Args) {
			l.path = append(l.path, leg{scan: scans[i]})
		}
	}
	if l.gaveUp = len(l.path) == 0; l.gaveUp { // a driven cover that no index serves
		return
	}
	// Choosing has a cost too, so it waits until about that much has been wasted, unless it has lately paid off.
	l.reviewAt = l.limit(l.Work + leastPatience + int(l.source.patience.Load()))
	if l.Tuning.Impatient {
		l.review()
	}
	l.open()
}

// leastPatience is the work that any lookup may waste before it counts anything.
const leastPatience = 32

// limit returns a value of Reader.Work, or the one at which the lookup has to give up if that is lower.
func (l *lookup) limit(work int) int {
	if l.most > 0 {
		return min(work, l.began+l.most)
	}
	return work
}

// open starts the streams of the path.
func (l *lookup) open() {
	l.closeStreams()
	l.ranges, l.keys, l.stale, l.taken = l.ranges[:0], l.keys[:0], false, false
	if l.gaveUp {
		return
	}
	for _, leg := range l.path {
		l.addLeg(leg)
	}
	if l.begins != nil {
		l.accepted = 0
		// A search for any of several values reads the rows of each value in turn, and one row may have them all.
		l.begins(len(l.path) > 1 || slices.ContainsFunc(l.path, func(leg leg) bool { return leg.search != nil }))
	}
	// Ranges that give the order get a stream each. All the others share the last.
	merged := 0
	for i := 0; i < len(l.ranges) && len(l.ranges) <= mostMerged; i++ {
		if r := l.ranges[i]; r.search == nil && r.scan.gives != nil {
			l.ranges[i], l.ranges[merged] = l.ranges[merged], r
			merged++
		}
	}
	l.streams = slices.Grow(l.streams, merged+1)[:merged+1]
	for i := range l.streams {
		s := &l.streams[i]
		*s = stream{ranges: l.ranges[i:], rows: s.rows[:0], presorted: l.source.Order == nil}
		if i < merged {
			s.ranges, s.ties, s.presorted = s.ranges[:1], l.ranges[i].scan.gives, l.ranges[i].scan.complete
		}
	}
	for i := 0; i < len(l.streams) && !l.stale; i++ {
		if s := &l.streams[i]; l.load(s) {
			l.heap = append(l.heap, s)
		}
	}
	for i := len(l.heap)/2 - 1; i >= 0; i-- {
		l.sink(i)
	}
}

func (l *lookup) closeStreams() {
	for i := range l.streams {
		s := &l.streams[i]
		if s.cursor != nil {
			s.cursor.Close()
		}
		if *s = (stream{rows: s.rows[:0]}); cap(s.rows) > 1<<10 {
			s.rows = nil
		}
	}
	l.streams, l.heap = l.streams[:0], l.heap[:0]
}

// next returns the next row of the source.
func (l *lookup) next() (store.Stored, bool) {
	for !l.gaveUp {
		switch {
		case l.stale:
			l.open()
		case len(l.heap) == 0:
			return store.Stored{}, false
		case l.Work >= l.reviewAt && 2*l.judging > l.spent(): // judging sorted rows can cost far more than reading them did
			l.review()
		case l.taken:
			top := l.heap[0]
			if top.at++; top.at == len(top.rows) && !l.load(top) {
				l.heap[0], l.heap = l.heap[len(l.heap)-1], l.heap[:len(l.heap)-1]
			}
			l.taken = false
			l.sink(0)
		default:
			found := l.heap[0].rows[l.heap[0].at]
			if l.taken = true; l.source.Order == nil {
				return found, true
			}
			if l.after == nil || l.compare(found.Row, l.after) > 0 { // two ranges can have the same row
				l.after = found.Row
				return found, true
			}
		}
	}
	return store.Stored{}, false
}

func (l *lookup) compare(a, b row.Row) int { return l.source.Table.Compare(l.source.Order, a, b) }

func (l *lookup) sink(i int) {
	h := l.heap
	before := func(a, b *stream) bool { return l.compare(a.rows[a.at].Row, b.rows[b.at].Row) < 0 }
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && before(h[child+1], h[child]) {
			child++
		}
		if !before(h[child], h[i]) {
			return
		}
		h[i], h[child] = h[child], h[i]
	}
}

// load gives a stream its next run of rows. It reports false if there is none, or if the lookup has become stale.
func (l *lookup) load(s *stream) bool {
	if s.rows, s.at = s.rows[:0], 0; s.clipped {
		l.batch, l.stale = 4*l.batch, true
		return false
	}
	for !l.stale {
		found := s.ahead
		if s.ahead = (store.Stored{}); found.Row == nil {
			found = l.read(s)
		}
		if found.Row == nil {
			break
		}
		if len(s.rows) > 0 && l.source.Table.Compare(s.ties, found.Row, s.rows[0].Row) != 0 {
			s.ahead = found
			break
		}
		if s.clipped && l.compare(found.Row, s.rows[l.batch-1].Row) > 0 || !l.wants(s, found.Row) {
			continue
		}
		if s.rows = append(s.rows, found); s.presorted {
			return true
		}
		if len(s.rows) == 2*l.batch {
			l.sort(s)
			s.rows, s.clipped = s.rows[:l.batch], true
		}
	}
	if l.sort(s); s.clipped {
		s.rows = s.rows[:l.batch]
	}
	return len(s.rows) > 0 && !l.stale
}

func (l *lookup) sort(s *stream) {
	if len(s.rows) > 1 {
		slices.SortFunc(s.rows, func(a, b store.Stored) int { return l.compare(a.Row, b.Row) })
		l.Spend(len(s.rows))
	}
}

// wants tests a row that a stream has just read.
func (l *lookup) wants(s *stream, cells row.Row) bool {
	t, r := l.source.Table, &s.ranges[0]
	for _, j := range l.source.Join {
		if !t.Type(j.Child).Equal(cells.Cell(j.Child), l.parent.Cell(j.Parent)) {
			return false
		}
	}
	return (l.after == nil || l.compare(cells, l.after) > 0) && l.Passes(t, r.scan.cover.Tests, cells)
}

// read returns a stream's next row, whatever it is, or no row at the end. The row is from s.ranges[0].
func (l *lookup) read(s *stream) store.Stored {
	for len(s.ranges) > 0 {
		if l.Work >= l.reviewAt {
			if l.review(); l.stale {
				break
			}
		}
		r := &s.ranges[0]
		switch {
		case s.cursor != nil:
			l.Spend(1)
			if found, ok := s.cursor.Next(); ok {
				return found
			}
			s.cursor.Close()
			s.cursor, s.ranges = nil, s.ranges[1:]
		case r.search != nil:
			s.cursor = l.takeSearch(r.search)
		case r.scan.unique:
			l.Spend(seekWork)
			found, ok := l.Store.Get(l.source.Table, r.low)
			if s.cursor = (spent{}); ok {
				return found
			}
		default:
			l.Spend(seekWork - 1)
			s.cursor = l.Store.Scan(r.scan.index, r.low, r.high, r.scan.reverse)
		}
	}
	return store.Stored{}
}

// spent is the cursor of a range whose one row has been read.
type spent struct{}

func (spent) Next() (store.Stored, bool) { return store.Stored{}, false }
func (spent) Close()                     {}
