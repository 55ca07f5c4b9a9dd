package views

import (
	"math/bits"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// These tests count what being behind costs a view, which must be no more than being current.

func (f *fixture) move(id, board int) row.Op { return storetest.IntOp(row.Update, f.table, id, board) }

func TestAViewThatIsFarBehindTakesItsTicksInAFewSteps(t *testing.T) {
	const ticks = 60
	f := newFixture(t)
	r := f.board(1)
	f.work()
	var latest int64
	for id := range ticks {
		latest = f.commit(f.post(id, 1))
	}
	f.work()
	f.expect("rehydrations, its tick and rows", []any{f.Stats.Rehydrations, f.cut(r), r.rowsAt(latest)}, []any{0, latest, ticks})
	if most := int64(bits.Len(ticks)); f.Stats.Repairs > most {
		t.Errorf("%d repairs, and not at most %d", f.Stats.Repairs, most)
	}
}

func TestAViewIsHydratedAgainIfItsChangesWouldCostMore(t *testing.T) {
	for changes, rehydrations := range map[int]int{20: 0, 90: 1} {
		f := newFixture(t)
		r := f.board(1)
		f.work()
		var ops []row.Op
		for id := range changes {
			ops = append(ops, f.post(id, 1))
		}
		tick := f.commit(ops...)
		f.work()
		f.expect("rehydrations, its tick and rows", []any{f.Stats.Rehydrations, f.cut(r), r.rowsAt(tick)}, []any{rehydrations, tick, changes})
	}
}

func TestAViewIsRepairedOnceForACommitOfManyTicks(t *testing.T) {
	f := newFixture(t)
	r := f.board(1)
	f.work()
	for id := range 36 {
		f.tick(true, f.post(id, 1))
		f.work()
	}
	f.queue.Now += time.Minute / 2
	f.expect("repairs before the commit, and whether the view lags", []any{f.Stats.Repairs, r.Lags()}, []any{0, false})
	whole := f.commit()
	f.work()
	f.expect("repairs, its tick and rows", []any{f.Stats.Repairs, f.cut(r), r.rowsAt(whole)}, []any{1, whole, 36})
}

func TestAViewThatIsBehindKeepsItsFilter(t *testing.T) {
	f := newFixture(t)
	r := f.open(`["board", "!=", 0]`)
	f.work()
	f.commit(f.post(0, 1))
	var latest int64
	for tick := range 10 {
		var ops []row.Op
		for i := range 3000 {
			ops = append(ops, f.post(1+tick*3000+i, 0))
		}
		latest = f.commit(ops...)
	}
	f.expect("hits that it keeps", len(r.hits), 1)
	f.work()
	f.expect("repairs, its tick and rows", []any{f.Stats.Repairs, f.cut(r), r.rowsAt(latest)}, []any{1, latest, 1})
}

func TestNoCutIsAtATickThatAViewHasPassedOver(t *testing.T) {
	f := newFixture(t)
	quick, slow := f.board(1), f.board(2)
	f.work()
	before := f.commit(f.post(0, 3))
	f.commit(f.post(1, 1))
	merging := f.queue.Waiting()
	f.commit(f.move(1, 3), f.post(2, 2))
	f.expect("tasks, and the round of the tick that both stop at", []any{merging, f.ticks.latest().round}, []int{1, 4})
	first, second := f.queue.Next(), f.queue.Next()
	f.finish(first)
	f.expect("merges, and the cut while the other view is in the gap", []any{f.Stats.Merges, f.cut(quick, slow)}, []any{1, before})
	f.finish(second)
	f.expect("the cut, and their rows", []any{f.cut(quick, slow), quick.rowsAt(before + 2), slow.rowsAt(before + 2)}, []any{before + 2, 0, 1})
}

// Every commit hits both views, and they have their turns at different times.
func TestViewsThatStayBehindKeepMeeting(t *testing.T) {
	const lag = 7
	f := newFixture(t)
	a, b := f.board(1), f.board(2)
	f.work()
	f.commit(f.post(0, 1), f.post(1, 2))
	for i := 1; i < 200; i++ {
		latest := f.commit(f.post(2*i, 1), f.post(2*i+1, 2), f.move(2*i-2, 3), f.move(2*i-1, 3))
		if turn := i % lag; turn == 2 || turn == 5 {
			f.finish(f.queue.Next())
		}
		if cut := f.cut(a, b); latest-cut > 4*lag {
			t.Fatalf("at tick %d they last met at %d", latest, cut)
		}
	}
	f.work()
}
