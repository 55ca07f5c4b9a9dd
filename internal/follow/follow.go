// Package follow keeps a node's copy current, and gives its ticks to a Sink.
//
// It owns the data folder, and makes sure that the folder, the log and the database belong together. It then decides which of
// its parts the copy needs: fetch gets a new copy, apply turns the log into ticks, and mend takes the copy over a gap in the log.
// Run belongs to one goroutine. The other methods are for any, unless they say otherwise.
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
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/follow/apply"
	"github.com/levada-sync/levada/internal/follow/feed"
	"github.com/levada-sync/levada/internal/follow/fetch"
	"github.com/levada-sync/levada/internal/follow/mend"
	"github.com/levada-sync/levada/internal/follow/peer"
	"github.com/levada-sync/levada/internal/follow/retry"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/phases"
)

// Config is what a Follower needs.
type Config struct {
	Dir      string
	Upstream *pg.DB
	// Installation is that of Upstream; by default, one that knows nothing yet.
	Installation *install.Installation

	Log    *changelog.Log
	Memory int64 // as for store.OpenWithin

	PeerListen    string        // where other nodes fetch checkpoints; none if empty
	PeerAdvertise string        // how they reach that, if not by this machine's own address
	PeerName      string        // as peer.Config.Name
	Secret        string        // the cluster secret
	TLS           *tls.Config   // for both ends of a transfer; nil for none
	Strain        func() Strain // if set, slows what is given to another node
	Idle          func() bool   // if set, reports that slowing it would protect fewer clients than it delays

	// Pace, if set, takes when a whole tick was begun, and returns when the next is wanted.
	Pace func(began time.Time)
	// Confirm is as in apply.Config.
	Confirm func(ctx context.Context, history uint64) error

	// Identified, if set, is told the installation's secrets before each series of ticks. A restore can bring others.
	Identified func(install.Identity)
	// CaughtUp, if set, is called before each series of ticks, once the copy is known to be of this database.
	CaughtUp func()

	Logger *slog.Logger
}

var (
	// ErrWrongDatabase means that the data folder holds a copy of another database.
	ErrWrongDatabase = errors.New("the data folder holds a copy of another database: " +
		"correct --upstream or --data, or, if that database is gone for good, empty the folder; " +
		"if this one was restored from its backup, run levada resume first")
	// ErrNewEpoch is the reason for Sink.End when Postgres has begun another epoch.
	ErrNewEpoch = feed.ErrNewEpoch
)

// The types of the parts that callers meet.
type (
	Sink    = apply.Sink
	History = apply.History
	Strain  = fetch.Strain
)

// Follower owns a data folder.
type Follower struct {
	*apply.Progress

	config Config
	logger *slog.Logger
	copy   *store.Store
	last   *lastSchema
	logOf  string // the database against which the log has been checked
	gaps   atomic.Int64

	peers   *peer.Endpoint
	giver   *fetch.Giver
	fetcher *fetch.Fetcher
	mender  *mend.Mender

	mu        sync.Mutex
	interrupt context.CancelCauseFunc // ends the series of ticks, if there is one
}

// Open locks the data folder and listens for other nodes.
func Open(config Config) (_ *Follower, err error) {
	config.Installation = cmp.Or(config.Installation, install.New(config.Upstream))
	f := &Follower{config: config, logger: cmp.Or(config.Logger, slog.Default()), Progress: apply.NewProgress()}
	if f.copy, err = store.OpenWithin(config.Dir, config.Memory); err != nil {
		return nil, err
	}
	f.last = openLastSchema(f.beside(".schema"), f.copy, f.logger)
	f.peers, err = peer.Open(peer.Config{
		Listen: config.PeerListen, Advertise: config.PeerAdvertise, Name: config.PeerName,
		Secret: config.Secret, TLS: config.TLS, Bus: config.Log.Bus, Logger: f.logger,
	})
	if err != nil {
		f.copy.Close()
		return nil, err
	}
	f.fetcher = fetch.New(fetch.Config{
		Dir: config.Dir, Copy: f.copy, Upstream: config.Upstream, Log: config.Log, Peers: f.peers, Logger: f.logger,
		Began: f.last.note, Took: func(history, horizon uint64) { f.mender.Fetched(history, horizon) },
	})
	var giving, mending error
	f.giver, giving = fetch.NewGiver(fetch.GiverConfig{
		Copy: f.copy, Peers: f.peers, History: func() uint64 { return f.History().ID }, Damaged: f.ReportDamage,
		Strain: config.Strain, Idle: config.Idle, Logger: f.logger,
	})
	f.mender, mending = mend.New(mend.Config{
		Dir: config.Dir, Copy: f.copy, Upstream: config.Upstream, Log: config.Log, Peers: f.peers, Fetcher: f.fetcher, Logger: f.logger,
	})
	if err = cmp.Or(giving, mending); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// Close saves the copy and unlocks the folder. Run must have returned.
func (f *Follower) Close() error {
	f.giver.Close()
	f.peers.Close()
	f.mender.Close()
	return f.copy.Close()
}

// Want says which indexes to build in the copy, as store.Store.Want does.
func (f *Follower) Want(specs []store.IndexSpec) { f.copy.Want(specs) }

// IndexStatus reports on those indexes, as store.Store.IndexStatus does.
func (f *Follower) IndexStatus() []store.IndexStatus { return f.copy.IndexStatus() }

// PeerRoutes takes what else is to be served at Config.PeerListen.
func (f *Follower) PeerRoutes() *http.ServeMux { return f.peers.Routes }

// PeerURL returns where other nodes reach Config.PeerListen, or "" if there is none.
func (f *Follower) PeerURL() string { return f.peers.URL }

// Mending is mend.Mender.Mending.
func (f *Follower) Mending() bool { return f.mender.Mending() }

// GapEnd is mend.Mender.GapEnd.
func (f *Follower) GapEnd() uint64 { return f.mender.GapEnd() }

// ReportDamage takes the error of a failed read of the copy, which is then replaced. It does not wait.
func (f *Follower) ReportDamage(err error) { f.Restart(fmt.Errorf("%w: %w", store.ErrDamaged, err)) }

// Restart ends the sink's series of ticks for a reason, and begins another after a pause. It does not wait.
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
	for _, part := range []func() map[string]int64{f.config.Log.Stats, f.Progress.Stats, f.fetcher.Stats, f.mender.Stats} {
		maps.Copy(stats, part())
	}
	stats["log_gaps"] = f.gaps.Load()
	return stats
}

// Run feeds the sink until the context ends, and then ends its series of ticks and returns nil. It outlasts every
// failure, and returns an error only if the folder, the log and the database do not belong together.
func (f *Follower) Run(ctx context.Context, sink Sink) error {
	var defect error // what is wrong with the copy, though the store takes it for whole
	root := ctx
	for pause := (retry.Backoff{Most: retry.MostPause}); ; {
		current, err := f.awaitPostgres(ctx)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		phases.End(ctx, "epoch")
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
		ctx = phases.With(root, phases.Start())
		f.logger.Warn("stopped following the log; starting again", "reason", err)
		if served > retry.MostPause || errors.Is(err, ErrNewEpoch) {
			pause.Reset()
		}
		if !pause.Wait(ctx) {
			return nil
		}
	}
}

// follow makes one series of ticks, if it gets so far, and says how long that lasted and why it ended.
func (f *Follower) follow(ctx context.Context, current *postgresState, defect *error, sink Sink) (time.Duration, error) {
	releaseCopyLock := func() {}
	if why := f.whyReplace(current, *defect); why != nil {
		f.logger.Info("this node needs a new copy", "reason", why)
		f.last.note(f.copy.Origin())
		forked, err := false, f.recallColumns(ctx, current)
		if err == nil && f.copy.Err() == nil && !errors.Is(why, store.ErrDamaged) {
			forked, err = f.mender.Fork(ctx, current.origin, f.History().ID)
		}
		if err == nil && !forked {
			releaseCopyLock, err = f.fetcher.Replace(ctx, current.origin, current.secret, why)
		}
		if err != nil {
			return 0, err
		}
		*defect = nil
		phases.End(ctx, "new_copy")
	}
	defer releaseCopyLock()

	ctx, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	t := f.startTicker(current)
	defer t.Close()
	first, err := t.CatchUp(ctx)
	if err != nil {
		return 0, err
	}
	f.dropEarlierFiles()
	f.config.Installation.FollowedHere()
	if f.config.CaughtUp != nil {
		f.config.CaughtUp()
	}
	if f.peers.URL != "" {
		defer f.giver.Offer(current.origin.Epoch.ID, current.secret)()
		defer time.AfterFunc(fetch.LockLinger, releaseCopyLock).Stop()
	} else {
		releaseCopyLock()
	}

	f.mu.Lock()
	f.interrupt = interrupt
	f.mu.Unlock()
	began := time.Now()
	sink.Begin(f.copy.Origin().Epoch, first)
	err = t.Run(ctx, sink)
	interrupt(nil)
	sink.End(err)
	return time.Since(began), err
}

func (f *Follower) startTicker(current *postgresState) *apply.Ticker {
	f.last.note(f.copy.Origin())
	return apply.Start(apply.Config{
		Feed:   &feed.Feed{Upstream: f.config.Upstream, Log: f.config.Log, Copy: f.copy, Epoch: current.origin.Epoch.ID, Dir: f.config.Dir},
		Mender: f.mender, Progress: f.Progress, Pace: f.config.Pace, Confirm: f.config.Confirm, Logger: f.logger,
		History: current.origin.History, Known: f.shownIn(), Ledger: current.ledger, Secret: current.secret,
		Migrated: func(schema *row.Schema) {
			if f.last.misleadsAbout(schema) {
				f.last.note(f.copy.Origin())
			}
		},
	})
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
		return apply.ErrUnproven
	}
	return nil
}
