package write

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/write/mutator"
	"github.com/levada-sync/levada/protocol"
)

// A write is given up after this many failures of its own, over at least this long. Its client's later writes wait
// behind it, so trying for ever would stop that client from writing at all.
const (
	mostOwnFailures    = 3
	defaultGiveUpAfter = 30 * time.Second
	// Some failures look the same for one bad write and for a deployment that broke them all. If no other write has gone
	// through meanwhile, the operator gets this long to roll a deployment back.
	defaultGiveUpAloneAfter = 10 * time.Minute

	unprobedErrors = 3 // a write's first few errors at the backend are not worth a probe
)

// ownFailure is an error that is the write's fault, since whatever ran it is up and nothing was in its way. An outage is
// never one: a write waits out any number of those, as it does deadlocks and locks that others own.
type ownFailure struct {
	error
	told      string // to the client, which must not see the error's own text
	anybodys  bool   // a bad deployment would give it to every write
	toldAlone string // in place of told, if there is a difference when no other write has gone through
}

func (f ownFailure) Unwrap() error { return f.error }

// latestStart is when the latest attempt began, of those that have come to an outcome. An attempt that was under way
// when an outage began says nothing about the time after, so it is the start that counts and not the end.
// It keeps the monotonic reading, so that a clock which is put back makes no old attempt look new.
type latestStart struct{ atomic.Pointer[time.Time] }

func (l *latestStart) note(began time.Time) {
	for old := l.Load(); (old == nil || old.Before(began)) && !l.CompareAndSwap(old, &began); {
		old = l.Load()
	}
}

func (l *latestStart) after(t time.Time) bool {
	latest := l.Load()
	return latest != nil && latest.After(t)
}

// tally is a series of a write's own failures.
type tally struct {
	count int
	took  time.Duration // from the end of the first; other failures in between add nothing
}

func (t *tally) add(took time.Duration) {
	if t.count++; t.count > 1 {
		t.took += took
	}
}

func (t tally) lasts(patience time.Duration) bool {
	return t.count >= mostOwnFailures && t.took >= patience
}

// shown is what a write's failed requests to the backend mean for its next.
type shown struct {
	claims  claims // as the latest request left them
	suspect bool   // it has failed at a backend that was well, perhaps after a wait too short for the usual looks
	hung    bool   // the time of its latest timeout did not go to Postgres
}

// failures is the record of one write's failed attempts.
type failures struct {
	all     int
	latest  time.Time
	verdict *protocol.Error

	own tally // since the backend was last found unwell
	// amongOthers is the latest of those, while other writes were going through. The earlier ones may be the fault of a
	// deployment that has just been rolled back.
	amongOthers tally
	aloneSince  time.Time // a write that began after this and went through starts amongOthers
	nodesCount  int64     // of all writes' own failures, at this write's latest

	shown
	holders        holders
	ranLong        bool  // one of its own failures needed no probe
	timeoutsBefore int64 // the backend's count at the first failure, plus this write's own timeouts since then
}

// count adds a failure of the write's own. If other writes fail too, and none has gone through during this attempt or for
// the time of a lull, then those that did may have been the last before a bad deployment.
func (f *failures) count(took time.Duration, others *latestStart, nodesCount int64, lull time.Duration) {
	othersFailToo := nodesCount > f.nodesCount+1
	f.nodesCount = nodesCount
	f.own.add(took)
	if f.amongOthers.count > 0 && othersFailToo && !others.after(f.latest.Add(-max(took, lull))) {
		f.amongOthers, f.aloneSince = tally{}, f.latest
	} else if others.after(f.aloneSince) {
		f.amongOthers.add(took)
	}
}

// mostInterrupted bounds the records that are kept. Losing one only makes its write's count start again.
const mostInterrupted = 10_000

// interruptedWrites keeps the failures of writes whose sockets have closed. A client that reconnects more often than it
// takes to give a write up would otherwise never be rid of that write. Any goroutine may use it.
type interruptedWrites struct {
	mu       sync.Mutex
	byClient map[string]interruptedWrite
}

type interruptedWrite struct {
	id uint64
	failures
}

func (s *interruptedWrites) keep(t ticket, f failures) {
	if f.own.count == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byClient == nil || len(s.byClient) >= mostInterrupted {
		s.byClient = map[string]interruptedWrite{}
	}
	name, id := interruptedAs(t)
	s.byClient[name] = interruptedWrite{id, f}
}

// interruptedAs names a write by its key if it has one, since a repeat may then come from any of its user's clients.
func interruptedAs(t ticket) (name string, id uint64) {
	if t.Premise.Key != "" {
		return t.Owner + " " + t.Premise.Key, 1
	}
	return t.Client, t.ID
}

// take returns a write's failures so far. The time for which its client was away does not count as theirs.
func (s *interruptedWrites) take(t ticket) failures {
	s.mu.Lock()
	defer s.mu.Unlock()
	name, id := interruptedAs(t)
	kept := s.byClient[name]
	if kept.id != id {
		return failures{}
	}
	delete(s.byClient, name)
	kept.latest, kept.verdict = time.Now(), nil
	return kept.failures
}

// countFailure takes the error of an attempt, and returns what follows: a retry with the reason, or the write's rejection.
func (w *Writer) countFailure(ctx context.Context, f *failures, t ticket, p pending, err error) outcome {
	if f.all == 0 {
		*f = w.interrupted.take(t)
	}
	previous := f.latest
	if f.all, f.latest = f.all+1, time.Now(); f.all == 1 {
		f.aloneSince = f.latest
	}
	others := &w.succeeded
	if failed, ok := errors.AsType[failedRequest](err); ok {
		others, err = &w.backend.answered, w.backend.blame(ctx, f, t, p, failed, previous)
	}
	own, ok := errors.AsType[ownFailure](err)
	if !ok {
		return outcome{retry: err}
	}
	patience := cmp.Or(w.config.giveUpAfter, defaultGiveUpAfter)
	f.count(f.latest.Sub(previous), others, w.ownFailures.Add(1), patience/2)
	switch {
	case f.amongOthers.lasts(patience), !own.anybodys && f.own.lasts(patience):
	case f.own.lasts(cmp.Or(w.config.giveUpAloneAfter, defaultGiveUpAloneAfter)):
		if own.anybodys && f.amongOthers.count == 0 {
			own.told = cmp.Or(own.toldAlone, own.told)
		}
	default:
		return outcome{retry: err}
	}
	return outcome{rejection: protocol.Errorf(protocol.GaveUp, "it was tried %d times, and %s", f.all, own.told)}
}

// retryOrGiveUp is countFailure, but gives up no write while it may be failing for want of a table.
func (w *Writer) retryOrGiveUp(ctx context.Context, f *failures, t ticket, p pending, err error) outcome {
	o := w.countFailure(ctx, f, t, p, err)
	if o.rejection != nil {
		o = w.unlessHalfRestored(ctx, p, outcome{rejection: o.rejection, mayLackTable: true})
	}
	if f.verdict = o.rejection; f.verdict != nil {
		w.givenUp.Add(1)
		w.log.Warn("gave up a write that kept failing", "write", describe(t, p), "error", err)
	}
	return o
}

// failedRequest is a request to the backend that came to no outcome, and what Postgres showed of it meanwhile.
type failedRequest struct {
	error
	seen activity
	took time.Duration
}

func (f failedRequest) Error() string { return "mutator backend: " + f.seen.explain(f.error).Error() }
func (f failedRequest) Unwrap() error { return f.error }

// blame marks a failed request as the write's own fault, if nothing was in its way in Postgres and the backend is well
// right after it. A status such as 500 or 504 does not tell: backends give those in an outage too. Nor is time
// that a mutator spent outside Postgres ever its fault, since it may be waiting for a service that is down.
func (b *backend) blame(ctx context.Context, f *failures, t ticket, p pending, err failedRequest, previous time.Time) error {
	status, _ := errors.AsType[mutator.StatusError](err)
	timedOut := status.Status == http.StatusGatewayTimeout || errors.Is(err, context.DeadlineExceeded)
	if f.all == 1 {
		f.timeoutsBefore = b.timeouts.Load()
	}
	// To a backend, a silent link looks like a slow statement. So its word counts only if Postgres hides the session from the node.
	atWork := err.seen.busy > err.seen.idle || status.InPostgres && err.seen.busy+err.seen.idle == 0
	if timedOut {
		b.timeouts.Add(1)
		f.timeoutsBefore++
		f.hung = !atWork && (err.seen.idle > 0 || !err.seen.hindered())
	}
	before := f.claims
	f.claims = err.seen.claims
	behindItself := err.seen.worked > 0 && f.claims.holder == before.holder // an earlier attempt has yet to end
	tooSlow := ownFailure{error: err, told: "took too long in the backend", anybodys: b.timeouts.Load() > f.timeoutsBefore}

	switch {
	case status.Status == http.StatusRequestEntityTooLarge:
		return ownFailure{error: err, told: "is too large for the backend"}
	case err.seen.lockedOut != "": // so may the earlier ones have been, between two looks
		f.own, f.amongOthers = tally{}, tally{}
		return fmt.Errorf("%w, after a short wait for %s", err, err.seen.lockedOut)
	case timedOut && f.hung:
		f.suspect = err.took < 2*probeGap // too short to have been seen at work
		return fmt.Errorf("%w; it was not seen at work in Postgres, so it may be waiting for another service", err)
	case timedOut && atWork && f.claims.longHolder != before.longHolder:
		// It has had its full time. A probe might fail, since a few such writes can take all of the backend's connections.
		f.ranLong = true
		return tooSlow
	case unavailable(status.Status), behindItself, err.seen.hindered(), !timedOut && f.all <= unprobedErrors:
		return err
	case !atWork && b.watchdog.mayBeClaimed(ctx, t.Client):
		f.hung = true
		return fmt.Errorf("%w, while its transaction was open, so a proxy may have stopped waiting for it", err)
	}
	switch b.probe(ctx, t, p) {
	case "done":
	case "rejected": // the backend looks mutators up before it claims, so only others' writes show that it is well
		if !b.answered.after(previous) {
			return err
		}
	default:
		if !f.ranLong && ctx.Err() == nil {
			f.own, f.amongOthers = tally{}, tally{}
		}
		return err
	}
	f.suspect = f.suspect || !timedOut
	if doubt := b.watchdog.inTheWay(ctx, &f.holders, !timedOut); doubt != nil {
		return fmt.Errorf("%w, while %v", err, doubt)
	}
	switch {
	case timedOut:
		return tooSlow
	case errors.Is(err, mutator.ErrAnswerTooLong):
		return ownFailure{error: err, told: "the backend's answer to it is too long"}
	}
	return ownFailure{
		error: err, anybodys: true,
		told:      "the backend failed on it while it ran others; the backend's log says why",
		toldAlone: "the backend failed on it although it was up; the backend's log says why",
	}
}

// probe returns "done" if the backend accepts our secret and can promptly call levada.claim. It posts a write with id 0,
// which is never a client's next, so that the claim fails and the backend must give that outcome without running
// anything. It names a client of its own, so as not to wait for an attempt that the backend is still running.
func (b *backend) probe(ctx context.Context, t ticket, p pending) (outcome string) {
	if b.all.acquire(ctx) != nil {
		return ""
	}
	defer b.all.release()
	ctx, cancel := context.WithTimeout(ctx, mutator.HedgeAfter)
	defer cancel()
	t.ID, t.Client = 0, t.Client+".probe"
	answer, err := b.Post(ctx,
		mutator.Request{Mutator: mutator.Probe, Claims: p.claims, Client: t.Client, Ticket: t.String()})
	if err != nil {
		return ""
	}
	return answer.Outcome
}

// unavailable reports whether a status is one with which a proxy or a server asks for patience.
func unavailable(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusBadGateway || status == http.StatusServiceUnavailable
}
