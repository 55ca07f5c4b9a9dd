package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/cores"
)

const (
	diskRetry = time.Minute // after background work has failed, most likely on a full disk
	manyRuns  = 8           // runs of a table that are not full, at which compaction stops sparing the processor
)

// compactor replaces runs by better ones in the background: by a merge (merge.go), or by a rewrite after a migration
// (rewrite.go). It decides which runs, and how fast. The engine installs the result.
//
// Its invariant is that a run is the input of at most one compaction. The inputs are claimed in the engine's beingCopied
// before the work begins, and only the goroutine that claimed them gives them up.
type compactor struct {
	engine *engine
	merges atomic.Int64 // counted for Stats

	unreviewed int // bytes that ticks have added since they last looked at the disk; the engine's mu guards it

	roomLeft atomic.Int64  // on the disk while that is short, and otherwise 0 (room.go)
	short    chan struct{} // says that it is, to a large merge that waits to be tried again
}

// compaction is one merge or rewrite.
type compaction struct {
	inputs []*runFile
	large  bool // the inputs' disk space is to be freed before the next compaction begins
	// do writes a run with the rows that the inputs had alive at a tick, and installs it.
	do      func(ctx context.Context, tick uint64) error
	warning string // for the operator, if do fails
}

// start runs small merges, large merges and rewrites, on one goroutine each. So a small merge never waits for a large one,
// and merges need room on the disk for two of the largest runs at most.
func (c *compactor) start(ctx context.Context, workers *sync.WaitGroup) {
	workers.Go(func() { c.loop(ctx, nil, func() *compaction { return c.nextMerge(false) }) })
	workers.Go(func() { c.loop(ctx, c.short, func() *compaction { return c.nextMerge(true) }) })
	workers.Go(func() { c.loop(ctx, nil, c.nextRewrite) })
}

// loop does one compaction after another until the engine stops. It calls next with the engine's lock.
func (c *compactor) loop(ctx context.Context, retryNow <-chan struct{}, next func() *compaction) {
	e := c.engine
	for retry := time.Second; ; {
		work, tick := c.claim(ctx, next)
		if work == nil {
			return
		}
		err := work.do(ctx, tick)
		if err == nil {
			retry = time.Second
		} else if retryNow != nil {
			c.roomLeft.Store(0) // no tick waits for a retry
		}
		c.release(work)
		switch {
		case err == nil && work.large:
			_ = e.flusher.sync() // a failure comes out in the next tick
		case errors.Is(err, ErrDamaged):
			e.fail(err)
		case err != nil && !errors.Is(err, errOvertaken) && ctx.Err() == nil:
			slog.Warn(work.warning+"; make room on its disk", "dir", e.folder.Path, "err", err)
			c.awaitRetry(ctx, retryNow, retry) // soon at first: a file that was just deleted has room until its last reader lets go
			retry = min(2*retry, diskRetry)
		}
	}
}

// awaitRetry waits for some time, or until a look at a short disk finds a merge that fits and frees room.
func (c *compactor) awaitRetry(ctx context.Context, short <-chan struct{}, most time.Duration) {
	for due := time.After(most); ; {
		select {
		case <-ctx.Done():
			return
		case <-due:
			return
		case <-short:
		}
		c.engine.mu.Lock()
		freesRoom := c.nextMerge(true) != nil && c.roomLeft.Load() > 0 // or else it has let the ticks go on
		if c.engine.mu.Unlock(); freesRoom {
			return
		}
	}
}

// claim waits until there is a compaction to do, and claims its inputs. It returns nil when the engine stops.
func (c *compactor) claim(ctx context.Context, next func() *compaction) (work *compaction, tick uint64) {
	e := c.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	for ; ctx.Err() == nil && e.failed() == nil; e.changed.Wait() {
		if work = next(); work != nil {
			for _, r := range work.inputs {
				r.retain()
				e.beingCopied[r.Run] = new([]uint64)
			}
			return work, e.current.tick
		}
	}
	return nil, 0
}

func (c *compactor) release(work *compaction) {
	e := c.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range work.inputs {
		delete(e.beingCopied, r.Run)
		r.release()
	}
	e.changed.Broadcast()
}

// prepare checks that the disk has room for a run with the live rows of some inputs. It returns the function that paces
// the writing of that run, and whether the run will have most of its table's rows.
//
// The pace keeps a long compaction to about a third of a core, in slices too short for a tick to notice, and out of
// bursts, unless runs pile up or the disk is short. It gives up before the disk is full, as other nodes may be merging on it too.
func (c *compactor) prepare(ctx context.Context, inputs []*runFile) (pace func() error, largest bool, err error) {
	const slice = 2 * time.Millisecond
	e := c.engine
	var size int64
	e.mu.Lock()
	limit := e.runLimit(e.current.layout.liveBytes())
	for _, r := range inputs {
		size += liveBytes(r)
	}
	if t := e.current.layout.having(inputs[0].Run); t != nil {
		full := t.runs[min(growing(t.runs, limit), len(t.runs)-1):] // or else the largest
		largest = !slices.ContainsFunc(full, func(r *runFile) bool { return !slices.Contains(inputs, r) })
	}
	e.mu.Unlock()
	urgent := func() bool {
		s := e.snapshot()
		t := s.layout.having(inputs[0].Run)
		s.Release()
		return t != nil && growing(t.runs, limit) >= manyRuns || c.roomLeft.Load() != 0 || ctx.Err() != nil
	}
	var chore cores.Chore
	chore.Pause(urgent)
	rested := time.Now()
	pace = func() error {
		runtime.Gosched()
		if time.Since(rested) < slice {
			return ctx.Err()
		}
		if !urgent() {
			time.Sleep(2 * slice)
			chore.Pause(urgent)
		}
		rested = time.Now()
		return cmp.Or(ctx.Err(), e.folder.CheckRoom(size, 0))
	}
	return pace, largest, e.folder.CheckRoom(size, size)
}
