package views

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

func TestAViewStaysThawedOnlyWhileItIsBusy(t *testing.T) {
	f := newFixture(t)
	r, posts := f.board(1), 0
	f.work()
	isThawedAfter := func(idleTicks int) bool {
		for range idleTicks {
			f.commit()
		}
		posts++
		tick := f.commit(f.post(posts, 1))
		f.work()
		f.expect("rows", r.rowsAt(tick), posts)
		return r.body.running != nil
	}
	f.expect("thawed after a first change, after a much later one, after two close together, and after a long rest",
		[]bool{isThawedAfter(0), isThawedAfter(2 * busyTicks.Value()), isThawedAfter(busyTicks.Value() / 2), isThawedAfter(2 * ticksPerSweep)},
		[]bool{false, false, true, false})
}

func TestAnUpdateThatMovesNoRowLeavesItsViewsFrozen(t *testing.T) {
	f := newFixture(t)
	r := f.open(`["id", "<", 10]`)
	for id := range 3 {
		f.work()
		f.commit(f.post(id, 1))
	}
	f.work()
	f.expect("thawed by inserts", r.body.running != nil, true)
	for board := range 2 * busyTicks.Value() {
		tick := f.commit(storetest.IntOp(row.Update, f.table, 1, 100+board))
		f.work()
		set, _ := r.Rows(tick)
		found := set.Find(f.table.ID, f.table.AppendKey(nil, f.post(1, 0).Row))
		f.expect("rows, and the new value", []int64{int64(set.Len()), found.Cells().Cell(1).Int()}, []int{3, 100 + board})
		f.expect("thawed", r.body.running != nil, board < busyTicks.Value())
	}
}
