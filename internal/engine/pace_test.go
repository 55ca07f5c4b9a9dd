package engine

import (
	"testing"
	"time"
)

func TestAUserWaitsOnlyForWhatItCompiledBeyondItsBurst(t *testing.T) {
	var p pacer
	now := time.Now()
	for _, c := range []struct {
		after, spent, wait time.Duration
		user               string
	}{
		{0, time.Second, 0, "greedy"},
		{0, 20 * time.Millisecond, time.Second, "greedy"},
		{0, 20 * time.Millisecond, 0, "modest"},
		{time.Second, 40 * time.Millisecond, 2 * time.Second, "greedy"},
		{time.Hour, time.Second, 0, "another"},
	} {
		now = now.Add(c.after)
		if wait := max(0, p.bill(now, c.user, c.spent)); wait != c.wait {
			t.Errorf("%+v: waits %v", c, wait)
		}
	}
	if len(p.paid) != 1 {
		t.Errorf("%d users are remembered", len(p.paid))
	}
}
