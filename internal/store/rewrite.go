package store

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/run"
)

var errOvertaken = errors.New("the table has changed again")

// rewriteLoop gives outdated runs the cells and indexes of their tables, one at a time and at the pace of a merge.
// The manifest names the old run or the new, so a crash costs only the one under way.
func (e *engine) rewriteLoop(ctx context.Context) {
	for {
		input, t, tick := e.awaitOutdated(ctx)
		if input == nil {
			return
		}
		err := e.rewrite(ctx, input, t, tick)
		e.mu.Lock()
		delete(e.beingCopied, input.Run)
		input.release()
		e.changed.Broadcast()
		e.mu.Unlock()
		switch {
		case err == nil && input.Seal.Size > e.smallMerge:
			_ = e.sync() // frees the input's disk space before the next; a failure comes out in the next tick
		case errors.Is(err, ErrDamaged):
			e.fail(err)
		case err != nil && !errors.Is(err, errOvertaken) && ctx.Err() == nil:
			slog.Warn("the copy cannot be rewritten after a migration, so new indexes go unused; make room on its disk",
				"dir", e.dir, "err", err)
			select {
			case <-ctx.Done():
			case <-time.After(mergeRetry):
			}
		}
	}
}

// awaitOutdated claims the smallest outdated run, or returns nil when the engine stops.
func (e *engine) awaitOutdated(ctx context.Context) (input *runFile, table *row.Table, tick uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for ; ctx.Err() == nil && e.failed() == nil; e.changed.Wait() {
		l := e.current.layout
		for id, t := range l.schema.Tables {
			for _, r := range l.tables[id].runs {
				if e.beingCopied[r.Run] == nil && outdated(t)(r.Run) && (input == nil || r.Seal.Size < input.Seal.Size) {
					input, table = r, t
				}
			}
		}
		if input != nil {
			input.retain()
			e.beingCopied[input.Run] = new([]uint64)
			return input, table, e.current.tick
		}
	}
	return nil, nil, 0
}

func (e *engine) rewrite(ctx context.Context, input *runFile, t *row.Table, tick uint64) error {
	e.mu.Lock()
	size, largest := liveBytes(input), e.current.layout.hasLargest([]*runFile{input})
	e.mu.Unlock()
	reserve := min(size, 2*int64(e.memtableLimit))
	if err := e.checkRoom(size + reserve); err != nil {
		return err
	}
	pace := e.pacer(ctx, input, reserve)
	spec, id := e.newRun(t, func() error {
		now := e.snapshot()
		heir := now.layout.schema.Heir(t)
		now.Release()
		if heir == nil || !heir.From(t).Idle {
			return errOvertaken
		}
		return pace()
	})
	spec.Floor, spec.Rows, spec.Largest = input.Floor(), input.Rows(), largest
	made, err := e.build(e.dir, spec, func(add addRow) (err error) {
		var scan run.Scan
		cast := t.From(input.Table)
		more := scan.Start(input.Index(0), nil, []byte{0xff}, filter.Any, false, tick)
		for ; more && err == nil; more = scan.Next() {
			cells, version := scan.Row()
			err = add(scan.Key(), cast.Row(cells), version)
		}
		return err
	})
	if err != nil {
		return err
	}
	r := newReplacement([]layer{input.Run}, tick, id, made)
	defer r.release()
	return e.install(r, pace)
}

// overtaken reports whether the run is a rewritten one and already outdated.
// It could then lack an index that its source has.
func (r *replacement) overtaken(l *layout) bool {
	if r.run == nil || !outdated(r.run.Table)(r.sources[0]) {
		return false
	}
	return outdated(l.schema.Heir(r.run.Table))(r.run.Run)
}
