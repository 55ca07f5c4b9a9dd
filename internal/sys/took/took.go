// Package took counts how long one step of a commit's or a client's way has taken, for a node's /stats. Any goroutine may use it.
package took

import (
	"strconv"
	"sync/atomic"
	"time"
)

// bounds are the buckets' upper ends, in milliseconds.
var bounds = [...]time.Duration{
	1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 70, 100, 150, 200, 300, 400, 500, 700, 1000, 1500, 2000, 3000, 5000, 10000,
}

// Histogram only grows, so the difference of two reports describes the time between them. The zero Histogram is empty.
type Histogram struct {
	sum     atomic.Int64 // microseconds
	buckets [len(bounds) + 1]atomic.Int64
}

// Add counts one time. A negative one counts as none.
func (h *Histogram) Add(took time.Duration) {
	i := 0
	for i < len(bounds) && took > bounds[i]*time.Millisecond {
		i++
	}
	h.sum.Add(max(took, 0).Microseconds())
	h.buckets[i].Add(1)
}

// Report adds the counters took_NAME_count and took_NAME_us. Each bucket that is not empty adds took_NAME_to_Nms, which counts the
// times above the bucket before it and up to N, or took_NAME_longer.
func (h *Histogram) Report(stats map[string]int64, name string) {
	prefix, count := "took_"+name, int64(0)
	for i := range h.buckets {
		n := h.buckets[i].Load()
		switch count += n; {
		case n == 0:
		case i == len(bounds):
			stats[prefix+"_longer"] = n
		default:
			stats[prefix+"_to_"+strconv.Itoa(int(bounds[i]))+"ms"] = n
		}
	}
	stats[prefix+"_count"], stats[prefix+"_us"] = count, h.sum.Load()
}
