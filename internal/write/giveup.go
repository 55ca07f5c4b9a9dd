package write

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/protocol"
)

// A write is given up after this many failures of its own, over at least this long. Its client's later writes wait
// behind it, so trying for ever would stop that client from writing at all.
const (
	mostOwnFailures    = 3
	defaultGiveUpAfter = 30 * time.Second
	// A probe runs none of the app's mutators, so it cannot tell one bad write from a deployment that broke them all.
	// When probes are the only sign that the backend is well, the operator gets this long to roll a deployment back.
	defaultGiveUpAloneAfter = 10 * time.Minute
)

// probeMutator is the name in a probe's request. A backend that follows the contract never gets as far as looking it up.
const probeMutator = "levada.probe"

// ownFailure is an error that is the write's fault, since whatever ran it is up. An outage is never one: a write waits
// out any number of those, as it does deadlocks and locks that others hold.
type ownFailure struct {
	error
	told  string // to the client, which must not see the error's own text
	alone bool   // only probes have shown that the backend is well
}

func (f ownFailure) Unwrap() error { return f.error }

// failures counts the own failures of one write.
type failures struct {
	count   int
	first   time.Time
	verdict *protocol.Error // set once the write is given up
	backend backendSigns
}

// backendSigns is what one write has seen of the backend's health since the backend first answered it with an error.
type backendSigns struct {
	failed      bool  // there has been such an error
	answered    int64 // how many writes the backend had answered at the latest error
	othersRan   bool  // that number has grown since the first error
	probePassed bool  // right after the latest error
}

// countFailure takes the error of an attempt, and reports whether the write is now given up.
func (w *Writer) countFailure(ctx context.Context, f *failures, t ticket, p pending, err error) bool {
	if p.write.Mutator != "" {
		err = w.blameMutator(ctx, &f.backend, t, p, err)
	}
	own, ok := errors.AsType[ownFailure](err)
	if !ok {
		return false
	}
	if f.count++; f.count == 1 {
		f.first = time.Now()
	}
	patience := cmp.Or(w.config.giveUpAfter, defaultGiveUpAfter)
	if own.alone {
		patience = cmp.Or(w.config.giveUpAloneAfter, defaultGiveUpAloneAfter)
	}
	if f.count < mostOwnFailures || time.Since(f.first) < patience {
		return false
	}
	f.verdict = protocol.Errorf(protocol.GaveUp, "it was tried %d times, and %s", f.count, own.told)
	w.givenUp.Add(1)
	w.log.Warn("gave up a write that kept failing", "mutator", p.write.Mutator, "error", err)
	return true
}

// blameStatement marks an error that Postgres raised in one of the write's own statements, and that more time is
// unlikely to cure.
func blameStatement(err error) error {
	switch failure, _ := errors.AsType[*pgconn.PgError](err); {
	case failure == nil || failure.SeverityUnlocalized != "ERROR":
	case failure.Code == "57014":
		return ownFailure{error: err, told: "took too long in Postgres"}
	case class(failure) == "XX", slices.Contains([]string{"53200", "53400"}, failure.Code):
		return ownFailure{error: err, told: "failed in Postgres (SQLSTATE " + failure.Code + "); its log says why"}
	}
	return err
}

// statusError is an answer of the backend's with a status other than 200.
type statusError struct {
	status int
	text   string
}

func (e statusError) Error() string { return e.text }

// blameMutator marks the error of a request to the backend if the backend is well otherwise.
//
// A request that times out is to blame if the backend and Postgres both answer. One that is answered with an error is
// judged by blameForError.
func (w *Writer) blameMutator(ctx context.Context, signs *backendSigns, t ticket, p pending, err error) error {
	status, refused := errors.AsType[statusError](err)
	switch {
	case refused && status.status == http.StatusRequestEntityTooLarge:
		return ownFailure{error: err, told: "is too large for the backend"}
	case refused && !unavailable(status.status):
		return w.backend.blameForError(ctx, signs, t, p, err)
	case errors.Is(err, context.DeadlineExceeded), refused && status.status == http.StatusGatewayTimeout:
		if w.Trouble().PostgresLost < probeGap+probeTimeout && w.backend.isUp(ctx) {
			return ownFailure{error: err, told: "took too long in the backend"}
		}
	}
	return err
}

// blameForError marks an error such as 500, which a backend may give both for a bad write and when it has lost its
// database. Each failure needs evidence of its own that the backend was well: either it has run another write since the
// previous failure, or it passed a probe both before and after this failure.
func (b *backend) blameForError(ctx context.Context, signs *backendSigns, t ticket, p pending, err error) error {
	before := *signs
	signs.failed, signs.answered = true, b.answered.Load()
	othersRan := before.failed && signs.answered > before.answered
	signs.othersRan = before.othersRan || othersRan
	signs.probePassed = before.failed && !othersRan && b.probe(ctx, t, p) // a single error is not worth a probe
	switch {
	case !othersRan && !(before.probePassed && signs.probePassed):
		return err
	case signs.othersRan:
		return ownFailure{error: err, told: "the backend failed on it while it ran others; the backend's log says why"}
	}
	return ownFailure{error: err, told: "the backend failed on it although it was up; the backend's log says why", alone: true}
}

// probe reports whether the backend accepts our secret and can call levada.claim. It posts a write with id 0, which is
// never a client's next, so that the claim fails and the backend must answer "done" without running anything.
func (b *backend) probe(ctx context.Context, t ticket, p pending) bool {
	if b.all.acquire(ctx) != nil {
		return false
	}
	defer b.all.release()
	ctx, cancel := context.WithTimeout(ctx, hedgeAfter)
	defer cancel()
	t.id = 0
	answer, err := b.post(ctx, b.client,
		mutatorRequest{Mutator: probeMutator, Claims: p.claims, Client: t.client, Ticket: t.String()})
	return err == nil && answer.Outcome == "done"
}

// unavailable reports whether a status is one with which a proxy or a server says that it cannot serve anybody now.
func unavailable(status int) bool {
	return status == http.StatusTooManyRequests || status >= http.StatusBadGateway && status <= http.StatusGatewayTimeout
}

// isUp asks with a method that the backend need not know. Any answer of its own will do.
func (b *backend) isUp(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, hedgeAfter)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodOptions, b.url, nil)
	if err != nil {
		return false
	}
	response, err := b.fresh.Do(request)
	if err != nil {
		return false
	}
	_ = response.Body.Close()
	return !unavailable(response.StatusCode)
}
