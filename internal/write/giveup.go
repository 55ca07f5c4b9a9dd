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
)

// ownFailure is an error that is the write's fault, since whatever ran it is up. An outage is never one: a write waits
// out any number of those, as it does deadlocks and locks that others hold.
type ownFailure struct {
	error
	told string // to the client, which must not see the error's own text
}

func (f ownFailure) Unwrap() error { return f.error }

// failures counts the own failures of one write.
type failures struct {
	count    int
	first    time.Time
	answered int64           // how many requests the backend had answered when the write was first tried
	verdict  *protocol.Error // set once the write is given up
}

func (w *Writer) newFailures() (f failures) {
	if w.backend != nil {
		f.answered = w.backend.answered.Load()
	}
	return f
}

// countFailure takes the error of an attempt, and reports whether the write is now given up.
func (w *Writer) countFailure(ctx context.Context, f *failures, p pending, err error) bool {
	if p.write.Mutator != "" {
		err = w.blameMutator(ctx, err, f.answered)
	}
	own, ok := errors.AsType[ownFailure](err)
	if !ok {
		return false
	}
	if f.count++; f.count == 1 {
		f.first = time.Now()
	}
	if f.count < mostOwnFailures || time.Since(f.first) < cmp.Or(w.config.giveUpAfter, defaultGiveUpAfter) {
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
		return ownFailure{err, "took too long in Postgres"}
	case class(failure) == "XX", slices.Contains([]string{"53200", "53400"}, failure.Code):
		return ownFailure{err, "failed in Postgres (SQLSTATE " + failure.Code + "); its log says why"}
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
// to blame only if another write has gone through meanwhile, since a bad deployment fails them all, and mending that
// should lose none.
func (w *Writer) blameMutator(ctx context.Context, err error, answeredBefore int64) error {
	status, refused := errors.AsType[statusError](err)
	switch {
	case refused && status.status == http.StatusRequestEntityTooLarge:
		return ownFailure{err, "is too large for the backend"}
	case refused && !unavailable(status.status) && w.backend.answered.Load() > answeredBefore:
		return ownFailure{err, "the backend failed on it while it ran others; the backend's log says why"}
	case errors.Is(err, context.DeadlineExceeded), refused && status.status == http.StatusGatewayTimeout:
		if w.Trouble().PostgresLost < probeGap+probeTimeout && w.backend.isUp(ctx) {
			return ownFailure{err, "took too long in the backend"}
		}
	}
	return err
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
