package fetch

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/follow/retry"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/load"
	"github.com/levada-sync/levada/internal/sys/cores"
)

// snapshotPatience is for how long a first copy keeps one snapshot. That keeps Postgres from vacuuming, but spares the mending.
const snapshotPatience = 10 * time.Minute

// copyPostgres replaces the copy by a snapshot, whose version is not a commit, or by a draft, which mending must make exact.
// It goes on from where an earlier call stopped, in this process or another.
func (f *Fetcher) copyPostgres(ctx context.Context, origin store.Origin) (err error) {
	began, earlier := time.Now(), f.config.Copy.Unfinished()
	goesOn := earlier.Origin.Epoch.ID == origin.Epoch.ID && earlier.Origin.History == origin.History
	var loader *load.Loader
	switch {
	case goesOn && earlier.Read:
		loader, err = f.config.Copy.LoadTarget().Finish(earlier)
	case goesOn:
		f.config.Logger.Info("copying from Postgres, from where the last try stopped")
		loader, err = f.readPostgres(ctx, origin, f.config.Copy.LoadTarget().Continue)
	default:
		f.config.Logger.Info("copying from Postgres, once the transactions now open there have ended")
		loader, err = f.readPostgres(ctx, origin, f.config.Copy.Load)
	}
	if loader != nil {
		defer loader.Suspend()
	}
	if err == nil {
		const building = "building the copy's indexes"
		f.config.Logger.Info(building)
		defer retry.NowAndThen(func() { f.config.Logger.Info(building, "percent", int(100*loader.Built())) })()
		err = loader.Commit(ctx)
	}
	if err != nil {
		return fmt.Errorf("copying from Postgres: %w", err)
	}
	debug.FreeOSMemory() // sorting leaves half a gigabyte of garbage, which would linger while the first clients come
	f.postgresCopies.Add(1)
	f.config.Logger.Info("copied from Postgres", "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// readPostgres returns the loader that it has begun, even with an error.
func (f *Fetcher) readPostgres(ctx context.Context, origin store.Origin,
	begin func(store.Origin, uint64) (*load.Loader, error),
) (loader *load.Loader, err error) {
	sinks := make([]*load.Sink, cores.Most())
	draft := &snapshot.Draft{
		Has:      func(t *row.Table, piece string) bool { return loader.Has(t, piece) },
		Done:     func(worker int, t *row.Table, piece string) { sinks[worker].Done(t, piece) },
		Patience: snapshotPatience,
	}
	progress, stop := f.LogProgress("copying from Postgres")
	defer stop()
	_, err = snapshot.Copy(ctx, f.config.Upstream, origin.Epoch.ID, snapshot.CopyOptions{
		Workers: len(sinks), Draft: draft, Progress: progress,
		Begin: func(version uint64, schema *row.Schema) (err error) {
			origin.Epoch.Schema, origin.Horizon = schema, draft.Horizon
			loader, err = begin(origin, version)
			f.config.Began(origin)
			for i := 0; i < len(sinks) && err == nil; i++ {
				sinks[i] = loader.Sink()
			}
			return err
		},
		Sink: func(worker int, t *row.Table, r row.Row) error { return sinks[worker].Add(t, r) },
	})
	if err != nil {
		return loader, err
	} else if draft.Mixed {
		loader.MarkDraft()
	}
	var closing errgroup.Group
	for _, sink := range sinks {
		closing.Go(sink.Close)
	}
	return loader, closing.Wait()
}

// LogProgress says now and then how far a scan of Postgres has come, and what it waits for. The status repeats that.
func (f *Fetcher) LogProgress(message string) (take func(snapshot.Progress), stop func()) {
	var latest atomic.Pointer[snapshot.Progress]
	latest.Store(new(snapshot.Progress))
	take = func(p snapshot.Progress) { f.postgresRows.Add(p.Rows - latest.Swap(&p).Rows) }
	return take, retry.NowAndThen(func() {
		p := latest.Load()
		facts := []any{"rows", p.Rows, "percent", 100 * p.Bytes / max(p.TotalBytes, 1)}
		if p.Awaited != "" {
			facts = append(facts, "waiting_for", p.Awaited)
		}
		f.config.Logger.Info(message, facts...)
	})
}
