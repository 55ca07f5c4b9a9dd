package engine

import (
	"testing"
	"time"
)

func TestTheGapFollowsThePatchesAndForgetsThem(t *testing.T) {
	var g gap
	var now time.Duration
	var patches int64
	run := func(perSecond int64) (latest time.Duration) {
		for range 6000 {
			now, patches = now+10*time.Millisecond, patches+perSecond/100
			latest = g.after(now, patches)
		}
		return latest.Round(time.Millisecond)
	}
	for _, step := range []struct {
		perSecond int64
		want      time.Duration
	}{{1000, leastGap}, {12_000, 24 * time.Millisecond}, {90_000, mostGap}, {0, leastGap}} {
		if got := run(step.perSecond); got != step.want {
			t.Errorf("at %d patches a second the gap is %v, not %v", step.perSecond, got, step.want)
		}
	}
}
