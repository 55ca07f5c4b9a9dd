// Package measure holds what a run counts, in forms that add up across machines: histograms and counts for each
// second, on one clock.
//
// Any goroutine may use a Tally, through its methods, and a Clock. The rest is plain data.
package measure

import "math"

// A bucket is 2.2% wider than the one before, and the first ends at leastMS.
const (
	bucketsForDoubling = 32
	leastMS            = 0.25
)

// Histogram counts waits in milliseconds. The zero value is empty.
type Histogram struct {
	Buckets []uint64
	Count   uint64
	Max     float64
}

// Edge returns the longest wait that a bucket holds.
func Edge(bucket int) float64 { return leastMS * math.Exp2(float64(bucket)/bucketsForDoubling) }

// Add counts n equal waits.
func (h *Histogram) Add(ms float64, n uint64) {
	if n == 0 {
		return
	}
	bucket := int(math.Ceil(bucketsForDoubling * math.Log2(max(ms, leastMS)/leastMS)))
	h.grow(bucket + 1)
	h.Buckets[bucket] += n
	h.Count, h.Max = h.Count+n, max(h.Max, ms)
}

func (h *Histogram) grow(buckets int) {
	h.Buckets = append(h.Buckets, make([]uint64, max(0, buckets-len(h.Buckets)))...)
}

// Merge adds the waits of another histogram, which may be nil.
func (h *Histogram) Merge(other *Histogram) {
	if other == nil {
		return
	}
	h.grow(len(other.Buckets))
	for bucket, n := range other.Buckets {
		h.Buckets[bucket] += n
	}
	h.Count, h.Max = h.Count+other.Count, max(h.Max, other.Max)
}

// Quantile returns a wait that at least this share of all did not exceed. It errs upward, by less than a bucket.
func (h *Histogram) Quantile(share float64) float64 {
	rank, seen := uint64(math.Ceil(share*float64(h.Count))), uint64(0)
	for bucket, n := range h.Buckets {
		if seen += n; seen >= rank && n > 0 {
			return min(Edge(bucket), h.Max)
		}
	}
	return h.Max
}
