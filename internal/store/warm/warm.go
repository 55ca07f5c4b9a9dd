// Package warm keeps a copy's files in memory, as far as the pager's budget has room.
//
// It changes nothing but speed, except that it reports the damage that it meets. Each function runs until its context ends, on a
// goroutine of the caller's.
package warm

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/clock"
	"github.com/levada-sync/levada/internal/sys/pager"
)

const (
	reviewEvery = time.Second
	// The disk is first left to the pages that are needed at once. That wait doubles for as long as the copy keeps being
	// dropped: it then only seems to fit, as when several nodes count on the same memory.
	leastReloadWait, mostReloadWait = 10 * time.Second, time.Hour
)

// ReviewBudget keeps the budget suited to the machine, and tells the operator if it is too small for the commits.
func ReviewBudget(ctx context.Context, p *pager.Pager) {
	since, waited := time.Now(), p.Stats().LogWaited
	clock.Every(ctx, reviewEvery, func() {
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

// Warmer reads the copy into memory beside the readers: after a start, and whenever part of a copy that fits is missing.
// Left to the readers, the pages would take many minutes to come.
type Warmer struct {
	Pager     *pager.Pager
	WithFiles func(use func([]*run.Mapping)) // gives the files, smallest first, and keeps them mapped meanwhile
	SmallFile int64                          // files up to this size are not checked for missing pages
	Damaged   func(error)

	backoff reloadBackoff
}

// Run warms the copy.
func (w *Warmer) Run(ctx context.Context) {
	p := w.Pager
	w.WithFiles(func(files []*run.Mapping) {
		if p.Fits() {
			w.load(ctx, files)
			return
		}
		for i, f := range files { // each gets an equal share for its end, which has its indexes
			f.ReadEnd(p.Room()/2/int64(len(files)-i), ctx.Err)
		}
	})
	clock.Every(ctx, reviewEvery, func() {
		w.WithFiles(func(files []*run.Mapping) {
			missing := false
			for _, f := range files {
				if f.Size() > w.SmallFile { // smaller ones are too many, and soon back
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
func (w *Warmer) load(ctx context.Context, files []*run.Mapping) {
	for _, f := range files {
		if f.Missing() == 0 || !w.Pager.Fits() {
			continue
		}
		if err := f.Load(ctx.Err); errors.Is(err, run.ErrDamaged) {
			w.Damaged(err)
		}
	}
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
