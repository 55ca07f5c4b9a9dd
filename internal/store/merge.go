package store

import (
	"context"
	"slices"
	"sort"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
)

// runLimit returns the most bytes that a merge or a load may put in one run, given the live bytes of the whole copy.
//
// It keeps the copy within twice its size. Dead rows take up to a third of each run, and so add half. A merge needs room
// for its result beside its inputs, which adds a third. The rest is for flushes and small merges.
func (tune *tuning) runLimit(copyBytes int64) int64 {
	return min(tune.largestRun, max(copyBytes/3+1, tune.leastRunLimit))
}

func (l *layout) liveBytes() (size int64) {
	for i := range l.tables {
		for _, r := range l.tables[i].runs {
			size += liveBytes(r)
		}
	}
	return size
}

// nextMerge returns the small or the large merge that joins most runs, or nil if none is worth making.
func (c *compactor) nextMerge(large bool) *compaction {
	var inputs []*runFile
	l := c.engine.current.layout
	limit := c.engine.runLimit(l.liveBytes())
	for _, t := range l.tables {
		if t.direct == nil { // runs of different layouts cannot be merged
			t.runs = l.upToDate(t.runs)
		}
		// A large commit needs the cores, and may be about to replace the very rows that a merge would copy.
		if c.engine.moreToCome && growing(t.runs, limit) < 2*manyRuns {
			continue
		}
		if picked := c.pick(t.runs, limit, large); len(picked) > len(inputs) {
			inputs = picked
		}
	}
	if large && c.roomLeft.Load() > 0 {
		if picked := c.pickForRoom(l, inputs); picked != nil && !c.engine.midTransaction {
			inputs = picked
		} else {
			c.roomLeft.Store(0)
			c.engine.changed.Broadcast()
		}
	}
	if inputs == nil {
		return nil
	}
	return &compaction{
		inputs: inputs, large: large, warning: "the copy cannot be merged, so reads will slow down",
		do: func(ctx context.Context, tick uint64) error { return c.merge(ctx, inputs, tick) },
	}
}

// pick returns the runs of a table that are worth merging now, or nil. They are its smallest runs, up to the last one
// that is pruned, a third dead, or not much larger than all the smaller ones together. Sizes therefore grow
// geometrically, and a table has few runs besides those that are full. No merge has more bytes alive than the limit.
func (c *compactor) pick(runs []*runFile, limit int64, large bool) []*runFile {
	e := c.engine
	runs = slices.DeleteFunc(slices.Clone(runs), func(r *runFile) bool {
		return e.beingCopied[r.Run] != nil || isFull(r, limit) && !isWasteful(r)
	})
	var picked []*runFile
	var smaller int64
	for i, r := range runs {
		worthIt := i > 0 && r.Seal.Size <= e.mergeRatio*max(smaller, e.smallRun) || isWasteful(r)
		switch smaller += liveBytes(r); {
		case smaller <= limit && worthIt && large == (smaller > min(e.smallMerge, limit/4)):
			picked = runs[:i+1]
		case smaller > limit && picked == nil && large && isWasteful(r):
			return runs[i : i+1]
		}
	}
	return picked
}

func isWasteful(r *runFile) bool {
	return 3*r.Dead() > r.Rows() || 3*r.DeadBytes() > r.Size() || r.Prunes.Any()
}

// isFull reports whether a run is too large to be merged with its like.
func isFull(r *runFile, limit int64) bool { return r.Size() > limit/2 }

// growing returns how many of a table's runs are not full.
func growing(runs []*runFile, limit int64) int {
	return sort.Search(len(runs), func(i int) bool { return isFull(runs[i], limit) })
}

func liveBytes(r *runFile) int64 { return r.Size() - r.DeadBytes() }

func labelCount(t *row.Table) (labels int) {
	for _, c := range t.Columns {
		labels += len(c.Type.Labels)
	}
	return labels
}

func (c *compactor) merge(ctx context.Context, inputs []*runFile, tick uint64) error {
	pace, largest, err := c.prepare(ctx, inputs)
	if err != nil {
		return err
	}
	// The inputs have the same cells and indexes, but an enum may have gained labels between their revisions of the table.
	// The merged run needs a revision that knows every label in its rows.
	latest := slices.MaxFunc(inputs, func(a, b *runFile) int { return labelCount(a.Table) - labelCount(b.Table) })
	spec, id := c.engine.folder.NewRun(latest.Table, pace)
	spec.Largest = largest
	var runs []*run.Run
	var sources []layer
	for _, r := range inputs {
		runs, sources, spec.Rows = append(runs, r.Run), append(sources, r.Run), spec.Rows+r.Rows()
	}
	made, err := run.Merge(spec, runs, tick)
	if err != nil {
		return err
	}
	r := newReplacement(sources, tick, id, made)
	defer r.release()
	c.merges.Add(1)
	return c.engine.install(r, pace)
}
