// Package load makes a first copy in an empty folder, of rows that come in any order.
//
// It promises that the folder stays empty, also after a crash, until Commit, and that a load which is interrupted can go on.
// A Loader belongs to one goroutine, and so does each of its sinks.
package load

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
	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Target is where a load goes, and how.
type Target struct {
	Dir        folder.Dir
	SpillBytes int // how much is sorted in memory before it spills to the disk
	LargestRun int64
	RunLimit   func(copyBytes int64) int64                // the most bytes in one run of a copy of some size
	Adopt      func(folder.Origin, folder.Manifest) error // makes a copy of the runs
}

// Loader is one load.
//
// Sinks sort the rows into a file for each table. Commit cuts each table into ranges of its key, and builds a run of each.
// Every step is noted in a worklog, so that a load which is interrupted can go on.
type Loader struct {
	target     Target
	spillBytes int // each goroutine's share
	origin     folder.Origin
	tables     []*loadedTable // nil once the load has ended
	log        *worklog
	tasks      []*buildTask // nil until all rows are in
	failed     atomic.Bool  // the disk has refused something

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
	ID   folder.RunID
	Seal run.Seal
}

func (target Target) newLoader(origin folder.Origin) *Loader {
	const sharers = 4
	l := &Loader{target: target, origin: origin}
	l.spillBytes = target.SpillBytes * sharers / min(max(cores.Most(), sharers), sharers*sharers)
	if memory := mapped.Memory(); memory > 0 { // a share takes about four times its size, and a container may see many cores
		l.spillBytes = min(l.spillBytes, max(int(memory/10)/cores.Most(), 256<<10))
	}
	for _, t := range origin.Epoch.Schema.Tables {
		text, _ := json.Marshal(t) // cannot fail
		name := fmt.Sprintf("%d-%x", t.ID, sha256.Sum224(text))
		l.tables = append(l.tables, &loadedTable{Sorter: extsort.Lasting(l.path(name)), name: name, pieces: map[string]bool{}})
	}
	return l
}

func (l *Loader) path(name string) string { return filepath.Join(l.target.Dir.Path, loadFolder, name) }

// Has reports whether an earlier load has finished a piece; see Sink.Done. Any goroutine may call it.
func (l *Loader) Has(t *row.Table, piece string) bool { return l.tables[t.ID].pieces[piece] }

// MarkDraft sets folder.Origin.Draft. Of several rows with one key, any one is then kept.
func (l *Loader) MarkDraft() { l.origin.Draft = true }

// Sink takes rows from one goroutine.
type Sink struct {
	loader   *Loader
	batches  map[uint32]*sinkBatch
	latest   *sinkBatch
	buffered int
	key      []byte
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
	if n, ok := r.Count(); !ok || n != len(t.Columns) {
		return fmt.Errorf("a row does not fit the columns of %s", t.Name)
	}
	k.key = t.Indexes[0].AppendSortKey(k.key[:0], r)
	if k.buffered += k.batch(t).Add(k.key, r); k.buffered < k.loader.spillBytes {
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
			return fmt.Errorf("sort the first copy in %s: %w", l.target.Dir.Path, err)
		}
		if b.pieces = nil; b != k.latest { // whose memory serves again
			delete(k.batches, id)
		}
	}
	k.buffered = 0
	return nil
}

// Close hands over the rows that the sink still has.
func (k *Sink) Close() error {
	defer func() { k.latest = nil; clear(k.batches) }()
	return k.spill()
}

// Abort drops what was loaded. After a Commit it does nothing.
func (l *Loader) Abort() {
	l.failed.Store(true)
	l.Suspend()
}

// Suspend leaves what was loaded to Target.Continue, unless the disk has failed. After a Commit it does nothing.
func (l *Loader) Suspend() {
	if l.tables == nil {
		return
	}
	for _, t := range l.tables {
		t.Close()
	}
	l.log.close()
	if l.tables = nil; l.failed.Load() {
		_ = l.target.Dir.Wipe() // the next Load tries again, and reports
	}
}

// Built returns the share of its work that Commit has done. Any goroutine may call it.
func (l *Loader) Built() float64 {
	return min(float64(l.builtRows.Load())/float64(max(l.totalRows.Load(), 1)), 1)
}

// Commit builds every index, and adopts the copy; if it fails, the folder is empty. If the context ends, it is suspended.
func (l *Loader) Commit(ctx context.Context) (err error) {
	defer l.Suspend()
	if l.tasks == nil {
		err = l.plan()
	}
	var runs []*run.Run
	if err == nil {
		runs, err = l.buildAll(ctx)
	}
	if err == nil {
		m := folder.Manifest{Version: l.origin.Loaded, Schema: l.origin.Epoch.Schema}
		for i, r := range runs {
			if r != nil {
				m.Name(l.tasks[i].built.ID, r, folder.Saved{}, 0)
			}
		}
		closeRuns(runs)
		if err = os.RemoveAll(l.path("")); err == nil {
			err = l.target.Adopt(l.origin, m)
		}
	}
	if err != nil {
		l.failed.Store(ctx.Err() == nil)
		return fmt.Errorf("build the copy in %s: %w", l.target.Dir.Path, err)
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
	share, fullRun := max(total/cores.Most(), l.target.SpillBytes), int(l.target.RunLimit(int64(total)))
	l.tasks = []*buildTask{}
	for id, size := range sizes {
		if size == 0 {
			continue
		}
		ranges := 1 + size/fullRun
		if size >= int(l.target.LargestRun) {
			ranges = max(ranges, min((size+share/2)/share, mostForCores))
		}
		for _, r := range l.tables[id].Ranges(ranges) {
			l.tasks = append(l.tasks, &buildTask{Table: uint32(id), Range: r, Whole: size < fullRun})
		}
	}
	slices.SortStableFunc(l.tasks, func(a, b *buildTask) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return l.log.add(step{Origin: l.origin.Encode(), Tasks: l.tasks})
}

// buildAll returns each task's run, or nil.
func (l *Loader) buildAll(ctx context.Context) ([]*run.Run, error) {
	for _, task := range l.tasks {
		l.tables[task.Table].unbuilt.Add(1)
		if l.totalRows.Add(int64(task.Pairs)); task.built != nil {
			l.builtRows.Add(int64(task.Pairs))
		}
	}
	runs := make([]*run.Run, len(l.tasks))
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
	return runs, nil
}

func closeRuns(runs []*run.Run) {
	for _, r := range runs {
		if r != nil {
			r.Close()
		}
	}
}

// runOf does a task, unless an earlier load has. It returns nil if the range has no rows.
func (l *Loader) runOf(ctx context.Context, number int) (*run.Run, error) {
	task := l.tasks[number]
	t := l.origin.Epoch.Schema.Tables[task.Table]
	if built := task.built; built != nil && built.Seal.Size == 0 {
		return nil, nil
	} else if built != nil {
		return run.Open(built.ID.Path(l.target.Dir.Path), t, built.Seal, l.target.Dir.Pager)
	}
	spec, id := l.target.Dir.NewRun(t, ctx.Err)
	spec.Floor, spec.Rows, spec.Largest = l.origin.Loaded, task.Pairs, task.Whole
	r, err := run.Build(spec, l.spillBytes, func(add run.AddRow) error {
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
	if err != nil {
		return nil, err
	}
	if task.built = (&builtRun{Task: number, ID: id}); r != nil {
		task.built.Seal = r.Seal
	}
	return r, l.log.add(step{Built: task.built})
}
