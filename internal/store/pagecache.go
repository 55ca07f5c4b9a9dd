package store

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

const (
	adaptEvery = time.Second
	// The disk is first left to the pages that are needed at once. That wait doubles for as long as the copy keeps being
	// dropped: it then only seems to fit, as when several nodes count on the same memory.
	leastReloadWait, mostReloadWait = 10 * time.Second, time.Hour
)

// pageCache follows how much of the copy the kernel keeps in memory, and reloads what it has dropped once there is room.
// Left to page faults, the pages would take many minutes to return, and ticks would wait for the disk meanwhile.
// One goroutine calls check, and any may read missing.
type pageCache struct {
	snapshot  func() *snapshot // returns the current one, for the caller to release
	leastSize int64            // smaller files are not worth watching

	missing atomic.Int64 // the bytes of the files that are not wholly in memory
	backoff reloadBackoff
}

func (p *pageCache) check(ctx context.Context) {
	files, holds := p.largeFiles()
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
	p.missing.Store(missing)
	if !p.backoff.opens(time.Now(), missing > 0 && size <= mapped.Room()) {
		return
	}
	for _, f := range files {
		f.Reload(ctx)
	}
	p.backoff.reloaded(time.Now())
}

// largeFiles returns the runs and side files that are worth watching, smallest first, and a hold on each, for the
// caller to release.
func (p *pageCache) largeFiles() (files []*run.Mapping, holds []*holders) {
	s := p.snapshot()
	defer s.Release()
	add := func(file *run.Mapping, h *holders) {
		if file.Size() > p.leastSize {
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
