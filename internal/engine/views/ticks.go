package views

import (
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/byrow"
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
	byRow *byrow.Index // nil if it is unlisted
	// A step goes through later ticks without the lock, by next, and has a reference to each while it reads its snapshot.
	next atomic.Pointer[tick]
	refs atomic.Int32

	migrates  bool
	number    int64
	whole     Stamp // this tick if it is whole, and otherwise the last before it that is
	end       *tick // the whole tick that ends its commit, once that has come
	round     int64 // counts the whole ticks up to its end
	migrated  int64 // the last tick up to this one that began a schema
	truncated []*row.Table
	// A piece is a tick inside a transaction. Once it is matched, its snapshot and its keys are dropped, so a step knows only which
	// tables it changes. If the commit is very large the piece is unlisted, and its changes are dropped too: a view that one of them
	// concerns is then hydrated again. These three never change.
	isPiece, unlisted bool
	tables            []*row.Table
	// Of a large tick: for each change, whether it is of an ordinary commit; and whether most are, as after an outage.
	ordinary  []bool
	isBacklog bool
	bulk      []bool // for each change, whether its commit is bulk work; nil if none is
	arrived   time.Duration
	feeds     rows.Retainer // for the hits that it has given personal parts
	bytes     int           // of the old and new rows of its changes
	rebound   int           // clients for which it may have changed which views they need
	pins      int           // views for which this is the first tick that they have yet to finish
}

// feeding is the exports of a shared part from some tick on, and how they differ from those before, if that is known.
type feeding struct {
	exports []rows.Set
	change  *ivm.FeedChange
}

// keepFeeds returns the exports of a result, which are valid for as long as the tick is kept.
func (t *tick) keepFeeds(of *ivm.Result, change *ivm.FeedChange) *feeding {
	t.feeds.Retain(of.Exports...)
	return &feeding{of.Exports, change}
}

// retain reports false if the tick has been released.
func (t *tick) retain() bool {
	for n := t.refs.Load(); n > 0; n = t.refs.Load() {
		if t.refs.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

func (t *tick) letGo() {
	if t.refs.Add(-1) == 0 && t.Snapshot != nil {
		t.Snapshot.Release()
		t.Recycle()
	}
}

// release ends the registry's own reference.
func (t *tick) release() {
	t.next.Store(nil)
	t.letGo()
	t.feeds.Release()
}

// ticks is the recent ticks, without a gap.
//
// Invariant: it starts at a whole tick, and has the latest whole tick and every tick that is pinned. It also has the whole tick
// before a pinned one, unless that was gone when the pin was made: a view may be hydrated at the oldest tick, and give its
// personal parts a hit there.
type ticks struct {
	kept           []*tick
	published      *tick   // the latest, or the one before it
	before         Stamp   // the last whole tick before those
	changes, bytes int     // in all that are kept
	pieces         []*tick // that still have their snapshots
	// meetings has the latest whole tick whose round has so many trailing zeros. Views that are behind meet at those: see stop.
	meetings [64]Stamp
}

func newTick(t store.Tick, env *ivm.Env, now time.Duration) *tick {
	made := &tick{
		Batch:     route.Batch{Changes: t.Changes, Snapshot: t.Snapshot, Hasher: env.Hasher},
		byRow:     byrow.New(t.Changes, env.Rows),
		truncated: t.Truncated, arrived: now, migrates: t.Schema != nil, isPiece: t.More,
	}
	if made.refs.Store(1); !t.More {
		made.whole, made.end = Stamp{Version: t.Version}, made
	}
	for i := range t.Changes {
		made.bytes += len(t.Changes[i].Old.Row) + len(t.Changes[i].New.Row)
	}
	return made
}

// add numbers a new tick.
func (ts *ticks) add(t *tick) {
	last := &tick{round: 1}
	if len(ts.kept) > 0 {
		last = ts.latest()
	}
	t.number, t.round, t.migrated = last.number+1, last.round+bit(last.isWhole()), last.migrated
	if t.migrates {
		t.migrated = t.number
	}
	if t.whole.Tick = t.number; !t.isWhole() {
		t.whole = last.whole
	} else {
		ts.meetings[bits.TrailingZeros64(uint64(t.round))] = t.whole
	}
	for i := len(ts.kept) - 1; i >= 0 && t.isWhole() && ts.kept[i].end == nil; i-- {
		ts.kept[i].end = t
	}
	ts.kept, ts.changes, ts.bytes = append(ts.kept, t), ts.changes+len(t.Changes), ts.bytes+t.bytes
	if last.next.Store(t); t.isPiece {
		ts.pieces = append(ts.pieces, t)
	}
}

func (t *tick) isWhole() bool { return t.end == t }

func (ts *ticks) latest() *tick { return ts.kept[len(ts.kept)-1] }

func (ts *ticks) latestWhole() *tick { return ts.at(ts.latest().whole.Tick) }

func (ts *ticks) at(number int64) *tick { return ts.kept[number-ts.kept[0].number] }

// wholeAt returns the last whole tick up to a number, which may be as early as the last whole tick that is not kept.
func (ts *ticks) wholeAt(number int64) Stamp {
	if ts.before.Tick <= number && number < ts.kept[0].number {
		return ts.before
	}
	return ts.at(number).whole
}

func (ts *ticks) after(t *tick) []*tick { return ts.kept[t.number-ts.kept[0].number+1:] }

// between includes both ends.
func (ts *ticks) between(first, last *tick) []*tick {
	return ts.kept[first.number-ts.kept[0].number:][:last.number-first.number+1]
}

// stop returns the whole tick, from a first to a last, up to which a view that is behind takes its ticks as one.
//
// A client needs a tick at which all its views have a result, and views that each went to the latest would never meet. So
// this is the tick whose round has the most trailing zeros. No view then passes over a tick that is rounder than its lag is
// long, and views that are n ticks behind meet at least once in 2n. Nor does one pass over the last tick of a schema.
func (ts *ticks) stop(first, last *tick) *tick {
	for last.migrated > first.number {
		last = ts.at(ts.wholeAt(last.migrated - 1).Tick)
	}
	if last == first {
		return first
	}
	roundest := last.round &^ (1<<(bits.Len64(uint64((first.round-1)^last.round))-1) - 1)
	return ts.kept[sort.Search(len(ts.kept), func(i int) bool { return ts.kept[i].round >= roundest })].end
}

// lastMeeting returns the last of the meetings from one tick to another.
func (ts *ticks) lastMeeting(from, to int64) (last Stamp, ok bool) {
	for _, m := range ts.meetings[:bits.Len64(uint64(ts.latest().round))] {
		if from <= m.Tick && m.Tick <= to && m.Tick > last.Tick {
			last = m
		}
	}
	return last, last.Tick != 0
}

func (ts *ticks) oldestPinned() *tick {
	if i := slices.IndexFunc(ts.kept, func(t *tick) bool { return t.pins > 0 }); i >= 0 {
		return ts.kept[i]
	}
	return nil
}

func (ts *ticks) trim() {
	first := ts.latest().whole.Tick
	if pinned := ts.oldestPinned(); pinned != nil {
		first = min(first, ts.wholeAt(pinned.number-1).Tick)
	}
	for ts.kept[0].number < first {
		ts.pieces = slices.DeleteFunc(ts.pieces, func(t *tick) bool { return t == ts.kept[0] })
		ts.kept[0].release()
		ts.before, ts.changes, ts.bytes = ts.kept[0].whole, ts.changes-len(ts.kept[0].Changes), ts.bytes-ts.kept[0].bytes
		ts.kept[0], ts.kept = nil, ts.kept[1:]
	}
}

// trimPieces lets go of what is not needed of the pieces that have been matched. The latest keeps its snapshot for the next Stage.
func (ts *ticks) trimPieces(isMatching func(*tick) bool) {
	ts.pieces = slices.DeleteFunc(ts.pieces, func(t *tick) bool {
		if isMatching(t) {
			return false
		}
		if t.unlisted {
			ts.changes, ts.bytes = ts.changes-len(t.Changes), ts.bytes-t.bytes
			t.Changes, t.bytes, t.bulk, t.ordinary = nil, 0, nil, nil
		}
		if t == ts.latest() {
			return false
		}
		t.Snapshot.Release()
		t.Snapshot = nil
		t.Recycle()
		return true
	})
}

func (ts *ticks) close() {
	for _, t := range ts.kept {
		t.release()
	}
	ts.kept = nil
}

func (t *tick) truncates(p *plan) bool {
	return len(t.truncated) > 0 && slices.ContainsFunc(t.truncated, p.build().Reads)
}

func (t *tick) isEmpty() bool { return len(t.Changes)+len(t.truncated)+len(t.tables) == 0 }

// appendChanges adds the tick's changes that are in the tables of a plan to a list, until that has so many. It also returns
// how many it has looked at.
func (t *tick) appendChanges(changes []*store.Change, plan *ivm.Plan, most int) (_ []*store.Change, i int) {
	for ; i < len(t.Changes) && len(changes) < most; i++ {
		if plan.Reads(t.Changes[i].Table) {
			changes = append(changes, &t.Changes[i])
		}
	}
	return changes, i
}
