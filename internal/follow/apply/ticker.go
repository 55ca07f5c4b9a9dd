// Package apply turns the log into ticks of the copy, and gives those to a Sink.
//
// It promises that a Sink sees a copy only after it has caught up, and that a tick without More ends at a commit. Whatever has
// arrived since the last tick becomes the next, so ticks grow with the load instead of queuing up. While Postgres or the log is
// down, ticks merely stop.
//
// A large commit is a pipeline: while one tick of it is applied, the next is fetched and decoded, and Postgres may still be
// sending the rest. If that never comes, the copy goes back to the version before, and the series goes on from there.
//
// A Ticker belongs to one goroutine, and its Progress is for any.
package apply

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/follow/feed"
	"github.com/levada-sync/levada/internal/follow/mend"
	"github.com/levada-sync/levada/internal/follow/retry"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/phases"
)

const (
	caughtUp = time.Second // a round of catching up that takes less than this leaves the copy current
	// A backlog becomes one tick. The wait for each further part is a quarter of how far the copy is behind, and at most this.
	backlogPatience = time.Second

	// A commit older than skewSuspectAge may only look so because a clock was set, so the clocks are compared again.
	skewSuspectAge = time.Second
	compareEvery   = 30 * time.Second
)

// ErrUnproven means that the copy must be replaced, since nothing shows that the log continues it.
var ErrUnproven = errors.New("the copy has not got past its snapshot, and Postgres may have been restored since")

// Config is what a Ticker needs.
type Config struct {
	Feed     *feed.Feed // with the copy; the Ticker moves and closes it
	Mender   *mend.Mender
	Progress *Progress

	History uint64 // of Postgres, as it runs now
	Known   uint64 // an earlier one that had the copy's version, or 0
	Ledger  uint32 // as in a History
	Secret  []byte // the installation's

	// Confirm, if set, gets the history of each commit before that is applied. If it fails, the series ends.
	Confirm  func(ctx context.Context, history uint64) error
	Migrated func(*row.Schema)     // is told of each new schema before the Sink
	Pace     func(began time.Time) // if set, takes when a whole tick was begun, and returns when the next is wanted
	Logger   *slog.Logger
}

// Ticker makes one unbroken series of ticks.
type Ticker struct {
	config   Config
	feed     *feed.Feed
	copy     *store.Store
	progress *Progress

	loaded        uint64            // as in a History
	known         uint64            // a history of Postgres that had the copy's version, or 0
	rest          []row.Transaction // read, and kept from the last tick because of a migration or of its size
	needsRollback bool              // the copy is inside a transaction, or failed to apply one
	stored        []byte            // the configuration of the copy's schema, as row.Schema.Stored
	needsSave     bool              // the copy on the disk may have an earlier one
	migrated      *row.Schema       // the latest of the unfinished commit, if that has had any
	overgrown     []*row.Table      // as in the last tick
	askedToHide   time.Time         // those tables
	compared      time.Time

	ahead        chan portion // is set while the next pieces of a commit are gathered beside a tick
	mayBeEarly   bool         // there is a sink, and no commit has broken off at this version
	undoable     bool         // the copy has early pieces of a commit that has still not all arrived
	startedEarly time.Time
}

// Start begins at the copy's version. The Ticker must be closed.
func Start(config Config) *Ticker {
	origin := config.Feed.Copy.Origin()
	t := &Ticker{
		config: config, feed: config.Feed, copy: config.Feed.Copy, progress: config.Progress,
		known: config.Known, loaded: origin.Loaded, stored: origin.Epoch.Schema.Stored, compared: time.Now(),
	}
	if origin.History == config.History { // Postgres has not restarted since the copy was loaded
		t.known = origin.History
	}
	t.feed.Taken = t.progress.taken
	t.feed.AfterCopy()
	return t
}

// Close drops an unfinished transaction from the copy. It needs every snapshot to have been released.
func (t *Ticker) Close() {
	if t.ahead != nil {
		<-t.ahead // its context has ended
	}
	t.feed.Close()
	t.config.Mender.End()
	if t.needsRollback && t.copy.State() == store.Whole {
		if err := t.copy.Rollback(); err != nil {
			t.config.Logger.Warn("cannot drop an unfinished transaction from the copy", "error", err)
		}
	}
}

// read leaves in t.rest the next transactions. After a lost slot, it first gives those that mend the copy.
func (t *Ticker) read(ctx context.Context) error {
	var p portion
	if t.ahead != nil {
		p, t.ahead = <-t.ahead, nil
	} else {
		p = t.gather(ctx, true, !t.needsRollback, t.mayBeEarly && !t.needsRollback)
	}
	if p.err == nil && t.config.Confirm != nil {
		p.err = t.config.Confirm(ctx, p.history)
	}
	if p.err != nil {
		return p.err
	}
	t.rest, t.known = p.transactions, p.history
	if p.more() {
		ahead := make(chan portion, 1)
		t.ahead = ahead
		go func() { ahead <- t.gather(ctx, false, false, p.early) }()
	}
	first := p.early && !t.undoable
	if t.undoable = p.early; first {
		t.startedEarly = time.Now()
		return t.copy.Savepoint()
	}
	return nil
}

// next waits for transactions and applies them. It also returns when it began to apply them.
func (t *Ticker) next(ctx context.Context) (_ store.Tick, began time.Time, err error) {
	err = t.hideOvergrown(ctx)
	for err == nil && len(t.rest) == 0 {
		err = t.read(ctx)
		switch gap := errors.Is(err, changelog.ErrGap); {
		case !gap && !errors.Is(err, changelog.ErrAbandoned):
		case t.undoable:
			tick, err := t.undo(err)
			return tick, time.Now(), err
		case t.needsRollback:
		case gap:
			err = t.config.Mender.Cross(ctx, err, t.known)
		default:
			t.readAgain()
			err = nil
		}
	}
	if began = time.Now(); err != nil {
		return store.Tick{}, began, err
	}
	tick, err := t.apply()
	t.progress.history.Store(&History{ID: t.known, Loaded: t.loaded, Ledger: t.config.Ledger, Line: t.copy.Line()})
	t.progress.ticks.Add(1)
	t.needsRollback, t.overgrown = err != nil || tick.More, tick.Overgrown
	if err == nil {
		t.saveConfiguration(tick)
	}
	return tick, began, err
}

// readAgain follows a commit that has broken off. Whatever comes next is applied only once it has all arrived.
func (t *Ticker) readAgain() {
	t.feed.AfterCopy()
	t.mayBeEarly = false
}

// undo takes back the early pieces of a commit that has broken off, in a tick of the version before them.
func (t *Ticker) undo(cause error) (store.Tick, error) {
	t.config.Logger.Warn("undoing the start of a large commit, which has broken off", "reason", cause)
	tick, err := t.copy.Undo()
	if err == nil {
		t.needsRollback, t.undoable, t.overgrown = false, false, nil
		t.readAgain()
	}
	return tick, err
}

// hideOvergrown asks Postgres for the migration without which the copy cannot reach another version. It asks again for as long
// as that has not come, since a failover may lose it.
func (t *Ticker) hideOvergrown(ctx context.Context) error {
	if len(t.overgrown) == 0 || time.Since(t.askedToHide) < retry.ProgressEvery {
		return nil
	}
	for _, table := range t.overgrown {
		err := retry.Ask(ctx, t.config.Logger, func(ctx context.Context) error {
			err := snapshot.HideOvergrown(ctx, t.feed.Upstream, t.feed.Epoch, table)
			if errors.Is(err, pg.ErrEpochEnded) {
				return nil // the log will say so
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	t.askedToHide = time.Now()
	return nil
}

func (t *Ticker) apply() (store.Tick, error) {
	transactions, rest := store.Cut(t.rest)
	tick, err := t.copy.Apply(transactions)
	t.rest, tick.Rest = slices.Concat(tick.Rest, rest), nil
	return tick, err
}

// saveConfiguration saves the copy before anybody is shown its first version under other tables or rules. After a crash
// and a restore, only the folder can tell that Postgres has gone back to earlier ones.
func (t *Ticker) saveConfiguration(tick store.Tick) {
	if tick.Schema != nil && !bytes.Equal(tick.Schema.Stored, t.stored) {
		t.stored, t.needsSave = tick.Schema.Stored, true
	}
	if t.migrated = cmp.Or(tick.Schema, t.migrated); t.migrated != nil && !tick.More { // one commit may have hundreds
		t.config.Migrated(t.migrated)
		t.migrated = nil
	}
	if t.needsSave && !tick.More {
		t.needsSave = t.copy.Sync() != nil // a disk that refuses the copy fails the next Apply
	}
}

// CatchUp applies the log up to a commit that was made after the call, and returns the copy as it then stands.
// While that leaves the copy behind, and it is gaining, it goes round again.
func (t *Ticker) CatchUp(ctx context.Context) (store.Tick, error) {
	if err := t.config.Mender.Begin(ctx, t.feed, t.config.Secret, t.known); err != nil {
		return store.Tick{}, err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go t.reportProgress(ctx)
	go func() { stop(t.awaitOtherHistory(ctx)) }()
	for before := time.Duration(1<<63 - 1); ; {
		var target, history uint64
		err := retry.Ask(ctx, t.config.Logger, func(ctx context.Context) (err error) {
			target, history, err = t.walEnd(ctx)
			return err
		})
		if err != nil {
			return store.Tick{}, err
		}
		began := time.Now()
		var tick store.Tick
		for tick.More || tick.Version < target {
			if tick, _, err = t.next(ctx); err != nil {
				return store.Tick{}, err
			}
			tick.Snapshot.Release()
			t.progress.reached(tick)
		}
		// The log and other nodes outlive a restore, so Postgres may have lost what they gave.
		if err := t.feed.CheckCopy(ctx); err != nil {
			return store.Tick{}, err
		} else if t.known != history { // these commits were made before Postgres last started
			continue
		}
		took := time.Since(began)
		if phases.End(ctx, "catch_up"); took < caughtUp || took > before {
			t.config.Logger.Info("the copy is current", "epoch", t.feed.Epoch, "version", tick.Version, "took", phases.Of(ctx))
			t.config.Mender.CaughtUp()
			return store.Tick{Version: tick.Version, Time: tick.Time, Snapshot: t.copy.Snapshot()}, nil
		}
		before = took
	}
}

// awaitOtherHistory ends a wait for a position of one server, which the next may not reach for a long time.
func (t *Ticker) awaitOtherHistory(ctx context.Context) error {
	for retry.Sleep(ctx, retry.ProgressEvery) {
		if _, history, err := t.walEnd(ctx); err == nil && history != t.config.History {
			return errors.New("the database has restarted or failed over while the copy was catching up")
		}
	}
	return nil
}

func (t *Ticker) reportProgress(ctx context.Context) {
	for before := t.progress.ticks.Load(); retry.Sleep(ctx, retry.ProgressEvery); before = t.progress.ticks.Load() {
		if t.progress.ticks.Load() == before {
			t.config.Logger.Warn("waiting for the log; is a tailer running, and with the same --log?")
		} else {
			t.config.Logger.Info("catching up", "behind", t.progress.Behind().Round(time.Second))
		}
	}
}

// Run gives the sink one tick for whatever has arrived, until something fails.
func (t *Ticker) Run(ctx context.Context, sink Sink) error {
	ctx, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	stall := StallWatch{Upstream: t.feed.Upstream, Log: t.feed.Log, Epoch: t.feed.Epoch, Progress: t.progress}
	watching.Go(func() { stall.run(ctx) })
	defer watching.Wait()
	defer stop()
	var crossed uint64 // the end of the last gap after which the copy has caught up
	for t.mayBeEarly = true; ; {
		before := t.copy.Version()
		tick, began, err := t.next(ctx)
		if err != nil {
			return err
		}
		t.mayBeEarly = t.mayBeEarly || !tick.More && tick.Version > before
		applied := time.Now()
		sink.Tick(tick)
		t.progress.applying.Add(applied.Sub(began))
		t.progress.matching.Add(time.Since(applied))
		age := t.progress.reached(tick)
		if end := t.config.Mender.GapEnd(); end != crossed && !tick.More && age < caughtUp {
			crossed = end
			t.config.Logger.Info("caught up after the repair", "version", tick.Version)
		}
		if age > skewSuspectAge && began.Sub(t.compared) > compareEvery {
			t.compared = began
			go t.compareClocks(ctx)
		}
		if t.config.Pace == nil || tick.More || len(t.rest) > 0 {
			continue
		} else if t.feed.AtLargeCommit() { // each of a job's batches ends a tick, so gaps between ticks would cap their rate
			began = time.Unix(0, 0)
		}
		t.config.Pace(began)
	}
}

func (t *Ticker) compareClocks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, retry.AskTimeout)
	defer cancel()
	_, _, _ = t.walEnd(ctx) // the next comparison will do
}

// walEnd returns a position that no commit so far is past, and the history that it is in. It also compares the clocks.
func (t *Ticker) walEnd(ctx context.Context) (position, history uint64, _ error) {
	now, err := t.feed.Upstream.Now(ctx)
	if err == nil {
		t.progress.clock.compare(now.Clock, time.Now())
	}
	return now.Position, now.History, err
}
