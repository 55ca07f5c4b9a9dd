package admin

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Lag measures, once for each tick, the time from its oldest commit until the node's views have it. What a client sees
// is later by the gap between its patches, and by the network.
type Lag struct {
	histogram prometheus.Histogram

	mu         sync.Mutex
	ticks      int // since the last take
	sum, worst time.Duration
}

// NewLag returns a Lag that has seen no tick.
func NewLag() *Lag {
	return &Lag{histogram: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "levada_lag_seconds",
		Help:    "From the oldest commit of each tick until the views have it. A stall has no ticks.",
		Buckets: []float64{.002, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10, 60},
	})}
}

// Observe takes the lag of one tick.
func (l *Lag) Observe(lag time.Duration) {
	l.histogram.Observe(lag.Seconds())
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ticks, l.sum, l.worst = l.ticks+1, l.sum+lag, max(l.worst, lag)
}

// take sums up the ticks since it was last called. If there were none, the lag is how far the copy is behind.
func (l *Lag) take(behind time.Duration) (mean, worst time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ticks == 0 {
		return behind, behind
	}
	mean, worst = l.sum/time.Duration(l.ticks), l.worst
	l.ticks, l.sum, l.worst = 0, 0, 0
	return mean, worst
}
