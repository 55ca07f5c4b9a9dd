package changelog

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/upstream"
)

const (
	defaultBatchGap = 5 * time.Millisecond

	// A standby troubles Postgres only after two heartbeats have failed to come.
	standbySilence = 500 * time.Millisecond
	// While a frozen holder is about to lose the slot, it asks more often.
	eagerPause = 150 * time.Millisecond
	eagerFor   = 3 * time.Second
	// A tailer that cannot reach the log for this long gives the slot to one that can.
	cutOffPatience = 2 * time.Second
	// Postgres takes the slot from a dead or frozen holder well within this.
	elsewherePatience = 10 * time.Second
	warnEvery         = 10 * time.Second
)

// ErrTailerElsewhere means that the slot's holder publishes nothing in this log.
var ErrTailerElsewhere = errors.New("another process holds this database's slot and publishes nothing in our log: " +
	"stop it, or give it and this one the same --log")

var errCutOff = errors.New("the log is out of reach")

// TailerConfig is what a tailer needs.
type TailerConfig struct {
	Log      *Log
	Upstream *upstream.DB
	BatchGap time.Duration // the least time between two batches that are not full; 5 ms by default
	SpoolDir string        // where a large transaction waits for its commit; by default the temporary folder
}

type tailer struct {
	TailerConfig
	database string
	options  upstream.TailOptions // with the latest commit known to have been published
	busyFrom time.Time            // since when the slot has been taken, and the log silent
	worked   bool                 // so Postgres was once set up properly
	held     bool                 // the slot, at some time
}

// RunTailer stands by for the slot, and publishes its commits whenever it holds it, until the context ends. It returns
// an error only if the log is not this database's, or if Postgres is set up wrongly from the start.
func RunTailer(ctx context.Context, config TailerConfig) error {
	config.BatchGap = cmp.Or(config.BatchGap, defaultBatchGap)
	t := &tailer{TailerConfig: config, options: upstream.TailOptions{SpoolDir: config.SpoolDir}}
	var checked bool
	var warned time.Time
	for {
		var err error
		if !checked {
			err = t.checkLog(ctx)
			checked = err == nil
		}
		if err == nil {
			err = t.hold(ctx)
		}
		switch err = t.judgeBusy(err); {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, ErrTailerElsewhere) && !t.Log.Shared() && !t.held:
			return err
		case errors.Is(err, ErrWrongLog), errors.Is(err, upstream.ErrSetup) && !t.worked:
			return err
		case errors.Is(err, upstream.ErrSlotBusy):
			t.worked = true
		case errors.Is(err, upstream.ErrEpochEnded):
			t.Log.logger.Warn("starting a new epoch", "reason", err)
		case time.Since(warned) > warnEvery:
			t.Log.logger.Warn("the tailer cannot work; standing by", "error", err)
			warned = time.Now()
		}
		t.standBy(ctx)
	}
}

// judgeBusy tells a holder that works for some other log from one that is starting or has just died.
func (t *tailer) judgeBusy(err error) error {
	switch {
	case !errors.Is(err, upstream.ErrSlotBusy):
		t.busyFrom = time.Time{}
	case t.busyFrom.IsZero():
		t.busyFrom = time.Now()
	case time.Since(t.busyFrom) > elsewherePatience:
		return ErrTailerElsewhere
	}
	return err
}

// checkLog keeps a tailer from publishing in another database's log, and learns how far that has come.
func (t *tailer) checkLog(ctx context.Context) error {
	if err := t.identify(ctx); err != nil {
		return err
	}
	if err := t.Log.Check(ctx, t.database); err != nil {
		return err
	}
	if head, err := t.Log.head(ctx, "*"); err == nil {
		if b, _, err := parseBatch(head.data); err == nil {
			t.saw(b.epoch, head.last)
		}
	}
	return nil
}

func (t *tailer) identify(ctx context.Context) error {
	identity, err := t.Upstream.Identity(ctx)
	if err == nil {
		t.database = identity.Database
	}
	return err
}

func (t *tailer) saw(epoch string, version uint64) {
	if epoch != t.options.SeenEpoch || version > t.options.SeenVersion {
		t.options.SeenEpoch, t.options.SeenVersion = epoch, version
	}
}

// standBy returns when no tailer has published for a while.
func (t *tailer) standBy(ctx context.Context) {
	live := make(chan *nats.Msg, 16)
	if subscription, err := t.Log.live.ChanSubscribe(liveSubject, live); err == nil {
		defer subscription.Unsubscribe()
	}
	patience := standbySilence + rand.N(standbySilence/5)
	timer := time.NewTimer(patience)
	if time.Since(t.busyFrom) < eagerFor {
		timer.Reset(eagerPause)
	}
	for ; ; timer.Reset(patience) {
		select {
		case message := <-live:
			if b, _, err := parseBatch(message.Data); err == nil {
				t.saw(b.epoch, b.last)
				t.busyFrom = time.Time{}
			}
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// hold makes one run, if the slot is free.
func (t *tailer) hold(ctx context.Context) error {
	if !t.Log.live.IsConnected() {
		return errCutOff
	}
	tail, err := t.Upstream.Tail(ctx, t.options)
	if err != nil {
		return err
	}
	defer tail.Close()
	if tail.Epoch().ID != t.options.SeenEpoch { // a known epoch is of the known database
		if err := t.identify(ctx); err != nil {
			return err
		}
	}
	t.worked, t.held = true, true
	r := run{database: t.database, epoch: tail.Epoch().ID, start: tail.Start()}
	r.buffered, r.confirm = tail.Buffered, tail.Confirm
	r.next = func(ctx context.Context) (row.Transaction, error) {
		next, err := tail.Next(ctx)
		if err == nil && !next.More {
			t.saw(r.epoch, next.Version)
		}
		return next, err
	}
	t.Log.logger.Info("this process now holds the slot", "epoch", r.epoch, "from", r.start)
	return t.Log.publish(ctx, r, t.BatchGap)
}

// awaitCutOff returns when live batches have had no way out for too long.
func (l *Log) awaitCutOff(ctx context.Context) error {
	for connected := time.Now(); time.Since(connected) < cutOffPatience; {
		if !sleep(ctx, retryPause) {
			return ctx.Err()
		}
		if l.live.IsConnected() {
			connected = time.Now()
		}
	}
	return errCutOff
}
