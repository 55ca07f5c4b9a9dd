package tail

import (
	"testing"
	"time"
)

func TestALineEndsWithItsAgeOrWhenTheClockIsSet(t *testing.T) {
	for _, c := range []struct {
		monotonic, wall time.Duration
		want            bool
	}{
		{lineAge - 1, lineAge - 1, true},
		{time.Second, time.Second + time.Millisecond, true},
		{lineAge, lineAge, false},
		{time.Second, 10 * time.Second, false},
		{10 * time.Second, time.Second, false},
	} {
		if isYoung(c.monotonic, c.wall) != c.want {
			t.Errorf("%+v", c)
		}
	}
	drawn := time.Now()
	if idle := drawLine("g", 1, true, drawn); !idle.carries(false, drawn.Add(1000*lineAge)) {
		t.Error("heartbeats alone add rows to levada.fence")
	}
}
