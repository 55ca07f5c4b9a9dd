package groups

import (
	"testing"
	"time"
)

func TestAWaitForAViewCountsFromWhenThePatchWasDueUnlessTheSocketPutItOff(t *testing.T) {
	const due, now = time.Second, 3 * time.Second
	for _, busy := range []bool{false, true} {
		var timer patchTimer
		timer.dueBy(2 * due)
		timer.dueBy(due)
		want := due
		if busy {
			timer.pausedBySocket()
			want = now
		}
		if !timer.pausedByView(now) || timer.pausedByView(2*now) {
			t.Error("the wait did not begin exactly once")
		}
		if since, what := timer.wait(2 * now); since != want || what != forRepair {
			t.Errorf("with a busy socket: %v; it has waited since %v for %s", busy, since, what)
		}
		timer.taken(true)
		if since, _ := timer.wait(2 * now); since != 0 {
			t.Errorf("after its patch, it has waited since %v", since)
		}
	}
}
