package store

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// lookup is the search for the row that a key had before a tick.
type lookup struct {
	key  []byte // in the primary index; nil for an op that names no row, or is malformed
	hash filter.Hash
	done bool
	old  Stored
	home home
}

// home is where a live row lies. It is zero for no row.
type home struct {
	layer    layer
	ref      uint64
	position int // in a run's primary index
}

// locate tries the smallest layers first, since a row that changes has often changed lately.
func (t *layers) locate(turn *pager.Turn, key []byte, hash filter.Hash, tick uint64) home {
	for _, l := range slices.Backward(t.all) {
		if r, isRun := l.(*run.Run); isRun {
			if position, ref, ok := r.Locate(turn, key, hash, tick); ok {
				return home{l, ref, position}
			}
		} else if ref, ok := l.(*memtable.Table).Find(key, hash, tick); ok {
			return home{l, ref, 0}
		}
	}
	return home{}
}

// search leaves the old row where it lies.
func (l *lookup) search(turn *pager.Turn, s *snapshot, t *row.Table) {
	layers := &s.layout.tables[t.ID]
	l.home = layers.locate(turn, l.key, l.hash, s.tick)
	switch in := l.home.layer.(type) {
	case nil:
		return
	case *run.Run:
		l.old.Row, l.old.Version = in.RowIn(turn, l.home.ref)
	default:
		l.old.Row, l.old.Version = in.Row(l.home.ref)
	}
	if layers.direct != t {
		l.old.Row = t.From(tableOf(l.home.layer)).Row(l.old.Row)
	}
}

// finder does the lookups of one goroutine. Looking up a row is a chain of misses, in the processor's cache or on the disk, each
// of which waits for the last. So it takes a batch of lookups through each step together.
type finder struct {
	turn   *pager.Turn
	runs   run.Prefetcher
	keys   []byte // of all its lookups in a tick
	wanted []wantedKey
	spans  []mapped.Span
}

type wantedKey struct {
	runs []*runFile // that are yet to be asked
	key  []byte
	hash filter.Hash
}

// longRow is the length above which a finder copies no row. Each core might otherwise copy a gigabyte that the tick has no room for.
const longRow = 64 << 10

// findAll gives each op its key. It also does the lookups, until all finders together have read as many bytes as a tick may.
func (f *finder) findAll(s *snapshot, ops []*row.Op, lookups []lookup, read *atomic.Int64) {
	tables := s.layout.schema.Tables
	for len(ops) > 0 {
		n := min(len(ops), run.BatchSize(f.turn))
		for i, op := range ops[:n] {
			if int(op.Table) < len(tables) && op.Kind != row.Truncate && wellFormed(tables[op.Table], op) {
				f.setKey(&lookups[i], tables[op.Table], op)
			}
		}
		if left := maxTickBytes.Value() - int(read.Load()); left >= 0 {
			read.Add(int64(f.find(s, ops[:n], lookups[:n], left)))
		}
		ops, lookups = ops[n:], lookups[n:]
	}
}

func (f *finder) setKey(l *lookup, t *row.Table, op *row.Op) {
	start := len(f.keys)
	if op.Key != nil && (op.Kind == row.Update || op.Kind == row.Delete) {
		f.keys = t.AppendKeySortKey(f.keys, op.Key)
	} else {
		f.keys = t.Indexes[0].AppendSortKey(f.keys, op.Row)
	}
	l.key = f.keys[start:]
	l.hash = filter.Of(l.key)
}

// find does one batch, as far as some bytes of old rows, and returns how many it has read.
func (f *finder) find(s *snapshot, ops []*row.Op, lookups []lookup, most int) (read int) {
	f.wanted, f.spans = f.wanted[:0], f.spans[:0]
	for i, op := range ops {
		if l := &lookups[i]; l.key != nil {
			f.want(s, &s.layout.tables[op.Table], l)
		}
	}
	mapped.Fetch(f.spans...)
	f.prefetch(f.wanted)
	clear(f.wanted)
	for i := 0; i < len(ops) && read <= most; i++ {
		if l := &lookups[i]; l.key != nil {
			l.search(f.turn, s, s.layout.schema.Tables[ops[i].Table])
			if read += len(l.old.Row); len(l.old.Row) <= longRow {
				l.old.Row, l.done = bytes.Clone(l.old.Row), true
			}
		}
	}
	return read
}

func (f *finder) want(s *snapshot, t *layers, l *lookup) {
	if f.turn != nil {
		for _, memtable := range t.all[len(t.runs):] {
			if _, ok := memtable.Find(l.key, l.hash, s.tick); ok {
				return
			}
		}
	}
	f.spans, f.wanted = t.filterSpans(f.spans, l.hash), append(f.wanted, wantedKey{t.runs, l.key, l.hash})
}

// prefetch looks for each key in the first of its runs that may have it. With a turn it goes on to the next where that one did
// not, since a miss is then too dear to be left to the lookup. It overwrites the list.
func (f *finder) prefetch(wanted []wantedKey) {
	if f.runs.Turn = f.turn; f.turn != nil {
		for _, one := range wanted {
			for _, r := range one.runs {
				f.runs.WantFilter(r.Run, one.key, one.hash)
			}
		}
		f.turn.Read()
	}
	for len(wanted) > 0 {
		sought := wanted[:0]
		for _, one := range wanted {
			for i, r := range one.runs {
				if f.runs.Add(r.Run, one.key, one.hash) {
					sought = append(sought, wantedKey{one.runs[i+1:], one.key, one.hash})
					break
				}
			}
		}
		wanted = sought[:0]
		f.runs.Fetch(func(number int) { wanted = append(wanted, sought[number]) })
	}
}
