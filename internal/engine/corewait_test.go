package engine

import (
	"testing"
	"time"
)

func TestTimeSpentWaitingForACoreIsNotWork(t *testing.T) {
	var now, ran, waited time.Duration
	w := coreWait{times: func() (_, _ time.Duration) { return ran, waited }}
	for _, c := range []struct {
		passed, ran, waited time.Duration
		want                float64
	}{
		{reviewEvery, 9, 1, 0}, // the first reading
		{reviewEvery, 3, 1, 0.75},
		{reviewEvery, 0, 0, 1},
		{time.Minute, 9, 1, 0},
	} {
		now, ran, waited = now+c.passed, ran+c.ran, waited+c.waited
		if got := w.ranShare(now); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestALoopWhoseRoundsSpanReviewsIsSeenToBeBusy(t *testing.T) {
	var busy share
	for review := range 100 {
		used := time.Duration(0)
		if review%3 == 0 {
			used = 3 * reviewEvery
		}
		busy.add(int64(used), reviewEvery)
	}
	if got := busy.get(); got < 0.99 {
		t.Errorf("it seems busy for %.2f of the time", got)
	}
}
