package took

import (
	"maps"
	"testing"
	"time"
)

func TestEachTimeIsInOneBucket(t *testing.T) {
	var h Histogram
	for _, d := range []time.Duration{-time.Second, time.Millisecond, 1001 * time.Microsecond, 2 * time.Millisecond, time.Minute} {
		h.Add(d)
	}
	got := map[string]int64{}
	h.Report(got, "x")
	want := map[string]int64{"took_x_to_1ms": 2, "took_x_to_2ms": 2, "took_x_longer": 1, "took_x_count": 5, "took_x_us": 60_004_001}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
