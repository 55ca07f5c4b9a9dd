package views

import (
	"fmt"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

func TestAViewThatAddsItsRoutesWhileATickIsMatchedHearsOfIt(t *testing.T) {
	for stepsBefore := range 4 {
		f := newFixture(t)
		r := f.board(1)
		hydration := f.queue.Next()
		var tick int64
		steps := []func(){func() { tick = f.stage(false, f.post(1, 1)) }, f.Match, func() { f.Publish() }}
		for _, step := range slices.Insert(steps, stepsBefore, hydration.Slice) {
			step()
		}
		f.queue.End(hydration)
		f.work()
		f.expect("its tick, rows and repairs", []any{f.cut(r), r.rowsAt(tick), f.Stats.Repairs}, []any{tick, 1, 1})
	}
}

func TestNobodyIsShownATickBeforeItIsPublished(t *testing.T) {
	f := newFixture(t)
	old := f.board(1)
	f.work()
	tick := f.stage(false, f.post(1, 1))
	f.Match()
	fresh := f.open(`["id", ">", 0]`)
	f.work()
	f.Await(nil, fresh)
	f.expect("their ticks, and whether the latest will do", []any{f.cut(old), f.cut(fresh), f.LatestIsWhole()}, []any{tick - 1, 0, false})
	f.Publish()
	f.work()
	f.expect("once it is published", []any{f.cut(old, fresh), fresh.wakeUp, f.Stats.Repairs}, []any{tick, 1, 1})
}

// boards opens a view for each of so many boards, which have ten posts each, and returns the commit that moves them all.
func (f *fixture) boards(count int) (readers []*reader, moves []row.Op) {
	var posts []row.Op
	for id := range 10 * count {
		posts, moves = append(posts, f.post(id, id/10)), append(moves, f.move(id, id%count))
	}
	f.commit(posts...)
	for board := range count {
		readers = append(readers, f.board(board))
	}
	f.work()
	return readers, moves
}

func TestViewsOfOtherTablesPassALargeTickAtOnce(t *testing.T) {
	for name, truncates := range map[string]bool{"changes": false, "a truncation": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			notes := f.openOf("note", `["id", ">", 0]`)
			readers, ops := f.boards(2000)
			if truncates {
				ops = []row.Op{{Kind: row.Truncate, Table: f.table.ID}}
			}
			large, last := f.commit(ops...), readers[len(readers)-1]
			f.Await(last.View, last)
			f.expect("hits so far, and the ticks of the two tables", []int64{f.Stats.Hits, f.cut(notes), f.cut(last)}, []int64{0, large, large - 1})

			later := f.commit(storetest.IntOp(row.Insert, f.compiler.Schema().Table("note"), 1))
			steps := 0
			for ; f.cut(notes) < later; steps++ {
				f.finish(f.queue.Next())
			}
			f.expect("whether a later commit waited for one step of each helper at most", steps <= mostHelpers+1, true)
			f.work()
			f.expect("the tick of both, rows, and whether a waiter was woken",
				[]any{f.cut(notes, last), last.rowsAt(later), last.wakeUp}, []any{later, 10 * bit(!truncates), 1})
		})
	}
}

func TestALargeTickCostsTheLesserOfMatchingAndHydrating(t *testing.T) {
	for views, hydrated := range map[int]bool{3: true, 2000: false} {
		f := newFixture(t)
		readers, moves := f.boards(2000)
		for _, r := range readers[views:] {
			f.Release(&r.Use)
		}
		before := f.Stats.Hydrations
		tick := f.commit(moves...)
		f.work()
		f.expect("whether any change was matched, and hydrations",
			[]any{f.Stats.Hits > 0, f.Stats.Hydrations - before}, []any{!hydrated, int64(views) * bit(hydrated)})
		f.expect("a view's tick and rows", []any{f.cut(readers[1]), readers[1].rowsAt(tick)}, []any{tick, 10})
	}
}

func TestALargeTickThatReachesEveryViewCostsNoProductOfTheTwo(t *testing.T) {
	f := newFixture(t)
	_, moves := f.boards(2000)
	var broad []*reader
	for i := range 300 {
		broad = append(broad, f.open(fmt.Sprintf(`{"or": [["board", "<", %d], ["id", "<", 0]]}`, -1-i)))
	}
	f.work()
	tick := f.commit(append(moves, f.post(-1, 0))...)
	f.work()
	f.expect("rows, and polled views", []any{broad[299].rowsAt(tick), f.Stats.Polled}, []int{1, 0})
	if most := int64(3 * len(moves)); f.Stats.Hits > most {
		t.Errorf("%d changes made %d hits, and may make %d", len(moves), f.Stats.Hits, most)
	}
}

func TestATestWithoutValuesIsDecidedOnceForAllViews(t *testing.T) {
	f := newFixture(t)
	var last *reader
	for id := range 100 {
		last = f.open(fmt.Sprintf(`{"and": [["board", "is not", null], ["id", "!=", %d]]}`, -1-id))
	}
	f.work()
	f.commit(row.Op{Kind: row.Insert, Table: f.table.ID, Row: storetest.IntRow(1).Append(nil)})
	f.expect("hits of a row that fails it", f.Stats.Hits, 0)
	tick := f.commit(f.move(1, 1))
	f.work()
	f.expect("and of one that passes, and rows", []any{f.Stats.Hits, last.rowsAt(tick)}, []any{100, 1})
}

// A node reaches tick 2³¹ in four months, and matching knows a tick by only some bits of its number.
func TestNoViewMissesATickWhoseNumberHasComeRound(t *testing.T) {
	for bits := 24; bits <= 33; bits++ {
		f := newFixture(t)
		quiet, flooded := f.board(1), f.board(2)
		f.work()
		var ops []row.Op
		for id := range 90 {
			ops = append(ops, f.post(id, 2))
		}
		flood := f.commit(ops...)
		f.work()
		for i, number := range []int64{1 << bits, 1<<bits + flood} {
			f.commit()
			last := f.ticks.latest()
			last.number, last.whole.Tick = number-1, number-1
			f.commit(f.post(100+i, 1), f.post(200+i, 2))
			f.work()
			f.expect(fmt.Sprint("their rows at tick ", number), []int{quiet.rowsAt(number), flooded.rowsAt(number)}, []int{1 + i, 91 + i})
		}
	}
}

// Its first few ticks are kept, and the rest only say which views they concern.
func TestACommitOfManyTicksKeepsFewOfThem(t *testing.T) {
	const ticks, rowsInATick = 40, 16_000
	f := newFixture(t)
	var missed []*reader
	for board := range 500 { // so many that hydrating them all would cost more than matching
		missed = append(missed, f.board(100+board))
	}
	hitEarly, hitLate := f.board(2), f.board(3)
	f.work()
	hydrations, mostChanges, mostSnapshots := f.Stats.Hydrations, 0, 0
	for i := range ticks {
		ops := make([]row.Op, rowsInATick)
		for j := range ops {
			ops[j] = f.post(i*rowsInATick+j, 1)
		}
		if i == 0 || i == ticks-3 {
			ops[0] = f.post(i*rowsInATick, 2+min(i, 1))
		}
		f.tick(true, ops...)
		f.work()
		mostChanges, mostSnapshots = max(mostChanges, f.ticks.changes), max(mostSnapshots, f.retained)
	}
	whole := f.commit()
	f.work()
	if most := mostOpenBytes.Value()/changeSize + 3*rowsInATick; mostChanges > most || mostSnapshots > 3 {
		t.Errorf("it kept %d of %d changes, and %d snapshots", mostChanges, ticks*rowsInATick, mostSnapshots)
	}
	f.expect("the cut, the rows, and the views that were hydrated again",
		[]any{f.cut(hitEarly, hitLate, missed[0]), hitEarly.rowsAt(whole), hitLate.rowsAt(whole), f.Stats.Hydrations - hydrations}, []any{whole, 1, 1, 1})
}
