package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/extsort"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/cores"
)

// Loader fills an empty store with rows in any order. The folder stays Empty, also after a crash, until Commit.
//
// Sinks sort the rows into a file for each table. Commit cuts each table into ranges of its key, and builds a run of each.
// Every step is noted in a worklog, so that a load which is interrupted can go on.
type Loader struct {
	tuning // the store's, with each goroutine's share of the memory
	store  *Store
	origin Origin
	tables []*loadedTable // nil once the load has ended
	log    *worklog
	tasks  []*buildTask // nil until all rows are in
	failed atomic.Bool  // the disk has refused something

	builtRows, totalRows atomic.Int64 // roughly
}

// loadedTable is the rows so far of one revision of a table.
type loadedTable struct {
	*extsort.Sorter
	name    string          // of that revision, and of the sorter's file
	pieces  map[string]bool // that earlier loads have finished
	unbuilt atomic.Int32    // how many of its tasks are left
}

// buildTask is to make one run.
type buildTask struct {
	Table uint32
	extsort.Range
	Whole bool // it is all of its table

	built *builtRun
}

// builtRun is what a task has made. Its seal is zero if the range had no rows.
type builtRun struct {
	Task int
	ID   runID
	Seal run.Seal
}

// Load wipes the store and starts a copy whose rows are all of one version.
func (s *Store) Load(origin Origin, version uint64) (*Loader, error) {
	if err := s.prepare(); err != nil {
		return nil, err
	}
	return s.Resume(origin, version)
}

func (s *Store) newLoader(origin Origin) *Loader {
	const sharers = 4
	l := &Loader{tuning: s.tuning, store: s, origin: origin}
	l.spillBytes = l.spillBytes * sharers / min(max(cores.Most(), sharers), sharers*sharers)
	for _, t := range origin.Epoch.Schema.Tables {
		text, _ := json.Marshal(t) // cannot fail
		name := fmt.Sprintf("%d-%x", t.ID, sha256.Sum224(text))
		l.tables = append(l.tables, &loadedTable{Sorter: extsort.Lasting(l.path(name)), name: name, pieces: map[string]bool{}})
	}
	return l
}

func (l *Loader) path(name string) string { return filepath.Join(l.store.dir, loadFolder, name) }

// Has reports whether an earlier load has finished a piece; see Sink.Done. Any goroutine may call it.
func (l *Loader) Has(t *row.Table, piece string) bool { return l.tables[t.ID].pieces[piece] }

// MarkDraft sets Origin.Draft. Of several rows with one key, any one is then kept.
func (l *Loader) MarkDraft() { l.origin.Draft = true }

// Sink takes rows from one goroutine.
type Sink struct {
	loader  *Loader
	batches map[uint32]*sinkBatch
	latest  *sinkBatch
	held    int
	key     []byte
}

type sinkBatch struct {
	extsort.Batch
	table  uint32
	pieces []string // that it has the last rows of
}

// Sink returns a new sink, to be closed before Commit. Any goroutine may call it.
func (l *Loader) Sink() *Sink { return &Sink{loader: l, batches: map[uint32]*sinkBatch{}} }

func (k *Sink) batch(t *row.Table) *sinkBatch {
	if k.latest == nil || k.latest.table != t.ID {
		if k.batches[t.ID] == nil {
			k.batches[t.ID] = &sinkBatch{table: t.ID}
		}
		k.latest = k.batches[t.ID]
	}
	return k.latest
}

// Add takes a copy of a row.
func (k *Sink) Add(t *row.Table, r row.Row) error {
	if !hasCells(r, len(t.Columns)) {
		return fmt.Errorf("a row does not fit the columns of %s", t.Name)
	}
	k.key = t.Indexes[0].AppendSortKey(k.key[:0], r)
	if k.held += k.batch(t).Add(k.key, r); k.held < k.loader.spillBytes {
		return nil
	}
	return k.spill()
}

// Done says that the sink has had all rows of some piece of a table, whose name is the caller's choice.
func (k *Sink) Done(t *row.Table, piece string) {
	b := k.batch(t)
	b.pieces = append(b.pieces, piece)
}

func (k *Sink) spill() error {
	l := k.loader
	for id, b := range k.batches {
		spill, err := l.tables[id].Keep(&b.Batch)
		if err == nil {
			err = l.log.add(step{Table: l.tables[id].name, Spill: &spill, Pieces: b.pieces})
		}
		if err != nil {
			l.failed.Store(true)
			return fmt.Errorf("sort the first copy in %s: %w", l.store.dir, err)
		}
		if b.pieces = nil; b != k.latest { // whose memory serves again
			delete(k.batches, id)
		}
	}
	k.held = 0
	return nil
}

// Close hands over the rows that the sink still holds.
func (k *Sink) Close() error {
	defer func() { k.latest = nil; clear(k.batches) }()
	return k.spill()
}

// Abort drops what was loaded. After a Commit it does nothing.
func (l *Loader) Abort() {
	l.failed.Store(true)
	l.Suspend()
}

// Suspend leaves what was loaded to Store.Resume, unless the disk has failed. After a Commit it does nothing.
func (l *Loader) Suspend() {
	if l.tables == nil {
		return
	}
	for _, t := range l.tables {
		t.Close()
	}
	l.log.close()
	if l.tables = nil; l.failed.Load() {
		_ = l.store.Wipe() // the next Load tries again, and reports
	}
}

// Built returns the share of its work that Commit has done. Any goroutine may call it.
func (l *Loader) Built() float64 {
	return min(float64(l.builtRows.Load())/float64(max(l.totalRows.Load(), 1)), 1)
}

// Commit builds every index, and leaves the store Whole; or, if it fails, Empty. If the context ends, it is suspended.
func (l *Loader) Commit(ctx context.Context) (err error) {
	defer l.Suspend()
	if l.tasks == nil {
		err = l.plan()
	}
	var runs []*runFile
	if err == nil {
		runs, err = l.buildAll(ctx)
	}
	if err == nil {
		manifest := appendManifest(nil, manifest{version: l.origin.Loaded, schema: l.origin.Epoch.Schema}, runs, 0)
		closeRuns(runs)
		if err = os.RemoveAll(l.path("")); err == nil {
			err = l.store.adopt(l.origin, manifest)
		}
	}
	if err != nil {
		l.failed.Store(ctx.Err() == nil)
		return fmt.Errorf("build the copy in %s: %w", l.store.dir, err)
	}
	return nil
}

// plan cuts the tables into tasks, the largest first. Each run costs every scan a seek, so it cuts only a table that is too
// large for one, and that only as far as its size calls for, or to keep all cores busy to the end.
func (l *Loader) plan() error {
	const entryBytes, mostForCores = 24, 8
	sizes, total := make([]int, len(l.tables)), 0
	for id, t := range l.origin.Epoch.Schema.Tables {
		all := l.tables[id].Ranges(1)[0]
		sizes[id] = all.Bytes + all.Pairs*entryBytes*(len(t.Indexes)-1)
		total += sizes[id]
	}
	share, fullRun := max(total/cores.Most(), l.store.spillBytes), int(l.runLimit(int64(total)))
	l.tasks = []*buildTask{}
	for id, size := range sizes {
		if size == 0 {
			continue
		}
		ranges := 1 + size/fullRun
		if size >= int(l.largestRun) {
			ranges = max(ranges, min((size+share/2)/share, mostForCores))
		}
		for _, r := range l.tables[id].Ranges(ranges) {
			l.tasks = append(l.tasks, &buildTask{Table: uint32(id), Range: r, Whole: size < fullRun})
		}
	}
	slices.SortStableFunc(l.tasks, func(a, b *buildTask) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return l.log.add(step{Origin: l.origin.encode(), Tasks: l.tasks})
}

func (l *Loader) buildAll(ctx context.Context) ([]*runFile, error) {
	for _, task := range l.tasks {
		l.tables[task.Table].unbuilt.Add(1)
		if l.totalRows.Add(int64(task.Pairs)); task.built != nil {
			l.builtRows.Add(int64(task.Pairs))
		}
	}
	runs := make([]*runFile, len(l.tasks))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cores.Most())
	for i, task := range l.tasks {
		group.Go(func() (err error) {
			runs[i], err = l.runOf(ctx, i)
			if rows := l.tables[task.Table]; err == nil && rows.unbuilt.Add(-1) == 0 {
				rows.Close()
				_ = os.Remove(l.path(rows.name)) // or else it goes with its folder
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		closeRuns(runs)
		return nil, err
	}
	return slices.DeleteFunc(runs, func(r *runFile) bool { return r == nil }), nil
}

// runOf does a task, unless an earlier load has. It returns nil if the range has no rows.
func (l *Loader) runOf(ctx context.Context, number int) (*runFile, error) {
	task := l.tasks[number]
	t := l.origin.Epoch.Schema.Tables[task.Table]
	if built := task.built; built != nil && built.Seal.Size == 0 {
		return nil, nil
	} else if built != nil {
		r, err := run.Open(built.ID.path(l.store.dir), t, built.Seal, l.pager)
		if err != nil {
			return nil, err
		}
		return newRunFile(built.ID, r), nil
	}
	built := &builtRun{Task: number, ID: newRunID()}
	spec := run.Spec{
		Path: built.ID.path(l.store.dir), Table: t, Durable: l.durable, Floor: l.origin.Loaded, Pace: ctx.Err,
		Rows: task.Pairs, Largest: task.Whole, Pager: l.pager,
	}
	r, err := l.build(l.store.dir, spec, func(add addRow) error {
		const countEvery = 1 << 10
		var previous []byte
		rows := 0
		return l.tables[task.Table].MergeRange(task.Range, func(primary, cells []byte) error {
			if rows++; rows%countEvery == 0 {
				l.builtRows.Add(countEvery)
			}
			if l.origin.Draft {
				if bytes.Equal(primary, previous) {
					return nil
				}
				previous = append(previous[:0], primary...)
			}
			return add(primary, cells, l.origin.Loaded)
		})
	})
	if r == nil {
		if err == nil {
			err = l.log.add(step{Built: built})
		}
		return nil, err
	}
	built.Seal = r.Seal
	return newRunFile(built.ID, r), l.log.add(step{Built: built})
}
