// Package follow keeps a node's copy current, and gives its ticks to a Sink.
//
// It continues from the disk when it can. Otherwise it takes a checkpoint from another node, or a copy from Postgres.
// A repair brings the copy up to date wherever the log cannot: after a lost slot, within the same run of ticks, and after a
// first copy or a fetch that was interrupted or took long.
// A Sink sees a copy only after it has caught up, and only at versions that are commits. While Postgres or the log is
// down, ticks merely stop. Run belongs to one goroutine; Behind, Outdated, History, ReportDamage and Stats are for any.
package follow

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/store"
)

// Config is what a Follower needs.
type Config struct {
	Dir      string
	Upstream *upstream.DB
	Log      *changelog.Log
	Memory   int64 // as for store.OpenWithin

	PeerListen    string                  // where other nodes fetch checkpoints; none if empty
	PeerAdvertise string                  // how they reach that, if not by this machine's own address
	PeerRoutes    map[string]http.Handler // what else is served there, by path
	Secret        string                  // the cluster secret
	TLS           *tls.Config             // for both ends of a transfer; nil for none
	Strain        func() Strain           // if set, slows what is given to another node
	Idle          func() bool             // if set, reports that slowing it would protect fewer clients than it holds up

	// Pace, if set, takes when a whole tick was begun, and returns when the next is wanted.
	Pace func(began time.Time)

	// Identified, if set, is told the installation's secrets before each run of ticks. A restore can bring others.
	Identified func(upstream.Identity)
	// CaughtUp, if set, is called before each run of ticks, once the copy is known to be of this database.
	CaughtUp func()

	Logger *slog.Logger
}

var (
	// ErrWrongDatabase means that the data folder holds a copy of another database.
	ErrWrongDatabase = errors.New("the data folder holds a copy of another database: " +
		"correct --upstream or --data, or, if that database is gone for good, empty the folder; " +
		"if this one was restored from its backup, run levada resume first")
	// ErrNewEpoch is the reason for Sink.End when Postgres has begun another epoch.
	ErrNewEpoch = errors.New("a new epoch has begun")

	errUnproven = errors.New("the copy has not got past its snapshot, and Postgres may have been restored since")
)

// Follower owns a data folder.
type Follower struct {
	config           Config
	logger           *slog.Logger
	copy             *store.Store
	last             *lastSchema
	checkpointServer *checkpointServer // nil without PeerListen
	clock            clock
	arrival          *arrival // nil once the copy has caught up
	logOf            string   // the database against which the log has been checked

	mu        sync.Mutex
	interrupt context.CancelCauseFunc // ends the run of ticks, if there is one

	history  atomic.Pointer[History]
	outdated atomic.Pointer[finding]

	version, applied, postgresCopies, checkpoints, gaps, repairs, postgresScans, postgresRows atomic.Int64

	repairing atomic.Bool
	gapEnd    atomic.Uint64
}

// Open locks the data folder and listens for other nodes.
func Open(config Config) (*Follower, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	f := &Follower{config: config, logger: config.Logger, clock: clock{start: time.Now()}}
	var err error
	if f.copy, err = store.OpenWithin(config.Dir, config.Memory); err != nil {
		return nil, err
	}
	f.last = openLastSchema(filepath.Clean(config.Dir)+".schema", f.copy, f.logger)
	if config.PeerListen != "" && config.TLS != nil && len(config.TLS.Certificates) == 0 {
		f.logger.Warn("with --tls-ca and no --tls-cert this node offers no checkpoint, so new nodes copy from Postgres")
	} else if config.PeerListen != "" {
		if f.checkpointServer, err = startCheckpointServer(f); err != nil {
			f.copy.Close()
			return nil, err
		}
	}
	return f, nil
}

// Close saves the copy and unlocks the folder. Run must have returned.
func (f *Follower) Close() error {
	if f.checkpointServer != nil {
		f.checkpointServer.close()
	}
	return f.copy.Close()
}

// Want says which indexes to build in the copy, as store.Store.Want does.
func (f *Follower) Want(specs []store.IndexSpec) { f.copy.Want(specs) }

// IndexStatus reports on those indexes, as store.Store.IndexStatus does.
func (f *Follower) IndexStatus() []store.IndexStatus { return f.copy.IndexStatus() }

// PeerURL returns where other nodes reach Config.PeerListen, or "" if there is none.
func (f *Follower) PeerURL() string {
	if f.checkpointServer == nil {
		return ""
	}
	return f.checkpointServer.url
}

// Behind returns the age of the copy's latest commit. In a quiet database that is up to one heartbeat.
func (f *Follower) Behind() time.Duration { return f.clock.behind(time.Now()) }

// History says when the versions in a copy can be compared with a version that came from elsewhere.
type History struct {
	// ID names one run of the Postgres server. The versions that nodes reach under one ID are all in one line of commits.
	// Under two IDs they may not be, because Postgres may have been restored in between.
	ID uint64
	// Loaded is the version at which the copy was taken from Postgres. It does not know when a row changed before that.
	Loaded uint64
	// Ledger is the one that the copy is of, as upstream.LedgerSQL names it.
	Ledger uint32
	// Line is the copy's, as in row.Transaction. Its fence has reached every version of this run of ticks, so it holds for a
	// client that lags too. It alone changes while Postgres runs on.
	Line string
}

// History returns the copy's. It changes before the Sink gets the first tick that it is about.
func (f *Follower) History() History { return *cmp.Or(f.history.Load(), new(History)) }

// Age returns how long ago a commit was made, given its time by Postgres's clock.
func (f *Follower) Age(commit time.Time) time.Duration { return f.clock.age(commit, time.Now()) }

// ReportDamage takes the error of a failed read of the copy, which is then replaced. It does not wait.
func (f *Follower) ReportDamage(err error) { f.Restart(fmt.Errorf("%w: %w", store.ErrDamaged, err)) }

// Restart ends the sink's run of ticks for a reason, and begins another after a pause. It does not wait.
func (f *Follower) Restart(reason error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.interrupt != nil {
		f.interrupt(reason)
	}
}

// Stats returns counters for the operator.
func (f *Follower) Stats() map[string]int64 {
	stats := f.copy.Stats()
	maps.Copy(stats, f.config.Log.Stats())
	maps.Copy(stats, map[string]int64{
		"copy_version": f.version.Load(), "copy_ticks": f.applied.Load(), "behind_ms": f.Behind().Milliseconds(),
		"log_gaps":        f.gaps.Load(),
		"postgres_copies": f.postgresCopies.Load(), "checkpoints_taken": f.checkpoints.Load(),
		"copy_repairs": f.repairs.Load(), "postgres_scans": f.postgresScans.Load(), "postgres_rows": f.postgresRows.Load(),
	})
	return stats
}

// Run feeds the sink until the context ends, and then ends its run of ticks and returns nil. It outlasts every
// failure, and returns an error only if the folder, the log and the database do not belong together.
func (f *Follower) Run(ctx context.Context, sink Sink) error {
	var defect error // what is wrong with the copy, though the store takes it for whole
	for pause := (backoff{most: mostPause}); ; {
		current, err := f.awaitPostgres(ctx)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		served, err := f.follow(ctx, current, &defect, sink)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, changelog.ErrGap):
			f.gaps.Add(1)
			defect = err
		case errors.Is(err, store.ErrDamaged):
			defect = err
		}
		f.logger.Warn("stopped following the log; starting again", "reason", err)
		if served > mostPause || errors.Is(err, ErrNewEpoch) {
			pause.reset()
		}
		if !pause.wait(ctx) {
			return nil
		}
	}
}

// follow makes one run of ticks, if it gets so far, and says how long that lasted and why it ended.
func (f *Follower) follow(ctx context.Context, current *postgresState, defect *error, sink Sink) (time.Duration, error) {
	releaseCopyLock := func() {}
	if why := f.whyReplace(current, *defect); why != nil {
		f.logger.Info("this node needs a new copy", "reason", why)
		f.last.note(f.copy.Origin())
		forked, err := false, f.recallColumns(ctx, current)
		if err == nil && f.copy.Err() == nil && !errors.Is(why, store.ErrDamaged) {
			forked, err = f.fork(ctx, current)
		}
		if err == nil && !forked {
			releaseCopyLock, err = f.replace(ctx, current, why)
		}
		if err != nil {
			return 0, err
		}
		*defect = nil
	}
	defer releaseCopyLock()

	ctx, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	t := f.startTicker(current)
	defer t.close()
	defer f.repairing.Store(false)
	defer f.gapEnd.Store(0)
	if err := t.settleDraft(ctx); err != nil {
		return 0, err
	}
	first, err := t.catchUp(ctx)
	if err != nil {
		return 0, err
	}
	f.arrival = nil
	f.config.Upstream.Installation.FollowedHere()
	if f.config.CaughtUp != nil {
		f.config.CaughtUp()
	}
	if f.checkpointServer != nil {
		defer f.checkpointServer.open(current.origin.Epoch.ID, current.secret, f.config.Secret)()
		defer time.AfterFunc(copyLockLinger, releaseCopyLock).Stop()
	} else {
		releaseCopyLock()
	}

	f.mu.Lock()
	f.interrupt = interrupt
	f.mu.Unlock()
	began := time.Now()
	sink.Begin(f.copy.Origin().Epoch, first)
	var watching sync.WaitGroup
	watching.Go(func() { t.watchStall(ctx) })
	defer watching.Wait()
	err = t.feed(ctx, sink)
	interrupt(nil)
	sink.End(err)
	return time.Since(began), err
}

func (f *Follower) whyReplace(current *postgresState, defect error) error {
	if err := cmp.Or(f.copy.Err(), defect); err != nil {
		return err
	}
	if f.copy.Origin().Epoch.ID != current.origin.Epoch.ID {
		return ErrNewEpoch
	}
	// The log can show that it continues a commit, but nothing in it names a snapshot.
	if f.copy.Committed().IsZero() && f.copy.Origin().History != current.origin.History {
		return errUnproven
	}
	return nil
}
