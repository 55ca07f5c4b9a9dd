package gateway

import (
	"testing"
	"time"
)

func TestTheMachinesDropsSlowSendingForAWhile(t *testing.T) {
	drops, now := int64(1000), time.Now()
	f := overflow{drops: func() int64 { return drops }}
	run := func(length time.Duration, dropped int64) (paused time.Duration) {
		for end := now.Add(length); now.Before(end); now = now.Add(overflowLook) {
			drops += dropped
			paused += f.look(now)
		}
		return paused
	}
	if paused := run(time.Second, 0); paused > 0 || f.slowing > 0 {
		t.Fatal("drops from before the first write slowed it")
	}
	if paused := run(overflowSpan/2, 5); paused == 0 || f.count != 1 || f.slowing > slowingStep {
		t.Fatalf("one overflow paused it for %v, counted %d times, and slowed it by %.2f", paused, f.count, f.slowing)
	}
	if run(time.Minute, 5); f.slowing < mostSlowing-0.01 || f.slowing > mostSlowing {
		t.Fatalf("endless drops slowed it by %.2f", f.slowing)
	}
	if run(slowingDecay*(mostSlowing/slowingStep+1), 0); f.slowing > 0 {
		t.Fatalf("it is still slowed by %.2f", f.slowing)
	}
}
