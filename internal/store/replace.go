package store

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/run"
)

// replacement is a new run with the rows that some layers had alive at a tick. Flushes and merges both end in one.
type replacement struct {
	sources []layer
	tick    uint64
	run     *runFile // nil if no row was alive
}

func (e *engine) newRun(t *row.Table, pace func() error) (run.Spec, runID) {
	id := newRunID()
	return run.Spec{Path: id.path(e.dir), Table: t, Durable: e.durable, Pace: pace}, id
}

func newReplacement(sources []layer, tick uint64, id runID, made *run.Run) *replacement {
	r := &replacement{sources: sources, tick: tick}
	if made != nil {
		r.run = newRunFile(id, made)
		r.run.retain()
	}
	return r
}

func (r *replacement) release() {
	if r.run != nil {
		r.run.release()
	}
}

// install puts the run in the place of its sources. The rows that died while it was written must first die in it too.
// That is done in rounds beside the ticks, until so few are left that a tick can wait for them.
func (e *engine) install(r *replacement) error {
	const few, mostRounds = 32, 16
	e.mu.Lock()
	defer e.mu.Unlock()
	for round := 1; ; round++ {
		died, count := make([][]uint64, len(r.sources)), 0
		for i, source := range r.sources {
			died[i], *e.doomed[source] = *e.doomed[source], nil
			count += len(died[i])
		}
		last := count <= few || round == mostRounds
		if !last {
			e.mu.Unlock()
		}
		err := run.Guard(func() error { r.catchUp(died); return nil })
		if !last {
			e.mu.Lock()
		}
		if err != nil {
			return err
		}
		if last {
			e.swap(r)
			return nil
		}
	}
}

func (r *replacement) catchUp(died [][]uint64) {
	var key []byte
	var reaper run.Reaper
	for i, refs := range died {
		for _, ref := range refs {
			cells, _ := r.sources[i].Row(ref)
			key = tableOf(r.sources[i]).Indexes[0].AppendSortKey(key[:0], cells)
			// Every snapshot that will have the run is later than the true death, and only its manifest is earlier.
			if _, ok := reaper.Kill(r.run.Run, key, filter.Of(key), r.tick+1); !ok {
				panic("a new run lacks a row")
			}
		}
	}
	reaper.Settle()
}

// swap leaves the sources doomed. Only whoever claimed them gives that up, since they may stay and be claimed again.
func (e *engine) swap(r *replacement) {
	l := e.current.layout.clone()
	t := l.holding(r.sources[0])
	if t == nil || r.overtaken(l) { // truncated, dropped or migrated meanwhile
		if r.run != nil {
			e.retire(r.run)
		}
		return
	}
	if r.sources[0] == layer(t.frozen) {
		t.frozen = nil
	}
	t.runs = slices.DeleteFunc(t.runs, func(old *runFile) bool {
		replaced := slices.Contains(r.sources, layer(old.Run))
		if replaced {
			e.retire(old)
		}
		return replaced
	})
	if r.run != nil {
		t.runs = append(t.runs, r.run)
	}
	e.publish(l, e.current.tick)
}
