// Package write owns clients' writes and the ledger in Postgres; docs/writes.md says what it promises to users.
//
// A write is applied at most once, and in order for each client, however many nodes get it however often. It is never
// answered: the ledger settles it through the log. So nothing here needs to survive a crash, and whatever is in doubt
// is simply tried again. Any goroutine may use a Writer or a Queue. A Queue has a goroutine only while it has writes.
package write

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/internal/write/unsaved"
	"github.com/levada-sync/levada/protocol"
)

const (
	firstRetry   = 10 * time.Millisecond
	slowestRetry = 2 * time.Second
	warnEvery    = 10 * time.Second

	// An upsert that loses a race to insert its row can fail on another unique index, or on its rule. The winner has
	// committed by then, so the next attempt finds the row, unless that has been deleted and is raced for again.
	mostCollisions = 2
)

// Config is what a Writer needs.
type Config struct {
	URL         string        // of the app's database
	Connections int           // the most that it opens for writes, besides the watchdog's; by default as package room says
	Retention   time.Duration // of a ledger row that is not touched; at most ledger.LongestRetention
	// SocketsPerUser is the configured limit, if there is one. The ledger remembers four times as many clients of a user.
	SocketsPerUser int
	// RunsPerMinute is how fast one user may add launches to the ledger, after a burst; by default 6.
	RunsPerMinute int

	MutatorURL, MutatorSecret string // without them, named mutators are rejected

	// Reached returns how far the node has come, if it follows the log: a version, and the history of Postgres that delivered
	// it, as pg.HistorySQL names that. The schemas of the node's sockets are at least as new.
	Reached func() (history, version uint64)
	// History, if set, returns that history of Postgres, or 0 before there is one. Writes go to no other.
	History func() uint64
	// Ledger, if set, returns the ledger that the node follows, as seal.LedgerSQL names it, or 0. Writes go to no other.
	Ledger func() uint32

	SafeWrites SafeWrites

	Log *slog.Logger

	giveUpAfter, giveUpAloneAfter, sharedFor, ackPatience time.Duration // in place of their defaults
}

// Writer runs the writes of all of a node's sockets.
type Writer struct {
	Keeper   ledger.Keeper // says which clients may connect
	Failures *unsaved.Log

	config    Config
	log       *slog.Logger
	pool      *pool
	backend   *backend
	policy    atomic.Pointer[sqlgen.Policy]
	describer mutator.Describer
	warn      rate.Sometimes

	// Row operations and plain mutators each have their own groups, and failures.
	sharing, plainSharing sharing

	sessionTests sync.Map // has the name of each that it has stored in Postgres

	succeeded   latestStart // of the writes that were saved
	interrupted interruptedWrites
	ownFailures atomic.Int64 // of all writes

	issues    issueClock
	questions questionTurns
	history   historyGuard
	backlog   semaphore // at which batches wait for an outage to end
	logQuotas logQuotas
	paced     atomic.Int64 // writes that waited for ledgerRates

	saved, rejected, held, givenUp, repeated, retried, queued, queuedBytes atomic.Int64
}

// New makes a Writer, which connects only when there is a write. Install must have run.
func New(config Config) (*Writer, error) {
	pool, err := newPool(config.URL, config.Connections)
	if err != nil {
		return nil, err
	}
	return newWriter(config, pool), nil
}

func newWriter(config Config, pool *pool) *Writer {
	w := &Writer{config: config, log: cmp.Or(config.Log, slog.Default()), pool: pool, backlog: make(semaphore, 1)}
	w.history = historyGuard{pool: pool, ledgerOID: config.Ledger, reached: config.Reached}
	w.Failures = unsaved.New(w.log)
	w.issues.tried, w.issues.doubted = make(chan struct{}), make(chan struct{}, 1)
	w.logQuotas = logQuotas{pool: pool, paced: &w.paced}
	if config.History != nil {
		pool.history = config.History
	}
	w.Keeper, w.warn.Interval = w.newKeeper(), warnEvery
	if config.MutatorURL != "" {
		w.backend = newBackend(config.MutatorURL, config.MutatorSecret)
		w.backend.watchdog, w.backend.quotas = pool.watchdog, &w.logQuotas
	}
	return w
}

// Run watches for silent connections and lost writes, closes idle connections, and collects old ledger rows, until the context ends.
func (w *Writer) Run(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { w.pool.watchdog.run(ctx) })
	watching.Go(func() { w.history.watch(ctx) })
	watching.Go(func() { w.watchHorizon(ctx) })
	idle := time.NewTicker(idleTime)
	defer idle.Stop()
	collectEvery := w.Keeper.CollectEvery()
	collect := time.NewTimer(rand.N(collectEvery))
	defer collect.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-idle.C:
			w.pool.closeIdle(now.Add(-idleTime))
		case <-collect.C:
			if err := w.Keeper.Collect(ctx); err != nil && ctx.Err() == nil {
				w.log.Warn("could not collect old ledger rows; will try again later", "error", err)
			}
			w.issues.doubt()
			collect.Reset(collectEvery)
		}
	}
}

// Close closes the Writer's connections, each as soon as it is free.
func (w *Writer) Close() { w.pool.close() }

// Stats returns counters, by name.
func (w *Writer) Stats() map[string]int64 {
	trouble := w.Trouble()
	return map[string]int64{
		"write_wait_ms": trouble.LongestWait.Milliseconds(), "postgres_lost_ms": trouble.PostgresLost.Milliseconds(),
		"writes_given_up": w.givenUp.Load(), "write_connections_replaced": w.pool.replaced.Load(),
		"writes_saved": w.saved.Load(), "writes_rejected": w.rejected.Load(), "writes_repeated": w.repeated.Load(),
		"writes_paced": w.paced.Load(), "writes_held": w.held.Load(),
		"write_retries": w.retried.Load(), "writes_queued": w.queued.Load(), "write_round_trips": w.pool.roundTrips.Load(),
	}
}

// settle returns nil once the ledger has the write's id or the context has ended, or why the socket must close.
func (w *Writer) settle(ctx context.Context, t ticket, p pending) *protocol.Error {
	waiting := &wait{began: time.Now(), name: describer(t, p)}
	defer register(w.pool.watchdog, w.pool.watchdog.waiting, waiting)()
	var failed failures
	defer func() {
		if ctx.Err() != nil {
			w.interrupted.keep(t, failed)
		}
	}()
	for wait := firstRetry; ; wait = min(2*wait, slowestRetry) {
		began, patient, schema := time.Now(), wait > firstRetry, p.schema()
		var o outcome
		p.write, o.retry = w.resolve(ctx, t.Owner, p, patient)
		t = w.renew(t, p.write, schema)
		t.KeepsFailing = failed.all >= unprobedErrors
		if failed.verdict != nil {
			o = outcome{rejection: failed.verdict}
		} else if o == (outcome{}) {
			o, p.answer = w.try(ctx, t, p, schema, patient), nil
		}
		if o.retry == errNoSession {
			return protocol.SessionEnded()
		} else if o == (outcome{}) || o.rejection == unclaimed {
			w.succeeded.note(began)
		} else if errors.Is(o.retry, errSilent) {
			p.silences++
		} else if lockedOut(o.retry) {
			p.lockouts++
		} else if gone, ok := errors.AsType[goneTables](o.retry); ok {
			p.gone = gone
		}
		if o.retry != nil && ctx.Err() == nil {
			o = w.retryOrGiveUp(ctx, &failed, t, p, o.retry)
		}
		p.earlier = failed.shown
		if why := o.rejection; why != nil {
			before := append(w.notesOnRejection(t, p, schema), expectNoQuestions(p, why)...)
			o = w.reject(ctx, t, why, attempt{patient: patient, user: p.user(), statements: before})
			p.questionTurns = w.questions.learn(o.retry)
			w.noteFailure(t, p, why, o)
		} else if o == (outcome{}) {
			w.saved.Add(1)
			return nil
		} else if o.ledger == verdictRepeat {
			w.repeated.Add(1)
		}
		if o.ledger == verdictStale {
			o = outcome{retry: errStale}
		}
		if o.ledger == string(protocol.ClientExpired) {
			w.issues.doubt()
		}
		if o.ledger == ledger.VerdictHeld && p.queue != nil {
			p.queue.stayAlone(aloneTime) // its next writes are likely to be held too, and would fail all that shared their claim
		}
		if o.retry == nil {
			return t.Refusal(o.ledger)
		}
		if ctx.Err() != nil {
			return nil
		}
		if wait == firstRetry && w.awaitsPostgres(p) { // which is no failure of its own, so it keeps its place
			w.outwaitOutage(ctx, waiting)
			wait /= 2
			continue
		}
		w.noteRetry(waiting, o.retry)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(wait/2 + rand.N(wait)):
		}
	}
}

// noteFailure tells the operator of a rejection, if that is what has settled the write.
func (w *Writer) noteFailure(t ticket, p pending, why *protocol.Error, o outcome) {
	if o.ledger == verdictOK {
		w.Failures.Add(p.name(), p.write, p.schema(), why.Code)
	} else if o.ledger == ledger.VerdictHeld {
		w.Failures.Add(p.name(), p.write, p.schema(), protocol.WriteHeld)
	}
}

func (w *Writer) noteRetry(waiting *wait, err error) {
	w.retried.Add(1)
	w.pool.watchdog.failed(waiting, err)
	w.warn.Do(func() {
		w.log.Warn("a write failed for now, and will be tried again", "write", waiting.name(), "error", err)
	})
}

// renew returns the ticket for an attempt that begins now.
func (w *Writer) renew(t ticket, write *protocol.Write, schema *row.Schema) ticket {
	if t.Ledger = w.history.ledger(); write.Mutator != "" {
		t.History, t.FirstIDs = w.pool.history(), firstIDs(write, nil)
	}
	t.Premise.Safe = t.More == 0 && w.config.SafeWrites.covers(write)
	if schema != nil {
		t.Applied = []byte(schema.Applied)
	}
	return t
}

// describe names a write for the operator. A client chose the mutator's name, so that is quoted and cut short.
func describe(t ticket, p pending) string {
	what := fmt.Sprintf("%d operations", len(p.write.Ops))
	if p.write.Mutator != "" {
		what = fmt.Sprintf("mutator %.60q", p.write.Mutator)
	}
	return fmt.Sprintf("write %d of user %.60s, client %s (%s)", t.ID, p.user(), t.Client, what)
}

func describer(t ticket, p pending) func() string { return func() string { return describe(t, p) } }

func (w *Writer) try(ctx context.Context, t ticket, p pending, schema *row.Schema, patient bool) outcome {
	if err := w.awaitLaunch(ctx, t, p); err != nil {
		return outcome{retry: err}
	}
	if t.Premise.Key != "" && !patient {
		if err := w.Keeper.TrimKeys(ctx, p.user(), t.Owner); err != nil {
			return outcome{retry: err}
		}
	}
	if !patient {
		if err := w.logQuotas.payForRow(ctx, t, p.user(), 1); err != nil && err != error(ledger.ErrUnacknowledged) { // the claim says so
			return outcome{retry: err}
		}
	}
	switch {
	case p.hold != nil:
		return outcome{rejection: p.hold}
	case p.write.Mutator != "" && len(p.write.Ops) > 0:
		return outcome{rejection: protocol.Errorf(protocol.BadWrite, "a write has ops or a mutator, not both")}
	case p.write.Mutator != "" && w.backend == nil:
		return outcome{rejection: protocol.Errorf(protocol.BadWrite, `the node's configuration has no "mutators"`)}
	case p.write.Mutator != "":
		if rejection := sqlgen.CheckArgs(p.write.Args); rejection != nil {
			return outcome{rejection: rejection}
		}
		if w.history.finished.doubts(p.queue, t.ID-1, t.History) {
			// The write before it may be lost. The claim would then fail, and pass for one that the backend forgot.
			return outcome{retry: errOtherHistory}
		}
		err := w.history.check(ctx, p.user(), patient)
		if err == nil {
			t.Session, err = w.sessionCall(ctx, p, patient)
		}
		if err != nil {
			return outcome{retry: err}
		}
		o := w.runMutator(ctx, t, p, schema, patient)
		if unknown, ok := errors.AsType[unknownColumn](o.retry); ok {
			return w.judgeUnknown(ctx, p, unknown)
		}
		return w.unlessHalfRestored(ctx, p, o)
	}
	policy, err := w.policyFor(schema)
	if err == nil {
		err = policy.Awaits(p.write.Ops)
	}
	if err != nil {
		return outcome{retry: err}
	}
	o, misfit := w.runOps(ctx, t, p, policy, patient)
	return w.unlessHalfRestored(ctx, p, w.confirmed(ctx, p, policy, o, misfit))
}

// confirmed has a write that may not fit the schema wait, unless the node has heard of every migration.
func (w *Writer) confirmed(ctx context.Context, p pending, policy *sqlgen.Policy, o outcome, misfit bool) outcome {
	if misfit {
		if err := w.history.confirm(ctx, p, policy); err != nil {
			return outcome{retry: err}
		}
	}
	return o
}

// runOps runs a write's row operations, and again at once if another manner would tell more.
func (w *Writer) runOps(ctx context.Context, t ticket, p pending, policy *sqlgen.Policy, patient bool) (o outcome, misfit bool) {
	tried := newTries()
	if p.lockouts >= lockoutsBeforeLingering && w.pool.mayLinger() {
		defer w.pool.lingering.release()
		p.manner.LockWait = time.Second << min(p.lockouts-lockoutsBeforeLingering, 3)
	}
	for p.manner.Patient = patient; ; {
		statements, rejection := policy.Compile(claimOf(t), p.manner, p.of(t.Client))
		if rejection != nil {
			return outcome{rejection: rejection}, rejection.Code == protocol.BadWrite
		}
		r := w.logQuotas.runPaced(ctx, t, attempt{
			statements: runnable(statements...), schema: policy.Of, patient: patient, user: p.user(), silences: p.silences,
			lingers: p.manner.LockWait > 0, wears: p.manner.MayUseStandIn(),
		})
		if o, misfit, again := w.revise(ctx, &p, statements, r, tried); !again {
			return o, misfit
		}
	}
}

func (w *Writer) notesOnRejection(t ticket, p pending, schema *row.Schema) []statement {
	policy, err := w.policyFor(schema)
	if err != nil {
		return nil // so the write has no rows
	}
	return runnable(policy.NoteRejected(p.of(t.Client))...)
}

// reject records a rejection after the attempt's statements, unless another node's attempt has used the id since ours was
// rolled back.
func (w *Writer) reject(ctx context.Context, t ticket, why *protocol.Error, a attempt) outcome {
	if err := w.logQuotas.payForRejection(ctx, t, why); err != nil {
		return outcome{retry: err}
	}
	a.statements, a.history = append(a.statements, ofLedger(t.Reject(why))), t.History
	r := w.pool.run(ctx, a)
	if untranslatable(r.err) {
		a.statements[len(a.statements)-1] = ofLedger(t.Reject(protocol.Errorf(why.Code, "%s", strings.Map(toASCII, why.Message))))
		r = w.pool.run(ctx, a)
	}
	switch {
	case raisedVerdict(r.err) == ledger.VerdictHeld:
		return outcome{ledger: ledger.VerdictHeld}
	case r.err != nil:
		return outcome{retry: r.err}
	case r.verdict == ledger.VerdictHeld:
		w.held.Add(1)
	case r.verdict == verdictOK:
		w.rejected.Add(1)
		if why == unclaimed {
			w.log.Error("the mutator backend must call levada.claim in its transaction, in the synced database; " +
				"if it did, the write was a repeat from a copy of a device")
		}
	case r.verdict == verdictRepeat && why == unclaimed:
		w.saved.Add(1)
	case r.verdict == verdictRepeat:
		w.repeated.Add(1)
	}
	return outcome{ledger: r.verdict}
}
