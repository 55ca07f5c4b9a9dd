package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/pager"
)

const (
	reviewEvery = time.Second
	// The disk is first left to the pages that are needed at once. That wait doubles for as long as the copy keeps being
	// dropped: it then only seems to fit, as when several nodes count on the same memory.
	leastReloadWait, mostReloadWait = 10 * time.Second, time.Hour
)

// reviewBudget keeps the budget suited to the machine, and tells the operator if it is too small for the commits.
func reviewBudget(ctx context.Context, p *pager.Pager) {
	since, waited := time.Now(), p.Stats().LogWaited
	every(ctx, reviewEvery, func() {
		if p.Review(); time.Since(since) < time.Minute {
			return
		}
		now := p.Stats()
		if share := float64(now.LogWaited-waited) / float64(time.Since(since)); share > 0.75 && !p.Fits() {
			slog.Warn("commits wait for the disk, because too little of the copy is in memory; "+
				"add memory or raise --copy-mib, or give the node a faster disk",
				"waiting_percent", int(100*share), "budget_mib", now.Budget>>20, "copy_mib", (now.Resident+now.Missing)>>20)
		}
		since, waited = time.Now(), now.LogWaited
	})
}

// warmer reads the copy into memory beside the readers: after a start, and whenever part of a copy that fits is missing.
// Left to the readers, the pages would take many minutes to come.
type warmer struct {
	engine  *engine
	backoff reloadBackoff
}

func (w *warmer) loop(ctx context.Context) {
	p := w.engine.pager
	w.withFiles(func(files []*run.Mapping) {
		if p.Fits() {
			w.load(ctx, files)
			return
		}
		for i, f := range files { // each gets an equal share for its end, which has its indexes
			f.ReadEnd(p.Room()/2/int64(len(files)-i), ctx.Err)
		}
	})
	every(ctx, reviewEvery, func() {
		w.withFiles(func(files []*run.Mapping) {
			missing := false
			for _, f := range files {
				if f.Size() > w.engine.smallRun { // smaller ones are too many, and soon back
					f.Recheck()
				}
				missing = missing || f.Missing() > 0
			}
			if w.backoff.opens(time.Now(), missing && p.Fits()) {
				w.load(ctx, files)
				w.backoff.reloaded(time.Now())
			}
		})
	})
}

// load also checks each file, so that damage to a copy that fits is found before a client's query comes to it.
func (w *warmer) load(ctx context.Context, files []*run.Mapping) {
	for _, f := range files {
		if f.Missing() == 0 || !w.engine.pager.Fits() {
			continue
		}
		if err := f.Load(ctx.Err); errors.Is(err, ErrDamaged) {
			w.engine.fail(err)
		}
	}
}

// withFiles calls use with the runs and side files, smallest first. They stay mapped meanwhile.
func (w *warmer) withFiles(use func([]*run.Mapping)) {
	now := w.engine.snapshot()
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
