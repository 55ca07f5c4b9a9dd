package store

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/localindex"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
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

// parts returns the parts of an index. They are ready for the indexes of the layout's own table. For an index of an
// earlier revision of the table, or one that has been dropped, they are found on each call.
func (t *layers) parts(x *row.Index) *indexParts {
	for i := min(x.Number, len(t.indexes)-len(t.locals)); i < len(t.indexes); i++ {
		if t.indexes[i].index == x {
			return &t.indexes[i]
		}
	}
	if x.Number < localindex.FirstNumber {
		return new(t.ownParts(x))
	}
	if i := slices.IndexFunc(t.locals, localIndex{Local: run.Local{Index: x}}.Same); i >= 0 {
		return new(t.localParts(x, t.locals[i].ID))
	}
	return &indexParts{index: x, lacking: t.all}
}

// ownParts finds the parts of an index that the table has from Postgres.
func (t *layers) ownParts(x *row.Index) indexParts {
	parts := indexParts{index: x}
	for _, l := range t.all {
		number, cast := x.Number, castOf(l, x.Table)
		if cast != nil {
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

// localParts finds the parts of a local index. For a trigram index, only what is lacking means anything.
func (t *layers) localParts(x *row.Index, id uint64) indexParts {
	parts := indexParts{index: x}
	for _, l := range t.all {
		if rows, ok := l.(*memtable.Table); ok && rows.Local(id) >= 0 {
			parts.lists = append(parts.lists, listPart{rows, rows.Local(id), castOf(l, x.Table)})
		} else if side := t.side(l, id); side != nil {
			parts.runs = append(parts.runs, runPart{side.Index(), castOf(l, x.Table)})
		} else {
			parts.lacking = append(parts.lacking, l)
		}
	}
	return parts
}

// side returns the side file that a layer has for a local index in this layout, or nil.
func (t *layers) side(l layer, id uint64) *sideFile {
	if i := slices.IndexFunc(t.sides, func(s *sideFile) bool { return s.ID == id && layer(s.Run()) == l }); i >= 0 {
		return t.sides[i]
	}
	return nil
}

// ready reports whether an index is one of the table's local ones, and every layer has it.
func (t *layers) ready(local localIndex) bool {
	return slices.Contains(t.locals, local) && t.parts(local.Index).lacking == nil
}

func (t *layers) runBytes() (size int64) {
	for _, r := range t.runs {
		size += r.Size()
	}
	return size
}

func (t *layers) sideBytes(local localIndex) (size int64) {
	for _, side := range t.sides {
		if side.ID == local.ID {
			size += side.Size()
		}
	}
	return size
}

// prefetchFilters starts to fetch what the filters of the smaller layers know of a hash, so that it has arrived by the
// time that the largest run has been searched.
func (p *indexParts) prefetchFilters(hash filter.Hash) {
	mapped.Fetch(p.filterSpans(make([]mapped.Span, 0, manyRuns), hash, min(1, len(p.runs)))...)
}

// filterSpans adds to dst the memory in which the layers' filters know of a hash, but for so many of the largest runs.
func (p *indexParts) filterSpans(dst []mapped.Span, hash filter.Hash, skipped int) []mapped.Span {
	for _, part := range p.runs[skipped:] {
		dst = append(dst, part.entries.FilterSpan(hash))
	}
	for _, part := range p.lists {
		dst = append(dst, part.rows.FilterSpan(part.number, hash))
	}
	return dst
}

// readLeaves brings in the leaf that each run has at some of a range's bounds, so that many runs cost one wait.
func (p *indexParts) readLeaves(t *pager.Turn, low, high []byte, hash filter.Hash, bounds ...[]byte) {
	if t == nil {
		return
	}
	for _, part := range p.runs {
		for _, bound := range bounds {
			part.entries.Want(t, low, high, hash, bound)
		}
	}
	t.Read()
}

// scannable returns the indexes that a plan for some revision of the table may use: those that every layer has.
func (t *layers) scannable(table *row.Table) (usable []*row.Index) {
	for _, x := range table.Indexes {
		if x.Usable() && t.parts(x).lacking == nil {
			usable = append(usable, x)
		}
	}
	for _, local := range t.locals {
		if moved, ok := local.In(table); ok && !local.Trigram && t.ready(local) {
			usable = append(usable, moved.Index)
		}
	}
	return slices.Clip(usable)
}
