// Package readers loads the log with many readers, each of which connects, decodes and fills gaps as a node does, but
// keeps no copy. It shows how many nodes a log can feed without a machine for each.
//
// Run starts a goroutine for each reader, which shares nothing until it has ended.
package readers

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/lab/measure"
)

const (
	clockReadings = 5
	// overlap is how far past the end a reader goes on, since commits are not quite in the order of their timestamps.
	overlap  = time.Second
	patience = time.Minute // for the slowest reader to reach the end
)

// Config describes a run.
type Config struct {
	Log      changelog.Config
	Upstream *pg.DB // for the epoch, the first version and the clock
	Readers  int
	Warmup   time.Duration
	Measured time.Duration
}

// Result is what all the readers saw of the commits that were made in the measured time.
type Result struct {
	Commits    int               // that each reader got, heartbeats included
	Waits      measure.Histogram // from each commit to each reader
	Stats      map[string]int64  // of their logs, added up, with the warm-up
	ClockDoubt time.Duration
}

// seen is one reader's account.
type seen struct {
	commits int
	digest  uint64 // of their versions and sizes, in order
	waits   measure.Histogram
	stats   map[string]int64
}

type run struct {
	Config
	clock    *measure.Clock
	epoch    string
	version  uint64
	from, to time.Time
}

// Run fails unless every reader got the same commits in the same order.
func Run(ctx context.Context, config Config) (*Result, error) {
	r := &run{Config: config, clock: measure.NewClock()}
	if err := r.locate(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, r.Warmup+r.Measured+patience,
		fmt.Errorf("a reader was still short of the end %v after it", patience))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	all := make([]seen, r.Readers)
	for i := range all {
		group.Go(func() error { return r.read(ctx, &all[i]) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result := &Result{Commits: all[0].commits, Stats: map[string]int64{}, ClockDoubt: r.clock.Doubt()}
	for i, s := range all {
		if s.commits != result.Commits || s.digest != all[0].digest {
			return nil, fmt.Errorf("reader %d got %d commits, which are not reader 0's %d", i, s.commits, result.Commits)
		}
		result.Waits.Merge(&s.waits)
		for name, count := range s.stats {
			result.Stats[name] += count
		}
	}
	return result, nil
}

func (r *run) locate(ctx context.Context) error {
	epoch, err := epochs.Current(ctx, r.Upstream)
	if err != nil {
		return err
	}
	r.epoch = epoch.ID
	for range clockReadings {
		asked := time.Now()
		now, err := r.Upstream.Now(ctx)
		if err != nil {
			return err
		}
		r.clock.Adjust(asked, time.Now(), measure.Time(now.Clock.UnixMicro()), 0)
		r.version, r.from = now.Position, now.Clock.Add(r.Warmup)
	}
	r.to = r.from.Add(r.Measured)
	return nil
}

func (r *run) read(ctx context.Context, s *seen) error {
	log, err := changelog.Connect(r.Log)
	if err != nil {
		return err
	}
	defer log.Close()
	spool, err := os.MkdirTemp("", "levada-reader-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(spool)
	reader := log.Read(r.epoch, r.version, time.Time{}, spool)
	defer reader.Close()
	for {
		pieces, err := reader.Next(ctx)
		if err != nil {
			return fmt.Errorf("%w, with %d commits and %v", err, s.commits, log.Stats())
		}
		now := r.clock.Now()
		for _, t := range pieces {
			if t.Time.After(r.to.Add(overlap)) {
				s.stats = log.Stats()
				return nil
			} else if !t.More && !t.Time.Before(r.from) && t.Time.Before(r.to) {
				s.commits, s.digest = s.commits+1, (s.digest*31+t.Version)*31+uint64(len(t.Ops))
				s.waits.Add(now.MS(measure.Time(t.Time.UnixMicro())), 1)
			}
		}
	}
}
