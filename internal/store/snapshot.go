package store

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// layer is a place where rows are kept: a memtable or a run. At any tick a key is alive in at most one layer.
type layer interface {
	FilterSpan(index int, hash filter.Hash) mapped.Span
	Find(key []byte, hash filter.Hash, tick uint64) (ref uint64, ok bool)
	Row(ref uint64) (row.Row, uint64)
}

// owners is a reference count on some mapped memory, which is freed when the count falls to zero.
type owners struct {
	count atomic.Int32
	free  func()
}

func (h *owners) retain() { h.count.Add(1) }

func (h *owners) release() {
	if h.count.Add(-1) == 0 {
		go h.free() // unmapping gigabytes takes too long for a tick
	}
}

// arena is the memory that the memtables of all tables share, from one flush to the next.
type arena struct {
	*memtable.Arena
	owners
}

// runFile is an open run, with its side files. Every layout that has the run retains it.
type runFile struct {
	*run.Run
	owners
	id    folder.RunID
	saved folder.Saved // belongs to the flush
	sides atomic.Pointer[[]*sideFile]
}

func newRunFile(id folder.RunID, r *run.Run) *runFile {
	file := &runFile{Run: r, id: id}
	file.free = func() {
		file.detachUnwanted(nil)
		r.Close()
	}
	return file
}

func bySize(a, b *runFile) int { return cmp.Compare(a.Seal.Size, b.Seal.Size) }

// layers is all the rows of one table.
type layers struct {
	active *memtable.Table
	frozen []*memtable.Table // they take no more rows, and are being written to runs or will be by the next flush
	runs   []*runFile        // smallest first
	locals []localIndex      // the active memtable keeps exactly these; the slice is never changed

	// The rest follows from the above, and is set by layout.complete.
	all     []layer      // the largest run first: it has most rows
	direct  *row.Table   // the table, if every layer has its cells and indexes; a reader of any other must cast
	sides   []*sideFile  // of all the runs
	indexes []indexParts // of the layout's own table by number, and then of its local indexes
	usable  []*row.Index // what Reader.Indexes returns for that table
}

// memtables returns those that have rows.
func (t *layers) memtables() []*memtable.Table {
	if t.active.Rows() == 0 {
		return t.frozen
	}
	return append(slices.Clip(t.frozen), t.active)
}

// localSpecs returns the local indexes as a memtable takes them.
func (t *layers) localSpecs() []run.Local {
	specs := make([]run.Local, len(t.locals))
	for i, local := range t.locals {
		specs[i] = local.Local
	}
	return specs
}

// filterSpans adds to dst the memory in which each layer's filter knows of a primary key's hash.
func (t *layers) filterSpans(dst []mapped.Span, hash filter.Hash) []mapped.Span {
	for _, l := range t.all {
		dst = append(dst, l.FilterSpan(0, hash))
	}
	return dst
}

// layout is the layers of every table. It never changes once a snapshot has it: a flush, a merge, a migration or a new
// index publishes a changed clone. Ticks in between share one layout.
type layout struct {
	schema    *row.Schema
	tables    []layers
	active    *arena
	frozen    []*arena // of the frozen memtables; like their lists, the slice is never changed
	snapshots atomic.Int32
}

func (l *layout) clone() *layout {
	c := &layout{schema: l.schema, tables: slices.Clone(l.tables), active: l.active, frozen: l.frozen}
	for i := range c.tables {
		c.tables[i].runs = slices.Clone(c.tables[i].runs)
	}
	return c
}

// memtableBytes returns what the memtables take, frozen or not.
func (l *layout) memtableBytes() int {
	size := l.active.Used()
	for _, a := range l.frozen {
		size += a.Used()
	}
	return size
}

// complete readies a layout for its first snapshot.
func (l *layout) complete() {
	for id, table := range l.schema.Tables {
		l.tables[id].complete(table)
	}
	l.each((*owners).retain)
}

// complete sets the fields that follow from a table's layers. It runs while ticks wait, and a new layout mostly differs
// from the last in one table, so it keeps what the table has from the last layout if that is still right.
func (t *layers) complete(table *row.Table) {
	slices.SortFunc(t.runs, bySize)
	all, sides := make([]layer, 0, manyRuns), make([]*sideFile, 0, manyRuns)
	for _, r := range slices.Backward(t.runs) {
		r.detachUnwanted(t.locals)
		all, sides = append(all, r.Run), append(sides, r.sideFiles()...)
	}
	all = append(all, t.active)
	for _, rows := range t.frozen {
		all = append(all, rows)
	}
	// The local indexes need no comparing, since the active memtable is replaced whenever they are.
	if slices.Equal(all, t.all) && slices.Equal(sides, t.sides) && t.indexes[0].index == table.Indexes[0] {
		return
	}
	t.all, t.sides = slices.Clone(all), slices.Clone(sides)
	if t.direct = table; slices.ContainsFunc(t.all, outdated(table)) {
		t.direct = nil
	}
	t.indexes = make([]indexParts, 0, len(table.Indexes)+len(t.locals))
	for _, x := range table.Indexes {
		t.indexes = append(t.indexes, t.ownParts(x))
	}
	for _, local := range t.locals {
		t.indexes = append(t.indexes, t.localParts(local.Index, local.ID))
	}
	t.usable = t.scannable(table)
}

// each visits the reference count of everything that the layout reads.
func (l *layout) each(f func(*owners)) {
	f(&l.active.owners)
	for _, a := range l.frozen {
		f(&a.owners)
	}
	for _, t := range l.tables {
		for _, r := range t.runs {
			f(&r.owners)
		}
		for _, side := range t.sides {
			f(&side.owners)
		}
	}
}

// snapshot is a layout and a tick's number. Ticks are counted from the opening of the store.
type snapshot struct {
	engine *engine
	layout *layout
	tick   uint64
	owners atomic.Int32
}

// another returns a snapshot of the same state, which is not among the engine's readers of the arena. It keeps the
// layout's memory for as long as it is retained, but delays no tidying.
func (s *snapshot) another() *snapshot {
	other := &snapshot{engine: s.engine, layout: s.layout, tick: s.tick}
	s.layout.snapshots.Add(1)
	other.Retain()
	return other
}

func (s *snapshot) Reader() Reader {
	r := readers.Get().(*reader)
	r.snapshot, r.turn = s, s.engine.pager.Turn()
	return r
}

func (s *snapshot) Retain() { s.owners.Add(1) }

func (s *snapshot) isReleased() bool { return s.owners.Load() == 0 }

func (s *snapshot) Release() {
	switch left := s.owners.Add(-1); {
	case left < 0:
		panic("store: a snapshot was released too often")
	case left == 0 && s.layout.snapshots.Add(-1) == 0:
		s.layout.each((*owners).release)
	}
}

// withFiles calls use with the runs and side files, smallest first. They stay mapped meanwhile.
func (e *engine) withFiles(use func([]*run.Mapping)) {
	now := e.snapshot()
	kept := now.another()
	now.Release()
	defer kept.Release()
	var files []*run.Mapping
	for _, t := range kept.layout.tables {
		for _, r := range t.runs {
			files = append(files, &r.Mapping)
		}
		for _, side := range t.sides {
			files = append(files, &side.Mapping)
		}
	}
	slices.SortFunc(files, func(a, b *run.Mapping) int { return cmp.Compare(a.Size(), b.Size()) })
	use(files)
}
