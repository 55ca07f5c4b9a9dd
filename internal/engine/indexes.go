package engine

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// indexes passes on to the store which indexes the views have shown a need for. It outlasts each run of ticks, so a copy
// that is taken afresh gets the same ones. Only the follower's goroutine calls it.
type indexes struct {
	advisor access.Advisor
	want    func([]store.IndexSpec)
	log     *slog.Logger

	news     atomic.Bool // the advisor wants a further index
	started  time.Time
	reviewed time.Duration
	wanted   []string
}

func newIndexes(config Config) *indexes {
	x := &indexes{want: config.Want, log: config.Log, started: time.Now()}
	x.advisor.Wake = func() { x.news.Store(true) }
	return x
}

// review follows each tick.
func (x *indexes) review(schema *row.Schema) {
	const reviewEvery = time.Minute
	now := time.Since(x.started)
	if x.want == nil || !x.news.Swap(false) && now-x.reviewed < reviewEvery {
		return
	}
	x.reviewed = now
	specs := x.advisor.Wanted(now, schema)
	names := make([]string, len(specs))
	for i, spec := range specs {
		if names[i] = spec.String(); !slices.Contains(x.wanted, names[i]) {
			x.log.Info("building an index in this node's copy, since queries read much more without it", "index", names[i])
		}
	}
	if !slices.Equal(names, x.wanted) {
		x.wanted = names
		x.want(specs)
	}
}
