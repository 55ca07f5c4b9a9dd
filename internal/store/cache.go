package store

import (
	"context"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/mapped"
)

const (
	adaptEvery = time.Second
	// After reading the copy back, the engine waits this long before it does so again. The wait doubles for as long as
	// the copy keeps being evicted: then it only seems to fit, as when several nodes count on the same memory.
	leastRecallGap, mostRecallGap = 5 * time.Second, time.Hour
)

// tendCache follows how much of the copy the kernel keeps in memory, and reads back what it has dropped once there is
// room. Left to their faults, the pages would take minutes to return, and every tick would wait for the disk meanwhile.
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
		if missing == 0 || size > mapped.Room() || !gate.opens(time.Now()) {
			return
		}
		for _, r := range runs {
			r.Recall(ctx)
		}
		gate.last = time.Now()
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

type recallGate struct {
	last time.Time // when the latest recall ended
	gap  time.Duration
}

// opens reports whether a recall may start now.
func (g *recallGate) opens(now time.Time) bool {
	switch since := now.Sub(g.last); {
	case since < g.gap:
		return false
	case since < 4*g.gap:
		g.gap = min(2*g.gap, mostRecallGap)
	default:
		g.gap = leastRecallGap
	}
	return true
}
