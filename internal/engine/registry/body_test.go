package registry

import "testing"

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
		[]bool{isThawedAfter(0), isThawedAfter(2 * busyTicks), isThawedAfter(busyTicks / 2), isThawedAfter(2 * ticksPerSweep)},
		[]bool{false, false, true, false})
}
