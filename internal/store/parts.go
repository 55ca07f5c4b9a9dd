package store

import (
	"slices"

	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
)

// indexParts says where the entries of one index lie: each layer of the table has a part of them.
type indexParts struct {
	index   *row.Index
	runs    []runPart // the largest first
	lists   []listPart
	lacking []layer // the layers that have no part, because the index has not been built for them
}

// runPart is an index within one run. The cast is nil if the run's rows have the cells that the reader expects.
type runPart struct {
	entries *run.Index
	cast    *row.Cast
}

// listPart is an index within one memtable.
type listPart struct {
	rows   *memtable.Table
	number int
	cast   *row.Cast
}

// parts returns the parts of an index. They are ready for the indexes of the layout's own tables. For a table of an
// earlier schema they are found on each call.
func (t *layers) parts(x *row.Index) *indexParts {
	if x.Number < len(t.indexes) && t.indexes[x.Number].index == x {
		return &t.indexes[x.Number]
	}
	found := t.findParts(x)
	return &found
}

func (t *layers) findParts(x *row.Index) indexParts {
	parts := indexParts{index: x}
	for _, l := range t.all {
		number, cast := x.Number, (*row.Cast)(nil)
		if outdated(x.Table)(l) {
			cast = x.Table.From(tableOf(l))
			number = cast.Indexes[x.Number]
		}
		switch r, isRun := l.(*run.Run); {
		case number < 0:
			parts.lacking = append(parts.lacking, l)
		case isRun:
			parts.runs = append(parts.runs, runPart{r.Index(number), cast})
		default:
			parts.lists = append(parts.lists, listPart{l.(*memtable.Table), number, cast})
		}
	}
	return parts
}

// prefetchFilters starts to fetch what the filters of the smaller layers know of a hash, so that it has arrived by the
// time that the largest run has been searched.
func (p *indexParts) prefetchFilters(hash filter.Hash) {
	spans := make([]mapped.Span, 0, crowded)
	for _, part := range p.runs[min(1, len(p.runs)):] {
		spans = append(spans, part.entries.FilterSpan(hash))
	}
	for _, part := range p.lists {
		spans = append(spans, part.rows.FilterSpan(part.number, hash))
	}
	mapped.Fetch(spans...)
}

// scannable returns the indexes of a table that a plan may use and that every layer has.
func (t *layers) scannable(table *row.Table) []*row.Index {
	return slices.Clip(slices.DeleteFunc(slices.Clone(table.Indexes), func(x *row.Index) bool {
		return !x.Usable() || t.parts(x).lacking != nil
	}))
}
