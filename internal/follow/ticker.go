package follow

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

const (
	caughtUp      = time.Second // a round of catching up that takes less than this leaves the copy current
	progressEvery = 5 * time.Second
	// A backlog becomes one tick. The wait for each further part is a quarter of how far the copy is behind, and at most this.
	backlogPatience = time.Second

	// A commit older than skewSuspectAge may only look so because a clock was set, so the clocks are compared again.
	skewSuspectAge = time.Second
	compareEvery   = 30 * time.Second
)

// ticker applies one reader's transactions to the copy. Whatever has arrived since the last tick becomes the next, so
// ticks grow with the load instead of queuing up.
type ticker struct {
	*Follower
	epoch         string
	loaded        uint64 // as in a History
	ledger        uint32 // likewise
	reader        *changelog.Reader
	current       *postgresState
	known         uint64            // a run of Postgres that had the copy's version, or 0
	mending       *mending          // nil unless a repair is being applied
	spent         uint64            // the version of the last difference that the log did not continue
	rest          []row.Transaction // read, and kept from the last tick because of a migration or of its size
	needsRollback bool              // the copy is inside a transaction, or failed to apply one
	stored        []byte            // the configuration of the copy's schema, as row.Schema.Stored
	needsSave     bool              // the copy on the disk may have an earlier one
	overgrown     []*row.Table      // as in the last tick
	askedToHide   time.Time         // those tables
	compared      time.Time
}

func (f *Follower) startTicker(current *postgresState) *ticker {
	origin := f.copy.Origin()
	f.last.note(origin)
	t := &ticker{
		ledger: current.ledger, Follower: f, epoch: current.origin.Epoch.ID, loaded: origin.Loaded,
		stored: origin.Epoch.Schema.Stored, current: current, compared: time.Now(),
	}
	if origin.History == current.origin.History { // Postgres has not restarted since the copy was loaded
		t.known = origin.History
	}
	t.openReader()
	return t
}

func (t *ticker) openReader() {
	t.reader = t.config.Log.Read(t.epoch, t.copy.Version(), t.copy.Committed(), t.config.Dir)
	t.reader.Lost = func(ctx context.Context) bool { return t.lostAfter(ctx, t.copy.Version()) }
}

// lostAfter reports whether a slot is known to have been lost after a version.
func (t *ticker) lostAfter(ctx context.Context, version uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	gap, _ := t.config.Upstream.GapAfter(ctx, t.epoch, version)
	return gap
}

// close needs every snapshot to have been released.
func (t *ticker) close() {
	t.reader.Close()
	if t.mending != nil {
		t.mending.difference.Release()
	}
	if t.needsRollback && t.copy.State() == store.Whole {
		if err := t.copy.Rollback(); err != nil {
			t.logger.Warn("cannot drop an unfinished transaction from the copy", "error", err)
		}
	}
}

// read waits for transactions.
// After a lost slot, it first gives the pieces of a repair.
func (t *ticker) read(ctx context.Context) (transactions []row.Transaction, err error) {
	if len(t.rest) > 0 {
		return t.rest, nil
	}
	if transactions, err = t.readRepair(); len(transactions) == 0 && err == nil {
		transactions, err = t.readLog(ctx)
		if err == nil && t.copy.Committed().IsZero() && t.reader.History() != t.copy.Origin().History {
			return nil, errUnproven
		} else if err == nil {
			transactions = t.reader.AppendBacklog(ctx, transactions, min(t.Behind()/4, backlogPatience))
		}
	}
	if errors.Is(err, changelog.ErrGap) && !t.needsRollback {
		if err = t.repair(ctx, err); err == nil {
			return t.read(ctx)
		}
	}
	return transactions, err
}

func (t *ticker) readLog(ctx context.Context) ([]row.Transaction, error) {
	transactions, err := t.reader.Next(ctx)
	for errors.Is(err, changelog.ErrOtherEpoch) {
		// Only Postgres knows which epoch is current: the other may be a stale tailer's.
		if t.superseded(ctx, t.epoch) {
			return nil, ErrNewEpoch
		}
		transactions, err = t.reader.Next(ctx)
	}
	return transactions, err
}

// next waits for transactions and applies them. It also returns when it began to apply them.
func (t *ticker) next(ctx context.Context) (store.Tick, time.Time, error) {
	if err := t.hideOvergrown(ctx); err != nil {
		return store.Tick{}, time.Now(), err
	}
	transactions, err := t.read(ctx)
	began := time.Now()
	if err != nil {
		return store.Tick{}, began, err
	}
	t.known = t.reader.History()
	tick, err := t.apply(transactions)
	t.history.Store(&History{ID: t.known, Loaded: t.loaded, Ledger: t.ledger, Line: t.copy.Line()})
	t.applied.Add(1)
	t.needsRollback, t.overgrown = err != nil || tick.More, tick.Overgrown
	if err == nil {
		t.saveConfiguration(tick)
	}
	return tick, began, err
}

// hideOvergrown asks Postgres for the migration without which the copy cannot reach another version. It asks again for as long
// as that has not come, since a failover may lose it.
func (t *ticker) hideOvergrown(ctx context.Context) error {
	if len(t.overgrown) == 0 || time.Since(t.askedToHide) < progressEvery {
		return nil
	}
	for _, table := range t.overgrown {
		err := t.retry(ctx, func(ctx context.Context) error {
			err := upstream.HideOvergrown(ctx, t.config.Upstream, t.epoch, table)
			if errors.Is(err, upstream.ErrEpochEnded) {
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

func (t *ticker) apply(transactions []row.Transaction) (store.Tick, error) {
	transactions, t.rest = store.Cut(transactions)
	tick, err := t.copy.Apply(transactions)
	t.rest, tick.Rest = slices.Concat(tick.Rest, t.rest), nil
	return tick, err
}

// saveConfiguration saves the copy before anybody is shown its first version under other tables or rules. After a crash
// and a restore, only the folder can tell that Postgres has gone back to earlier ones.
func (t *ticker) saveConfiguration(tick store.Tick) {
	if tick.Schema != nil && !bytes.Equal(tick.Schema.Stored, t.stored) {
		t.stored, t.needsSave = tick.Schema.Stored, true
	}
	if tick.Schema != nil && t.last.misleadsAbout(tick.Schema) {
		t.last.note(t.copy.Origin())
	}
	if t.needsSave && !tick.More {
		t.needsSave = t.copy.Sync() != nil // a disk that refuses the copy fails the next Apply
	}
}

// catchUp applies the log up to a commit that was made after the call, and returns the copy as it then stands.
// While that leaves the copy behind, and it is gaining, it goes round again.
func (t *ticker) catchUp(ctx context.Context) (store.Tick, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go t.reportProgress(ctx)
	go func() { stop(t.awaitOtherHistory(ctx)) }()
	for before := time.Duration(1<<63 - 1); ; {
		var target, history uint64
		err := t.retry(ctx, func(ctx context.Context) (err error) {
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
			t.reached(tick)
		}
		// The log and other nodes outlive a restore, so Postgres may have lost what they gave.
		if err := t.checkCopy(ctx); err != nil {
			return store.Tick{}, err
		} else if t.known != history { // these commits were made before Postgres last started
			continue
		}
		took := time.Since(began)
		if took < caughtUp || took > before {
			t.logger.Info("the copy is current", "epoch", t.epoch, "version", tick.Version)
			return store.Tick{Version: tick.Version, Time: tick.Time, Snapshot: t.copy.Snapshot()}, nil
		}
		before = took
	}
}

// checkCopy fails, and ends the epoch, if Postgres lacks any commit of the copy.
func (t *ticker) checkCopy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return t.config.Upstream.CheckCopy(ctx, t.epoch, t.copy.Line(), t.copy.Version())
}

// awaitOtherHistory ends a wait for a position of one server, which the next may not reach for a long time.
func (t *ticker) awaitOtherHistory(ctx context.Context) error {
	for sleep(ctx, progressEvery) {
		if _, history, err := t.walEnd(ctx); err == nil && history != t.current.origin.History {
			return errors.New("the database has restarted or failed over while the copy was catching up")
		}
	}
	return nil
}

func (t *ticker) reportProgress(ctx context.Context) {
	for before := t.applied.Load(); sleep(ctx, progressEvery); before = t.applied.Load() {
		if t.applied.Load() == before {
			t.logger.Warn("waiting for the log; is a tailer running, and with the same --log?")
		} else {
			t.logger.Info("catching up", "behind", t.Behind().Round(time.Second))
		}
	}
}

// feed gives the sink one tick for whatever has arrived, until something fails.
func (t *ticker) feed(ctx context.Context, sink Sink) error {
	for {
		tick, began, err := t.next(ctx)
		if err != nil {
			return err
		}
		sink.Tick(tick)
		if t.reached(tick) > skewSuspectAge && began.Sub(t.compared) > compareEvery {
			t.compared = began
			go t.walEnd(ctx)
		}
		if t.config.Pace != nil && !tick.More && len(t.rest) == 0 {
			t.config.Pace(began)
		}
	}
}

// reached returns the age of the tick's commit, if it has ended.
func (t *ticker) reached(tick store.Tick) time.Duration {
	if tick.More {
		return 0
	}
	t.version.Store(int64(tick.Version))
	if !tick.Heartbeat.IsZero() {
		t.clock.reached(tick.Heartbeat, time.Now())
	}
	return t.clock.passed(tick.Time, time.Now())
}
