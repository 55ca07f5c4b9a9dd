package view

import (
	"container/heap"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// source reads the copy for one window: it merges a scan for each binding into the rows that the window's filter
// admits, in the operator's order, each once.
type source struct {
	filter
	scans   []scan  // a heap by head
	after   row.Row // only rows after it are wanted
	last    row.Row // that was returned, which another scan may find again
	merging bool
	taken   bool // the first scan's head has been returned; it is replaced only if more is asked for
}

type scan struct {
	path   *query.Path
	cursor store.Cursor // nil once it has run out
	head   store.Stored

	// One of several scans stops now and then at a row that is not wanted. If the others fill the window before that
	// row's turn, it never has to find its next.
	lazy, unwanted bool

	// Where the index gives only the start of the order, rows that tie in it are gathered and sorted.
	ties  []store.Stored // backwards
	ahead store.Stored   // the row that ended them
}

func (r *run) openSource(f filter, after row.Row) *source {
	if len(r.sources) == 0 {
		r.sources = append(r.sources, new(source))
	}
	s := r.sources[len(r.sources)-1]
	r.sources = r.sources[:len(r.sources)-1]
	*s = source{filter: f, scans: s.scans[:0], after: after}
	return s
}

func (r *run) closeSource(s *source) {
	for i := range s.scans {
		s.scans[i].stop()
		s.scans[i].shrink()
	}
	r.sources = append(r.sources, s)
}

// addScans starts the scans of one path. See bindings for drivers.
func (r *run) addScans(s *source, w windowID, p *query.Path, drivers []entryID) {
	if s.needsRoute(p) {
		r.listRoutes(&s.filter) // now, since that overwrites the bindings
	}
	cells, n := r.bindings(w, p, drivers)
	if len(p.Prefix) == 0 {
		n = min(n, 1) // they would all be the same scan
	}
	for i := 0; i < n && r.spend(s.op, 1); i++ {
		s.scans = slices.Grow(s.scans, 1)[:len(s.scans)+1]
		sc := &s.scans[len(s.scans)-1]
		*sc = scan{path: p, ties: sc.ties[:0], lazy: (n > 1 || len(s.op.Paths) > 1) && p.Sorted == len(s.op.Order)}
		r.setRange(s, p, cells[i*len(p.Terms):])
		if !p.Unique {
			sc.cursor = r.reader.Scan(p.Index, r.low, r.high, p.Reverse)
			r.advance(s, sc)
		} else if found, ok := r.reader.Get(s.op.Table, r.low); ok && r.wants(s, sc.path, found.Row) {
			sc.head = found
		}
		if sc.head.Row == nil {
			sc.stop()
			s.scans = s.scans[:len(s.scans)-1]
		}
	}
	if s.merging = len(s.scans) > 1; s.merging {
		heap.Init(s)
	}
}

// needsRoute reports whether a scan can find rows that have not all the values of its binding.
func (s *source) needsRoute(p *query.Path) bool { return s.loose && p.Strays }

func (r *run) wants(s *source, p *query.Path, candidate row.Row) bool {
	r.candidate.Reset(candidate)
	return r.matches(s.op, p.Rest, s.parent, &r.candidate) && (!s.needsRoute(p) || r.reaches(&s.filter, candidate)) &&
		(s.after == nil || s.op.Table.Compare(s.op.Order, candidate, s.after) > 0)
}

func (r *run) next(s *source) (store.Stored, bool) {
	for len(s.scans) > 0 && r.err == nil {
		if !s.taken && !s.scans[0].unwanted {
			head := s.scans[0].head
			s.taken = true
			if !s.merging || s.last == nil || s.op.Table.Compare(s.op.Order, head.Row, s.last) > 0 {
				s.last = head.Row
				return head, true
			}
		}
		r.advance(s, &s.scans[0])
		if s.scans[0].head.Row == nil {
			s.Swap(0, len(s.scans)-1)
			s.scans = s.scans[:len(s.scans)-1]
		}
		s.taken = false
		if len(s.scans) > 1 {
			heap.Fix(s, 0)
		}
	}
	return store.Stored{}, false
}

func (r *run) advance(s *source, sc *scan) {
	t, order := s.op.Table, s.op.Order
	if sc.path.Sorted == len(order) {
		sc.head = r.read(s, sc)
		return
	}
	if len(sc.ties) == 0 {
		if sc.ahead.Row == nil {
			sc.ahead = r.read(s, sc)
		}
		for first := sc.ahead.Row; sc.ahead.Row != nil && t.Compare(order[:sc.path.Sorted], sc.ahead.Row, first) == 0; {
			sc.ties = append(sc.ties, sc.ahead)
			sc.ahead = r.read(s, sc)
		}
		slices.SortFunc(sc.ties, func(a, b store.Stored) int { return t.Compare(order[sc.path.Sorted:], b.Row, a.Row) })
	}
	sc.head = (store.Stored{})
	if len(sc.ties) > 0 {
		sc.head, sc.ties = sc.ties[len(sc.ties)-1], sc.ties[:len(sc.ties)-1]
	} else {
		sc.shrink()
	}
}

func (r *run) read(s *source, sc *scan) store.Stored {
	const lazyReads = 8
	for reads := 1; sc.cursor != nil; reads++ {
		if r.pause != nil && r.work/pauseEvery != r.pausedAt {
			r.pausedAt = r.work / pauseEvery
			r.pause()
		}
		found, ok := sc.cursor.Next()
		if !ok || !r.spend(s.op, 1) {
			sc.stop()
		} else if wanted := r.wants(s, sc.path, found.Row); wanted || sc.lazy && reads == lazyReads {
			sc.unwanted = !wanted
			return found
		}
	}
	return store.Stored{}
}

// shrink lets go of a large buffer once the scan is over. Scans are reused, and each would in time meet the longest run
// of ties in the database, and keep room for it.
func (sc *scan) shrink() {
	const keptTies = 512
	if cap(sc.ties) > keptTies {
		sc.ties = nil
	}
}

func (sc *scan) stop() {
	if sc.cursor != nil {
		sc.cursor.Close()
		sc.cursor = nil
	}
}

func (s *source) Len() int      { return len(s.scans) }
func (s *source) Swap(i, j int) { s.scans[i], s.scans[j] = s.scans[j], s.scans[i] }
func (s *source) Push(any)      { panic("scans are added before the heap is made") }
func (s *source) Pop() any      { panic("scans are removed in place") }
func (s *source) Less(i, j int) bool {
	return s.op.Table.Compare(s.op.Order, s.scans[i].head.Row, s.scans[j].head.Row) < 0
}
