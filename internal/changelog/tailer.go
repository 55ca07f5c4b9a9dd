package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/phases"
)

const (
	defaultBatchGap = 5 * time.Millisecond

	// A standby troubles Postgres only after two heartbeats have failed to come.
	standbySilence = 500 * time.Millisecond
	// While a frozen owner is about to lose the slot, it asks more often.
	eagerPause = 150 * time.Millisecond
	eagerFor   = 3 * time.Second
	// A tailer that cannot reach the log for this long gives the slot to one that can.
	cutOffTimeout = 2 * time.Second
	// GivesUpWithin is how long such a tailer's fence can go on moving, with half a second to spare.
	GivesUpWithin = failoverAfter + retryPause + cutOffTimeout + 500*time.Millisecond
	// Postgres takes the slot from a dead or frozen owner well within this.
	foreignOwnerTimeout = 10 * time.Second
	warnEvery           = 10 * time.Second
)

// ErrTailerElsewhere means that the slot's owner publishes nothing in this log.
var ErrTailerElsewhere = errors.New("another process holds this database's slot and publishes nothing in our log: " +
	"stop it, or give it and this one the same --log")

var errUnreachable = errors.New("the log is out of reach")

// TailerConfig is what a tailer needs.
type TailerConfig struct {
	Log          *Log
	Installation *install.Installation
	BackfillRate int           // as in tail.Source, if it is not 0
	BatchGap     time.Duration // the least time between two batches that are not full; 5 ms by default
	NoSecond     bool          // never be the second tailer

	// Reinstall, if set, is called when a Postgres that has worked is found to be set up wrongly, as after a restore.
	Reinstall func(ctx context.Context) error
}

type tailer struct {
	TailerConfig
	source  *tail.Source
	monitor tailerMonitor
	owning  atomic.Bool

	// Only the goroutine that stands by for the slot uses these.
	database  string
	busyFrom  time.Time // since when the slot has been taken, and the log silent
	looked    time.Time // when evictOwner last looked at the slot
	confirmed uint64    // how far that had then been confirmed
	worked    bool      // Postgres has accepted it at some time, and so was set up properly
	owned     bool      // it has held the slot at some time

	triedStream bool // only once, since live batches need not wait for JetStream
}

// RunTailer stands by for the slot, and publishes its commits whenever it holds it, until the context ends. Meanwhile
// it may be the second tailer. It returns an error only if the log is not this database's, or if that or Postgres is set up
// wrongly from the start.
func RunTailer(ctx context.Context, config TailerConfig) error {
	config.BatchGap = cmp.Or(config.BatchGap, defaultBatchGap)
	t := &tailer{TailerConfig: config, source: tail.NewSource(config.Installation.DB)}
	t.source.BackfillRate = cmp.Or(config.BackfillRate, t.source.BackfillRate)
	defer t.Log.failover.listen(t.monitor.hear)()
	ctx, cancel := context.WithCancel(ctx)
	var second sync.WaitGroup
	defer second.Wait()
	defer cancel()
	if !config.NoSecond && config.Log.Shared() {
		second.Go(func() { t.runSecond(ctx) })
	}
	return t.runFirst(ctx)
}

func (t *tailer) runFirst(ctx context.Context) error {
	var checked bool
	var warned time.Time
	var attempts pg.Attempts
	for {
		var err error
		if !checked {
			err = t.checkLog(ctx)
			checked = err == nil
		}
		if err == nil {
			err = t.readAsFirst(ctx)
		}
		if !t.worked {
			err = attempts.Judge(err)
		}
		if errors.Is(err, pg.ErrSetup) && t.Reinstall != nil && t.worked {
			err = cmp.Or(t.Reinstall(ctx), err)
		}
		switch err = t.classifyBusy(ctx, err); {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, ErrTailerElsewhere) && t.Log.Shared() && t.evictOwner(ctx):
			continue
		case errors.Is(err, ErrTailerElsewhere) && !t.Log.Shared() && !t.owned:
			return err
		case t.Log.stream.refusesStart(err) && t.owned:
			return fmt.Errorf("%w; until Levada runs again, or you run levada uninstall, its slot keeps WAL", err)
		case t.Log.stream.refusesStart(err), errors.Is(err, ErrWrongLog), errors.Is(err, pg.ErrSetup) && !t.worked:
			return err
		case errors.Is(err, pg.ErrSlotBusy):
			t.worked = true
		case errors.Is(err, tail.ErrRestart):
			t.Log.logger.Info("taking the slot again", "reason", err)
			continue
		case errors.Is(err, pg.ErrEpochEnded):
			t.Log.logger.Warn("starting a new epoch", "reason", err)
		case time.Since(warned) > warnEvery:
			t.Log.logger.Warn("the tailer cannot work; standing by", "error", err)
			warned = time.Now()
		}
		t.standBy(ctx)
	}
}

// classifyBusy tells an owner of the slot that publishes in some other log from one that is starting or has just died.
func (t *tailer) classifyBusy(ctx context.Context, err error) error {
	switch {
	case !errors.Is(err, pg.ErrSlotBusy):
		t.busyFrom = time.Time{}
	case t.busyFrom.IsZero():
		t.busyFrom = time.Now()
	case time.Since(t.busyFrom) > foreignOwnerTimeout:
		return ErrTailerElsewhere
	}
	return err
}

// evictOwner takes the slot from an owner that is not heard here and has stored nothing since the last call, if this
// process could store. That owner is cut off together with a minority of the log's servers, which still echo it.
func (t *tailer) evictOwner(ctx context.Context) bool {
	if time.Since(t.looked) < foreignOwnerTimeout/2 || !t.Log.stream.jetStreamUp(ctx) {
		return false
	} else if time.Since(t.monitor.get().first.advanced) < standbySilence { // it has begun while Postgres kept this process waiting
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, foreignOwnerTimeout)
	defer cancel()
	confirmed, evicted, err := epochs.EvictOwner(ctx, t.Installation.DB, t.confirmed)
	if t.looked, t.confirmed = time.Now(), confirmed; evicted && err == nil {
		t.Log.logger.Warn("taking the slot from a tailer that is cut off from most of the log")
	}
	return evicted
}

// refuseCopy fails if the database is a copy of one that is still being synced through this log. After a restore or a
// move, the original's tailer has stopped, or does within seconds.
func (t *tailer) refuseCopy(ctx context.Context) error {
	if !t.Log.Shared() {
		return nil
	}
	for began := time.Now(); time.Since(began) < foreignOwnerTimeout; {
		copied, ownEpoch, err := epochs.Copied(ctx, t.Installation.DB)
		if !copied || err != nil {
			return err
		}
		if !sleep(ctx, 2*standbySilence) {
			return ctx.Err()
		}
		if first := t.monitor.get().first; first.epoch == ownEpoch || time.Since(first.advanced) > 2*standbySilence {
			return nil
		}
	}
	return fmt.Errorf("this database is a copy of one that is still being synced, so %w", ErrWrongLog)
}

// checkLog keeps a tailer from publishing in another database's log, and learns how far that has come.
func (t *tailer) checkLog(ctx context.Context) error {
	if err := t.identify(ctx); err != nil {
		return err
	}
	if err := t.Log.Check(ctx, t.database); err != nil {
		return err
	}
	if err := t.refuseCopy(ctx); err != nil {
		return err
	}
	if head, err := t.Log.stream.head(ctx, "*"); err == nil {
		if b, _, err := parseBatch(head.data); err == nil {
			t.monitor.saw(b.epoch, b.line, head.last)
		}
	}
	return nil
}

func (t *tailer) identify(ctx context.Context) error {
	identity, err := t.Installation.Identity(ctx)
	if err == nil {
		t.database = identity.Database
	}
	return err
}

func (t *tailer) options() tail.Options {
	h := t.monitor.get()
	return tail.Options{SeenEpoch: h.epoch, SeenVersion: h.version, Delivered: h.delivery}
}

// standBy returns when no owner of the slot has come any further for a while.
func (t *tailer) standBy(ctx context.Context) {
	began, timeout := time.Now(), standbySilence+rand.N(standbySilence/5)
	wait := timeout
	if time.Since(t.busyFrom) < eagerFor {
		wait = eagerPause
	}
	for wait > 0 && sleep(ctx, wait) {
		first := t.monitor.get().first
		if first.sentAt.After(began) {
			t.busyFrom = time.Time{}
		}
		wait = timeout - time.Since(first.advanced)
	}
}

// readAsFirst makes one tenure, if the slot is free.
func (t *tailer) readAsFirst(ctx context.Context) error {
	if !t.Log.failover.anyUp() {
		return errUnreachable
	}
	if !t.triedStream && !t.Log.stream.existed.Load() { // so that a start which fails leaves no slot
		t.triedStream = true
		if err := t.Log.stream.ensure(ctx, t.database); errors.Is(err, ErrUnfit) {
			return err
		}
	}
	options := t.options()
	watch := phases.Start()
	tail, err := t.source.Tail(phases.With(ctx, watch), options)
	if busy, ok := errors.AsType[*epochs.BusyError](err); ok {
		t.monitor.expect(busy.Epoch)
	}
	if err != nil {
		return err
	}
	defer tail.Close()
	t.monitor.expect(tail.Epoch().ID)
	if tail.Epoch().ID != options.SeenEpoch { // a known epoch is of the known database
		if err := t.identify(ctx); err != nil {
			return err
		}
	}
	t.worked, t.owned = true, true
	t.owning.Store(true)
	defer t.owning.Store(false)
	r := t.newTenure(tail)
	r.database = t.database
	r.next = func(ctx context.Context) (row.Transaction, error) {
		next, err := tail.Next(ctx)
		if err == nil && !next.More { // the log may deliver it without our hearing that
			t.monitor.saw(r.epoch, next.Line, next.Version)
		}
		return next, err
	}
	t.Log.logger.Info("this process now holds the slot", "epoch", r.epoch, "from", r.start, "took", watch)
	return t.Log.publish(ctx, r, t.BatchGap)
}

func (t *tailer) newTenure(tail *tail.Tail) tenure {
	r := tenure{epoch: tail.Epoch().ID, history: tail.History(), start: tail.Start()}
	r.next, r.buffered, r.confirm, r.stop = tail.Next, tail.Buffered, tail.Confirm, tail.Close
	r.pace = tail.Pace
	if h := t.monitor.get(); h.epoch == r.epoch {
		r.seen = h.version
	}
	return r
}

// awaitUnreachable returns when not even the tailer's own keepalives have come back for too long.
func (l *Log) awaitUnreachable(ctx context.Context) error {
	for quiet := time.Duration(0); quiet < cutOffTimeout; quiet += retryPause {
		if !sleep(ctx, retryPause) {
			return ctx.Err()
		}
		if _, heard := l.failover.best(); heard {
			quiet = 0
		}
	}
	return errUnreachable
}
