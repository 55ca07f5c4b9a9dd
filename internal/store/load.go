package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/extsort"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/cores"
)

const parallelTables = 4

// Loader fills an empty store with rows in any order. The folder stays Empty, also after a crash, until Commit.
type Loader struct {
	store   *Store
	origin  Origin
	version uint64
	tables  []*extsort.Sorter
}

// Load wipes the store and starts a copy whose rows are all of one version.
func (s *Store) Load(origin Origin, version uint64) (*Loader, error) {
	if err := s.prepare(); err != nil {
		return nil, err
	}
	origin.Loaded = version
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
	if k.held += batch.Add(k.key, r); k.held < k.loader.store.spillBytes {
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
	runs, err := l.buildAll(ctx)
	if err == nil {
		manifest := appendManifest(nil, l.version, 0, l.origin.Epoch.Schema, runs, 0)
		closeRuns(runs)
		err = l.store.adopt(l.origin, manifest)
	}
	if err != nil {
		return fmt.Errorf("build the copy in %s: %w", l.store.dir, err)
	}
	l.tables = nil
	return nil
}

// buildAll makes a run of each table that has rows, a few at a time and the largest first.
func (l *Loader) buildAll(ctx context.Context) ([]*runFile, error) {
	size := func(t *row.Table) int64 { return l.tables[t.ID].Size() }
	tables := slices.Clone(l.origin.Epoch.Schema.Tables)
	tables = slices.DeleteFunc(tables, func(t *row.Table) bool { return size(t) == 0 })
	slices.SortFunc(tables, func(a, b *row.Table) int { return cmp.Compare(size(b), size(a)) })
	runs := make([]*runFile, len(tables))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(parallelTables, cores.Most()))
	for i, t := range tables {
		group.Go(func() error {
			id := newRunID()
			spec := run.Spec{
				Path: id.path(l.store.dir), Table: t, Durable: l.store.durable, Floor: l.version, Pace: ctx.Err,
				Rows: l.tables[t.ID].Pairs(), Largest: true,
			}
			r, err := l.store.build(l.store.dir, spec, func(add addRow) error {
				return l.tables[t.ID].Merge(func(primary, cells []byte) error { return add(primary, cells, l.version) })
			})
			if err == nil {
				runs[i] = newRunFile(id, r)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		closeRuns(runs)
		return nil, err
	}
	return runs, nil
}

type addRow func(primary []byte, cells row.Row, version uint64) error

// build makes a run of rows that come in the order of the primary index.
func (tune *tuning) build(dir string, spec run.Spec, rows func(addRow) error) (*run.Run, error) {
	return run.Write(spec, func(w *run.Writer) error { return tune.fill(w, dir, spec.Table, rows) })
}

// fill writes the rows, and sorts the entries of the other indexes, each led by the index's number.
func (tune *tuning) fill(w *run.Writer, dir string, t *row.Table, rows func(addRow) error) error {
	entries := extsort.New(dir)
	defer entries.Close()
	var batch extsort.Batch
	var previous, key, ref []byte
	held := 0
	err := rows(func(primary []byte, cells row.Row, version uint64) error {
		if bytes.Equal(primary, previous) {
			return fmt.Errorf("two rows of %s have the same key", t.Name)
		}
		at, err := w.AddRow(primary, cells, version)
		previous, ref = append(previous[:0], primary...), binary.AppendUvarint(ref[:0], at)
		for _, x := range t.Indexes[1:] {
			if x.Has(cells) {
				key = x.AppendSortKey(binary.BigEndian.AppendUint16(key[:0], uint16(x.Number)), cells)
				held += batch.Add(key, ref)
			}
		}
		if held >= tune.spillBytes && err == nil {
			held, err = 0, entries.Spill(&batch)
		}
		return err
	})
	if err = cmp.Or(err, entries.Spill(&batch)); err != nil {
		return err
	}
	return entries.Merge(func(key, ref []byte) error {
		if err := w.StartIndex(int(binary.BigEndian.Uint16(key))); err != nil {
			return err
		}
		at, _ := binary.Uvarint(ref)
		return w.AddEntry(key[2:], at)
	})
}
