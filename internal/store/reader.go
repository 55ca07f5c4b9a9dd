package store

import (
	"bytes"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// pastAll is greater than every sort key.
var pastAll = []byte{0xff}

type reader struct {
	snapshot *snapshot
	turn     *pager.Turn // nil if all of the copy was in memory when the reader was made
	worker   Worker      // or nil
	spare    *cursor     // closed ones, chained
	lent     []row.Row
	err      error
}

// Worker is the task for which a reader works.
type Worker interface {
	pager.Worker
	// Spend counts work, and may let other tasks run before it returns.
	Spend(cost time.Duration) bool
}

// ReadFor says whose a reader's waits for the disk, and its sorting, are. By default they count as a tick's, and keep the caller's goroutine.
func ReadFor(r Reader, class pager.Class, worker Worker) {
	if r, ok := r.(interface {
		ReadFor(pager.Class, Worker)
	}); ok {
		r.ReadFor(class, worker)
	}
}

func (r *reader) ReadFor(class pager.Class, worker Worker) {
	if r.worker = worker; r.turn != nil {
		r.turn.Class, r.turn.Worker = class, worker
	}
}

func (r *reader) Get(t *row.Table, sortKey []byte) (Stored, bool) {
	r.snapshot.checkRetained()
	defer run.Recover(debug.SetPanicOnFault(true), &r.err)
	layers, hash := &r.snapshot.layout.tables[t.ID], filter.Of(sortKey)
	mapped.Fetch(layers.filterSpans(make([]mapped.Span, 0, manyRuns), hash)...) // they arrive while the largest run is searched
	for _, l := range layers.all {
		if found, ok := r.find(l, sortKey, hash); ok {
			if layers.direct != t {
				found.Row = t.From(tableOf(l)).Row(found.Row)
			}
			return found, true
		}
	}
	return Stored{}, false
}

func (r *reader) find(l layer, key []byte, hash filter.Hash) (Stored, bool) {
	if file, isRun := l.(*run.Run); isRun {
		if _, ref, ok := file.Locate(r.turn, key, hash, r.snapshot.tick); ok {
			return r.lend(file.RowIn(r.turn, ref)), true
		}
	} else if ref, ok := l.Find(key, hash, r.snapshot.tick); ok {
		return r.lend(l.Row(ref)), true
	}
	return Stored{}, false
}

func (r *reader) Count(x *row.Index, low, high []byte) (rows int) {
	defer run.Recover(debug.SetPanicOnFault(true), &r.err)
	s := r.snapshot
	low, high = x.EntryRange(low, high)
	parts, hash, samples := s.layout.tables[x.Table.ID].parts(x), filter.OfRange(x, low, high), s.engine.countSamples
	parts.prefetchFilters(hash)
	parts.readLeaves(r.turn, low, high, hash, low, high)
	for _, part := range parts.runs {
		rows += part.entries.Count(r.turn, low, high, hash, s.tick, samples)
	}
	for _, part := range parts.lists {
		rows += part.rows.Count(part.number, low, high, hash, s.tick, samples)
	}
	if parts.lacking != nil { // which makes a scan read the whole table
		return r.Rows(x.Table)
	}
	return rows
}

func (r *reader) Rows(t *row.Table) int { return r.Count(t.Indexes[0], nil, pastAll) }

func (r *reader) Indexes(t *row.Table) []*row.Index {
	layers := &r.snapshot.layout.tables[t.ID]
	if r.snapshot.layout.schema.Has(t) {
		return layers.usable
	}
	return layers.scannable(t)
}

// lend returns a row where it lies in mapped memory. If rows are to be poisoned, it returns a copy for Close to
// overwrite. A caller that keeps a row too long would otherwise go wrong only after a merge, which few tests reach.
func (r *reader) lend(cells row.Row, version uint64) Stored {
	if r.snapshot.engine.poison {
		r.snapshot.checkRetained()
		cells = bytes.Clone(cells)
		r.lent = append(r.lent, cells)
	}
	return Stored{cells, version}
}

func (r *reader) Close() error {
	for _, cells := range r.lent {
		clear(cells)
		invariants.Poison(cells)
	}
	for r.lent = nil; r.spare != nil; {
		c := r.spare
		r.spare, c.spare, c.reader = c.spare, nil, nil
		cursors.Put(c)
	}
	if r.err != nil {
		r.snapshot.engine.fail(r.err)
	}
	return r.err
}

var readers = sync.Pool{New: func() any { return new(reader) }}

// Recycle is Close for a reader that will not be touched again, nor any of its cursors, so that its memory can serve another.
func Recycle(r Reader) error {
	err := r.Close()
	if r, ok := r.(*reader); ok {
		*r = reader{}
		readers.Put(r)
	}
	return err
}

// layerScan is a scan of one layer, which stands on an entry.
type layerScan interface {
	Next() bool
	Key() []byte
	Row() (row.Row, uint64)
}

// cursor merges the scans of a table's layers. No key is alive in two layers, so it never has to drop a duplicate.
type cursor struct {
	reader  *reader
	spare   *cursor
	open    bool
	started bool
	sign    int         // -1 in reverse
	sources []layerScan // those with entries left, the one whose turn it is first
	lead    int         // how many more entries of the first source are known to come before those of the others
	sieve   *Sieve      // or nil

	// Rows are read in batches, so that guarding against a fault in a mapped file is paid for once for each batch.
	batch         [16]Stored
	given, filled int

	ties   ties
	bounds []byte
	lists  []memtable.Scan
	runs   []run.Scan
}

var cursors = sync.Pool{New: func() any { return new(cursor) }}

func (r *reader) Scan(x *row.Index, low, high []byte, reverse bool) Cursor {
	r.snapshot.checkRetained()
	c := r.spare
	if c != nil {
		r.spare = c.spare
	} else {
		c = cursors.Get().(*cursor)
	}
	c.reader, c.open, c.started, c.sign, c.sources = r, true, false, 1, c.sources[:0]
	c.lead, c.given, c.filled = 0, 0, 0
	if reverse {
		c.sign = -1
	}
	c.bounds = append(append(c.bounds[:0], low...), high...)
	c.ties = ties{index: x, low: c.bounds[:len(low)], high: c.bounds[len(low):]}
	low, high = x.EntryRange(c.ties.low, c.ties.high)
	c.start(x, low, high, reverse)
	return c
}

func (c *cursor) start(x *row.Index, low, high []byte, reverse bool) {
	defer run.Recover(debug.SetPanicOnFault(true), &c.reader.err)
	parts, tick := c.reader.snapshot.layout.tables[x.Table.ID].parts(x), c.reader.snapshot.tick
	if parts.lacking != nil {
		c.reader.snapshot.engine.unindexedScans.Add(1)
		if rows := scanUnindexed(c.reader.turn, parts.lacking, x, low, high, reverse, tick); rows.Next() {
			c.sources = append(c.sources, rows)
		}
	}
	hash := filter.OfRange(x, low, high)
	parts.prefetchFilters(hash)
	if reverse {
		parts.readLeaves(c.reader.turn, low, high, hash, high)
	} else {
		parts.readLeaves(c.reader.turn, low, high, hash, low)
	}
	if len(c.runs) < len(parts.runs) {
		c.runs = make([]run.Scan, 2*len(parts.runs))
	}
	if len(c.lists) < len(parts.lists) {
		c.lists = make([]memtable.Scan, 2*len(parts.lists))
	}
	for i, part := range parts.runs {
		if c.runs[i].Turn = c.reader.turn; c.runs[i].Start(part.entries, low, high, hash, reverse, tick) {
			c.sources = append(c.sources, withCast(&c.runs[i], part.cast))
		}
	}
	for i, part := range parts.lists {
		if c.lists[i].Start(part.rows, part.number, low, high, hash, reverse, tick) {
			c.sources = append(c.sources, withCast(&c.lists[i], part.cast))
		}
	}
	for i := len(c.sources) - 2; i >= 0; i-- {
		c.reorder(i)
	}
}

// reorder moves source i to its place among the sources after it, which must be in order.
func (c *cursor) reorder(i int) {
	for s := c.sources; i+1 < len(s) && bytes.Compare(s[i].Key(), s[i+1].Key()) == c.sign; i++ {
		s[i], s[i+1] = s[i+1], s[i]
	}
}

func (c *cursor) Next() (Stored, bool) {
	if c.given == c.filled {
		if len(c.sources)+len(c.ties.rows) == 0 || c.reader.err != nil {
			return Stored{}, false
		}
		if c.fill(); c.filled == 0 {
			return Stored{}, false
		}
	}
	c.given++
	return c.batch[c.given-1], true
}

// fill reads the next batch of rows. Many scans want only their first row or two, so batches start with one row and
// double in size.
func (c *cursor) fill() {
	defer run.Recover(debug.SetPanicOnFault(true), &c.reader.err)
	want := min(max(2*c.filled, 1), len(c.batch))
	for c.given, c.filled = 0, 0; c.filled < want; {
		switch {
		case len(c.ties.rows) > 0:
			n := copy(c.batch[c.filled:want], c.ties.rows)
			c.filled, c.ties.rows = c.filled+n, c.ties.rows[n:]
		case !c.step():
			return
		case c.ties.index.Number != 0 && c.ties.index.Cuts(c.sources[0].Key()):
			c.gatherTies()
		default:
			c.batch[c.filled] = c.reader.lend(c.sources[0].Row())
			c.filled++
		}
	}
}

// step goes to the next row that passes the sieve, and reports whether there is one.
func (c *cursor) step() bool { return len(c.sources) > 0 && c.advance() && c.sift() }

// advance puts the source that has the next row first, standing on that row. It reports whether there is one.
func (c *cursor) advance() bool {
	first := c.sources[0]
	switch {
	case !c.started:
		c.started = true
	case !first.Next():
		c.sources = slices.Delete(c.sources, 0, 1)
		return len(c.sources) > 0
	case c.lead > 0:
		c.lead--
	case len(c.sources) > 1:
		c.reorder(0)
		// Most rows come from the largest run, many in a row. One search of its leaf then spares comparing each.
		if scan, ok := first.(*run.Scan); ok && c.sources[0] == first {
			c.lead = scan.Before(c.sources[1].Key())
		}
	}
	return true
}

func (c *cursor) Close() {
	if c.open {
		c.open, c.sources, c.given, c.sieve = false, c.sources[:0], c.filled, nil
		if c.ties = (ties{}); cap(c.bounds) > 2*row.CutKeyLen {
			c.bounds = nil
		}
		c.spare, c.reader.spare = c.reader.spare, c
	}
}
