package store

import (
	"runtime/debug"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// ExpectedAtOnce is the most ranges that one call of Expect takes.
const ExpectedAtOnce = run.ExpectedAtOnce

// Range is the bounds of a Scan, or with no High the key of a Get.
type Range struct{ Low, High []byte }

// Expect tells a reader which ranges of an index it is about to be asked for. That changes nothing but speed: a search is
// a chain of waits for memory, and those of several searches can overlap.
func Expect(r Reader, x *row.Index, ranges []Range, reverse bool) {
	if r, ok := r.(*reader); ok && r.turn == nil && len(ranges) > 1 {
		r.expect(x, ranges, reverse)
	}
}

func (r *reader) expect(x *row.Index, ranges []Range, reverse bool) {
	defer run.Recover(debug.SetPanicOnFault(true), &r.err)
	var room [ExpectedAtOnce]run.Expected
	all, parts := room[:len(ranges)], r.snapshot.layout.tables[x.Table.ID].parts(x)
	spans := make([]mapped.Span, 0, ExpectedAtOnce*manyRuns)
	for i, one := range ranges {
		e := &all[i]
		if one.High == nil {
			*e = run.Expected{Low: one.Low, High: one.Low, Hash: filter.Of(one.Low)}
		} else {
			e.Low, e.High = x.EntryRange(one.Low, one.High)
			e.Hash = filter.OfRange(x, e.Low, e.High)
		}
		if e.Start = e.Low; reverse {
			e.Start = e.High
		}
		spans = parts.filterSpans(spans, e.Hash, 0)
	}
	mapped.Fetch(spans...)
	for _, part := range parts.runs {
		part.entries.Expect(all)
	}
}
