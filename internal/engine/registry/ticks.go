package registry

import (
	"slices"
	"sort"
	"time"

	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Stamp names a whole tick, which is one that does not end inside a transaction. Only those are shown to clients.
type Stamp struct {
	Tick    int64 // ticks are numbered from 1
	Version uint64
}

type tick struct {
	route.Batch
	number    int64
	whole     Stamp // this tick if it is whole, and otherwise the last before it that is
	truncated []*row.Table
	bulk      []bool // for each change, whether its commit is bulk work; nil if none is
	arrived   time.Duration
	bytes     int // of the old and new rows of its changes
	pins      int // views for which this is the first tick that they have yet to finish
}

// ticks is the recent ticks, without a gap.
//
// Invariant: it has the latest tick and every tick that is pinned. It also has the one before a pinned tick, unless that
// was gone when the pin was made: a view may be hydrated at the oldest tick, and give its personal parts a hit there.
type ticks struct {
	kept           []*tick
	before         Stamp // the last whole tick before those
	changes, bytes int   // in all that are kept
}

func (ts *ticks) add(t store.Tick, hasher rows.Hasher, now time.Duration) *tick {
	added := &tick{
		Batch:  route.Batch{Changes: t.Changes, Snapshot: t.Snapshot, Hasher: hasher},
		number: 1, truncated: t.Truncated, arrived: now,
	}
	if len(ts.kept) > 0 {
		added.number, added.whole = ts.latest().number+1, ts.latest().whole
	}
	if !t.More {
		added.whole = Stamp{added.number, t.Version}
	}
	for i := range t.Changes {
		added.bytes += len(t.Changes[i].Old.Row) + len(t.Changes[i].New.Row)
	}
	ts.kept, ts.changes, ts.bytes = append(ts.kept, added), ts.changes+len(t.Changes), ts.bytes+added.bytes
	return added
}

func (ts *ticks) latest() *tick { return ts.kept[len(ts.kept)-1] }

func (ts *ticks) at(number int64) *tick { return ts.kept[number-ts.kept[0].number] }

// wholeAt returns the last whole tick up to a number, which may be that of the tick before the oldest.
func (ts *ticks) wholeAt(number int64) Stamp {
	if number == ts.kept[0].number-1 {
		return ts.before
	}
	return ts.at(number).whole
}

func (ts *ticks) after(t *tick) []*tick { return ts.kept[t.number-ts.kept[0].number+1:] }

// wholeBefore returns the last whole tick that arrived before a time, or nil if that is no longer kept.
func (ts *ticks) wholeBefore(when time.Duration) *tick {
	i := sort.Search(len(ts.kept), func(i int) bool { return ts.kept[i].arrived >= when })
	if i == 0 || ts.kept[i-1].whole.Tick < ts.kept[0].number {
		return nil
	}
	return ts.at(ts.kept[i-1].whole.Tick)
}

func (ts *ticks) oldestPinned() *tick {
	if i := slices.IndexFunc(ts.kept, func(t *tick) bool { return t.pins > 0 }); i >= 0 {
		return ts.kept[i]
	}
	return nil
}

func (ts *ticks) trim(recycle func(*route.Batch)) {
	for len(ts.kept) > 1 && ts.kept[0].pins == 0 && ts.kept[1].pins == 0 {
		ts.kept[0].Snapshot.Release()
		recycle(&ts.kept[0].Batch)
		ts.before, ts.changes, ts.bytes = ts.kept[0].whole, ts.changes-len(ts.kept[0].Changes), ts.bytes-ts.kept[0].bytes
		ts.kept[0], ts.kept = nil, ts.kept[1:]
	}
}

func (ts *ticks) close() {
	for _, t := range ts.kept {
		t.Snapshot.Release()
	}
	ts.kept = nil
}

// Span is the ticks at which each of some views has a known result. It is empty if From is above To.
type Span struct {
	From, To int64
	// Slowest is the view that keeps To from being the latest tick, if any.
	Slowest *View
}

// Span returns the ticks from one on. Narrow then leaves those at which a view has a result.
func (r *Registry) Span(from int64) Span { return Span{From: from, To: r.ticks.latest().number} }

// Narrow leaves the ticks at which the view has a result. For a personal part, it must be given the shared part too.
func (s *Span) Narrow(v *View) {
	if s.From = max(s.From, v.since); v.through < s.To {
		s.To, s.Slowest = v.through, v
	}
}

// LatestIsWhole reports whether the latest tick ends at a commit.
func (r *Registry) LatestIsWhole() bool {
	return r.ticks.latest().whole.Tick == r.ticks.latest().number
}

// Whole returns the last whole tick in a span, if it has one.
func (r *Registry) Whole(s Span) (Stamp, bool) {
	if s.To < s.From {
		return Stamp{}, false
	}
	whole := r.ticks.wholeAt(s.To)
	return whole, whole.Tick >= s.From
}

func (t *tick) truncates(p *plan) bool {
	return len(t.truncated) > 0 && slices.ContainsFunc(t.truncated, p.build().Reads)
}
