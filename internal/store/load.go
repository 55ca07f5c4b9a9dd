package store

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/extsort"
)

const (
	spillBytes     = 48 << 20 // what one sink, or one table's indexes, may hold unsorted
	parallelTables = 4
)

// Loader fills an empty store with rows in any order. The folder stays Empty, also after a crash, until Commit.
type Loader struct {
	store   *Store
	origin  Origin
	version uint64
	tables  []*extsort.Sorter
}

// Load wipes the store and starts a copy whose rows are all of one version.
func (s *Store) Load(origin Origin, version uint64) (*Loader, error) {
	if err := s.Wipe(); err != nil {
		return nil, err
	}
	if err := os.Mkdir(s.dir, 0o700); err != nil {
		return nil, fmt.Errorf("start a copy: %w", err)
	}
	l := &Loader{store: s, origin: origin, version: version}
	for range origin.Epoch.Schema.Tables {
		l.tables = append(l.tables, extsort.New(s.dir))
	}
	return l, nil
}

// Sink takes rows from one goroutine.
type Sink struct {
	loader  *Loader
	batches map[uint32]*extsort.Batch
	held    int
	key     []byte
}

// Sink returns a new sink, to be closed before Commit. Any goroutine may call it.
func (l *Loader) Sink() *Sink { return &Sink{loader: l, batches: map[uint32]*extsort.Batch{}} }

// Add takes a copy of a row.
func (k *Sink) Add(t *row.Table, r row.Row) error {
	if !hasCells(r, len(t.Columns)) {
		return fmt.Errorf("a row does not fit the columns of %s", t.Name)
	}
	batch := k.batches[t.ID]
	if batch == nil {
		batch = new(extsort.Batch)
		k.batches[t.ID] = batch
	}
	k.key = t.Indexes[0].AppendSortKey(k.key[:0], r)
	if k.held += batch.Add(k.key, r); k.held < spillBytes {
		return nil
	}
	err := k.Close()
	k.batches[t.ID] = batch // its memory serves again
	return err
}

// Close hands over the rows that the sink still holds.
func (k *Sink) Close() error {
	for id, batch := range k.batches {
		if err := k.loader.tables[id].Spill(batch); err != nil {
			return fmt.Errorf("sort the first copy in %s: %w", k.loader.store.dir, err)
		}
	}
	clear(k.batches)
	k.held = 0
	return nil
}

// Abort drops what was loaded. After a Commit it does nothing.
func (l *Loader) Abort() {
	if l.tables == nil {
		return
	}
	for _, sorter := range l.tables {
		sorter.Close()
	}
	l.tables = nil
	_ = l.store.Wipe() // the next Load tries again, and reports
}

// Commit builds every index, and leaves the store Whole; or, if it fails, Empty.
func (l *Loader) Commit(ctx context.Context) error {
	defer l.Abort()
	if err := l.build(ctx); err != nil {
		return fmt.Errorf("build the copy in %s: %w", l.store.dir, err)
	}
	if err := l.store.adopt(l.origin); err != nil {
		return err
	}
	l.tables = nil
	return nil
}

// adopt makes the files in the folder a copy.
func (s *Store) adopt(origin Origin) error {
	if err := writeSealed(filepath.Join(s.dir, originFile), origin.encode(), s.durable); err != nil {
		return fmt.Errorf("finish the copy: %w", err)
	}
	if err := s.mount(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.origin = origin; s.engine != nil {
		s.engine.netter.schema = origin.Epoch.Schema // ticks name the caller's own tables
	}
	return s.err
}

// eachTable runs build on the tables that have rows, a few at a time and the largest first.
func (l *Loader) eachTable(ctx context.Context, build func(context.Context, *row.Table) error) error {
	tables := slices.DeleteFunc(slices.Clone(l.origin.Epoch.Schema.Tables), func(t *row.Table) bool {
		return l.tables[t.ID].Size() == 0
	})
	slices.SortFunc(tables, func(a, b *row.Table) int { return cmp.Compare(l.tables[b.ID].Size(), l.tables[a.ID].Size()) })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(parallelTables, runtime.GOMAXPROCS(0)))
	for _, t := range tables {
		group.Go(func() error { return build(ctx, t) })
	}
	return group.Wait()
}
