package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/store/run"
)

const (
	mergeRetry = time.Minute
	manyRuns   = 8 // runs in one table, at which merging stops sparing the processor
)

// mergeLoop does either the small merges or the large ones. There is one large merge at a time, of one table, so the
// disk needs room for a second copy of the largest table at most.
func (e *engine) mergeLoop(ctx context.Context, large bool) {
	for {
		inputs, tick := e.awaitMerge(ctx, large)
		if inputs == nil {
			return
		}
		err := e.merge(ctx, inputs, tick)
		e.mu.Lock()
		for _, r := range inputs {
			delete(e.beingCopied, r.Run)
			r.release()
		}
		e.changed.Broadcast()
		e.mu.Unlock()
		switch {
		case err == nil && large:
			_ = e.sync() // frees the inputs' disk space before the next; a failure comes out in the next tick
		case errors.Is(err, ErrDamaged):
			e.fail(err)
		case err != nil && ctx.Err() == nil:
			slog.Warn("the copy cannot be merged, so reads will slow down; make room on its disk",
				"dir", e.dir, "err", err)
			select {
			case <-ctx.Done():
			case <-time.After(mergeRetry):
			}
		}
	}
}

// awaitMerge claims runs that are worth merging, or returns nil when the engine stops.
func (e *engine) awaitMerge(ctx context.Context, large bool) (inputs []*runFile, tick uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for ; ctx.Err() == nil && e.failed() == nil; e.changed.Wait() {
		for _, t := range e.current.layout.tables {
			if t.direct == nil { // runs of different layouts cannot be merged
				t.runs = e.current.layout.upToDate(t.runs)
			}
			if picked := e.pick(t.runs, large); picked != nil && (inputs == nil || len(picked) > len(inputs)) {
				inputs = picked
			}
		}
		for _, r := range inputs {
			r.retain()
			e.beingCopied[r.Run] = new([]uint64)
		}
		if inputs != nil {
			return inputs, e.current.tick
		}
	}
	return nil, 0
}

// pick returns the runs of a table that are worth merging now, or nil. They are its smallest runs, up to the last one
// that is either a third dead, or not much larger than all the smaller ones together. Sizes therefore grow
// geometrically, and a table has few runs.
func (e *engine) pick(runs []*runFile, large bool) []*runFile {
	runs = slices.DeleteFunc(slices.Clone(runs), func(r *runFile) bool { return e.beingCopied[r.Run] != nil })
	var picked []*runFile
	var smaller int64
	for i, r := range runs {
		worthIt := i > 0 && r.Seal.Size <= e.mergeRatio*max(smaller, e.smallRun) || 3*r.Dead() > r.Rows()
		if smaller += liveBytes(r); worthIt && large == (smaller > e.smallMerge) {
			picked = runs[:i+1]
		}
	}
	return picked
}

func liveBytes(r *runFile) int64 {
	return int64(float64(r.Seal.Size) * float64(r.Rows()-r.Dead()) / float64(r.Rows()))
}

func (e *engine) merge(ctx context.Context, inputs []*runFile, tick uint64) error {
	t := inputs[0].Table
	var runs []*run.Run
	var sources []layer
	var rows int
	var size int64
	e.mu.Lock()
	for _, r := range inputs {
		runs, sources = append(runs, r.Run), append(sources, r.Run)
		rows, size = rows+r.Rows(), size+liveBytes(r)
	}
	largest := e.current.layout.hasLargest(inputs)
	e.mu.Unlock()
	reserve := min(size, 2*int64(e.memtableLimit))
	if err := e.checkRoom(size + reserve); err != nil {
		return err
	}
	spec, id := e.newRun(t, e.pacer(ctx, inputs[0], reserve))
	spec.Rows, spec.Largest = rows, largest
	made, err := run.Merge(spec, runs, tick)
	if err != nil {
		return err
	}
	r := newReplacement(sources, tick, id, made)
	defer r.release()
	e.merges.Add(1)
	return e.install(r, spec.Pace)
}

// checkRoom keeps a merge, which can wait, from filling the disk under a flush, which cannot.
func (e *engine) checkRoom(need int64) error {
	var disk unix.Statfs_t
	if err := unix.Statfs(e.dir, &disk); err != nil {
		return err
	}
	if free := int64(disk.Bavail) * int64(disk.Bsize); free < need {
		return fmt.Errorf("merging needs %d bytes, and %d are free", need, free)
	}
	return nil
}

// pacer keeps a long merge to about a third of a core, in slices too short for a tick to notice, unless runs pile up.
// It gives up before the disk is full, as other nodes may be merging on it too.
func (e *engine) pacer(ctx context.Context, input *runFile, reserve int64) func() error {
	const slice = 2 * time.Millisecond
	rested := time.Now()
	return func() error {
		runtime.Gosched()
		if time.Since(rested) < slice {
			return ctx.Err()
		}
		s := e.snapshot()
		t := s.layout.holding(input.Run)
		s.Release()
		if t == nil || len(t.runs) < manyRuns {
			time.Sleep(2 * slice)
		}
		rested = time.Now()
		return cmp.Or(ctx.Err(), e.checkRoom(reserve))
	}
}
