package warm

import (
	"testing"
	"time"
)

func TestACopyThatKeepsBeingEvictedIsSeldomRecalled(t *testing.T) {
	var gate reloadBackoff
	now := time.Unix(0, 0)
	recallsIn := func(span time.Duration, wanted bool) (n int) {
		for end := now.Add(span); now.Before(end); now = now.Add(reviewEvery) {
			if gate.opens(now, wanted) {
				gate.reloaded(now)
				n++
			}
		}
		return n
	}
	if n := recallsIn(leastReloadWait, true); n != 0 {
		t.Errorf("%d recalls at once", n)
	}
	if n := recallsIn(24*time.Hour, true); n < 24 || n > 35 {
		t.Errorf("%d recalls in a day", n)
	}
	if n := recallsIn(2*time.Hour, false) + recallsIn(2*leastReloadWait, true); n != 1 {
		t.Errorf("%d recalls after a quiet time", n)
	}
}
