package store

import (
	"context"
	"errors"
	"slices"

	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// replacement is a new run with the rows that some layers, its sources, had alive at a tick. A flush, a merge and a
// rewrite each end by installing one.
type replacement struct {
	sources []layer
	tick    uint64
	run     *runFile // nil if no row was alive
	tried   []uint64 // the local indexes for which a side file of the run has been built, or has failed
}

func newReplacement(sources []layer, tick uint64, id folder.RunID, made *run.Run) *replacement {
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
//
// The run also gets the table's local indexes first, so that an index that is ready stays ready.
func (e *engine) install(r *replacement, pace func() error) error {
	const few, mostRounds = 32, 16
	e.mu.Lock()
	defer e.mu.Unlock()
	for round := 1; ; round++ {
		if err := e.addSides(r, pace); err != nil {
			return err
		}
		died, count := make([][]uint64, len(r.sources)), 0
		for i, source := range r.sources {
			died[i], *e.beingCopied[source] = *e.beingCopied[source], nil
			count += len(died[i])
		}
		last := count <= few || round == mostRounds
		if !last {
			e.mu.Unlock()
		}
		err := run.Guard(func() error { r.catchUp(e.pager.Turn(), died); return nil })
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

// addSides builds the new run's side files. It is called with the lock, and lets go of it while it builds. When it
// returns, it has tried each index that the layout has at that moment. An index that fails is left to the indexer.
func (e *engine) addSides(r *replacement, pace func() error) error {
	for r.run != nil {
		t := e.current.layout.having(r.sources[0])
		if t == nil {
			break
		}
		i := slices.IndexFunc(t.locals, func(l localIndex) bool { return !slices.Contains(r.tried, l.ID) })
		if i < 0 {
			break
		}
		r.tried = append(r.tried, t.locals[i].ID)
		e.mu.Unlock()
		side, err := e.buildSide(r.run, t.locals[i], 1, pace)
		e.mu.Lock()
		if err == nil {
			r.run.attach(side)
		} else if errors.Is(err, ErrDamaged) || errors.Is(err, context.Canceled) {
			return err
		} else {
			e.indexer.wake()
		}
	}
	return nil
}

// catchUp marks as dead in the new run the rows that have died in each source.
func (r *replacement) catchUp(turn *pager.Turn, died [][]uint64) {
	ahead := finder{turn: turn}
	var deletes run.DeleteBatch
	deletes.Turn = turn
	for i, refs := range died {
		for batch := range slices.Chunk(refs, run.BatchSize(turn)) {
			keys := make([]wantedKey, len(batch))
			for j, ref := range batch {
				cells, _ := r.sources[i].Row(ref)
				key := tableOf(r.sources[i]).Indexes[0].AppendSortKey(nil, cells)
				keys[j] = wantedKey{[]*runFile{r.run}, key, filter.Of(key)}
			}
			ahead.prefetch(slices.Clone(keys))
			for _, one := range keys {
				// Every snapshot that will have the run is later than the true death, and only its manifest is earlier.
				if _, ok := deletes.MarkDead(r.run.Run, one.key, one.hash, r.tick+1); !ok {
					panic("a new run lacks a row")
				}
			}
		}
	}
	deletes.Finish()
}

// swap publishes a layout with the new run in the place of its sources. It leaves the sources in beingCopied. Only the
// goroutine that claimed them may remove them, since they may stay in the layout, and another could then claim them
// while this claim still stands.
func (e *engine) swap(r *replacement) {
	l := e.current.layout.clone()
	t := l.having(r.sources[0])
	if t == nil || r.overtaken(l) { // truncated, dropped or migrated meanwhile
		if r.run != nil {
			e.flusher.retire(r.run)
		}
		return
	}
	t.frozen = slices.DeleteFunc(slices.Clone(t.frozen), func(rows *memtable.Table) bool { return layer(rows) == r.sources[0] })
	t.runs = slices.DeleteFunc(t.runs, func(old *runFile) bool {
		replaced := slices.Contains(r.sources, layer(old.Run))
		if replaced {
			e.flusher.retire(old)
		}
		return replaced
	})
	if r.run != nil {
		if source, isRun := r.sources[0].(*run.Run); isRun { // all the sources have had the same
			r.run.Prunes.AddLike(&source.Prunes, r.tick)
		}
		t.runs = append(t.runs, r.run)
	}
	e.publish(l, e.current.tick)
}
