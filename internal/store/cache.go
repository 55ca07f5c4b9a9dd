package store

import (
	"context"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/mapped"
)

const (
	adaptEvery = time.Second
	// The disk is first left to the pages that are needed at once. That wait doubles for as long as the copy keeps being
	// dropped: it then only seems to fit, as when several nodes count on the same memory.
	leastRecallWait, mostRecallWait = 10 * time.Second, time.Hour
)

// tendCache follows how much of the copy the kernel keeps in memory, and reads back what it has dropped once there is
// room. Left to their faults, the pages would take many minutes to return, and ticks would wait for the disk meanwhile.
func (e *engine) tendCache(ctx context.Context) {
	var gate recallGate
	every(ctx, adaptEvery, func() {
		runs := e.largeRuns()
		var size, missing int64
		for _, r := range runs {
			defer r.release()
			size += r.Seal.Size
			if r.Adapt() {
				missing += r.Seal.Size
			}
		}
		e.uncached.Store(missing)
		if !gate.opens(time.Now(), missing > 0 && size <= mapped.Room()) {
			return
		}
		for _, r := range runs {
			r.Recall(ctx)
		}
		gate.recalled(time.Now())
	})
}

// largeRuns returns those that are worth tending, smallest first, for the caller to release.
func (e *engine) largeRuns() (runs []*runFile) {
	s := e.snapshot()
	defer s.Release()
	for _, t := range s.layout.tables {
		for _, r := range t.runs {
			if r.Seal.Size > e.smallRun {
				r.retain()
				runs = append(runs, r)
			}
		}
	}
	slices.SortFunc(runs, bySize)
	return runs
}

// recallGate decides when the copy is read back.
type recallGate struct {
	due  time.Time // zero unless a recall is wanted
	last time.Time // when the latest ended
	wait time.Duration
}

func (g *recallGate) opens(now time.Time, wanted bool) bool {
	if !wanted {
		g.due = time.Time{}
		return false
	}
	if g.due.IsZero() {
		if now.Sub(g.last) > mostRecallWait {
			g.wait = leastRecallWait
		}
		g.due = now.Add(g.wait)
	}
	return !now.Before(g.due)
}

func (g *recallGate) recalled(now time.Time) {
	g.due, g.last, g.wait = time.Time{}, now, min(2*g.wait, mostRecallWait)
}
