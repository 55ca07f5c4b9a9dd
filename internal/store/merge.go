package store

import (
	"context"
	"slices"
	"sort"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
)

// nextMerge returns the small or the large merge that joins most runs, or nil if none is worth making.
func (c *compactor) nextMerge(large bool) *compaction {
	var inputs []*runFile
	l := c.engine.current.layout
	for _, t := range l.tables {
		if t.direct == nil { // runs of different layouts cannot be merged
			t.runs = l.upToDate(t.runs)
		}
		if picked := c.pick(t.runs, large); len(picked) > len(inputs) {
			inputs = picked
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
// geometrically, and a table has few runs besides those that are full. No merge has more than largestRun bytes alive.
func (c *compactor) pick(runs []*runFile, large bool) []*runFile {
	e := c.engine
	runs = slices.DeleteFunc(slices.Clone(runs), func(r *runFile) bool {
		return e.beingCopied[r.Run] != nil || e.isFull(r) && !isWasteful(r)
	})
	var picked []*runFile
	var smaller int64
	for i, r := range runs {
		worthIt := i > 0 && r.Seal.Size <= e.mergeRatio*max(smaller, e.smallRun) || isWasteful(r)
		switch smaller += liveBytes(r); {
		case smaller <= e.largestRun && worthIt && large == (smaller > e.smallMerge):
			picked = runs[:i+1]
		case smaller > e.largestRun && picked == nil && large && isWasteful(r):
			return runs[i : i+1]
		}
	}
	return picked
}

func isWasteful(r *runFile) bool { return 3*r.Dead() > r.Rows() || r.Prunes.Any() }

// isFull reports whether a run is too large to be merged with its like.
func (tune *tuning) isFull(r *runFile) bool { return r.Size() > tune.largestRun/2 }

// growing returns how many of a table's runs are not full.
func (tune *tuning) growing(runs []*runFile) int {
	return sort.Search(len(runs), func(i int) bool { return tune.isFull(runs[i]) })
}

func liveBytes(r *runFile) int64 {
	return int64(float64(r.Seal.Size) * float64(r.Rows()-r.Dead()) / float64(r.Rows()))
}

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
	spec, id := c.engine.folder.newRun(latest.Table, pace)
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
