package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/store/run"
)

const (
	adaptEvery = time.Second
	// The disk is first left to the pages that are needed at once. That wait doubles for as long as the copy keeps being
	// dropped: it then only seems to fit, as when several nodes count on the same memory.
	leastReloadWait, mostReloadWait = 10 * time.Second, time.Hour
)

// watchPageCache follows how much of the copy the kernel keeps in memory, and reloads what it has dropped once there is
// room. Left to page faults, the pages would take many minutes to return, and ticks would wait for the disk meanwhile.
func (e *engine) watchPageCache(ctx context.Context) {
	var gate reloadBackoff
	every(ctx, adaptEvery, func() {
		files, holds := e.largeFiles()
		for _, h := range holds {
			defer h.release()
		}
		var size, missing int64
		for _, f := range files {
			size += f.Size()
			if f.Adapt() {
				missing += f.Size()
			}
		}
		e.uncached.Store(missing)
		if !gate.opens(time.Now(), missing > 0 && size <= mapped.Room()) {
			return
		}
		for _, f := range files {
			f.Reload(ctx)
		}
		gate.reloaded(time.Now())
	})
}

// largeFiles returns the runs and side files that are worth watching, smallest first, and a hold on each, for the
// caller to release.
func (e *engine) largeFiles() (files []*run.Mapping, holds []*holders) {
	s := e.snapshot()
	defer s.Release()
	add := func(file *run.Mapping, h *holders) {
		if file.Size() > e.smallRun {
			h.retain()
			files, holds = append(files, file), append(holds, h)
		}
	}
	for _, t := range s.layout.tables {
		for _, r := range t.runs {
			add(&r.Mapping, &r.holders)
		}
		for _, side := range t.sides {
			add(&side.Mapping, &side.holders)
		}
	}
	slices.SortFunc(files, func(a, b *run.Mapping) int { return cmp.Compare(a.Size(), b.Size()) })
	return files, holds
}

// reloadBackoff decides when the copy is read back into memory.
type reloadBackoff struct {
	due  time.Time // zero unless a reload is wanted
	last time.Time // when the latest ended
	wait time.Duration
}

func (g *reloadBackoff) opens(now time.Time, wanted bool) bool {
	if !wanted {
		g.due = time.Time{}
		return false
	}
	if g.due.IsZero() {
		if now.Sub(g.last) > mostReloadWait {
			g.wait = leastReloadWait
		}
		g.due = now.Add(g.wait)
	}
	return !now.Before(g.due)
}

func (g *reloadBackoff) reloaded(now time.Time) {
	g.due, g.last, g.wait = time.Time{}, now, min(2*g.wait, mostReloadWait)
}
