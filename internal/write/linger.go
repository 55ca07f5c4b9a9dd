package write

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// An attempt gives up on a lock before Postgres would look for a deadlock, so that the app's transactions never lose one. But it
// then never reaches the front of a long queue for a row. So a write that has been locked out again and again lingers: it waits
// for seconds, and the watchdog cancels it as soon as it is in anybody's way.
const (
	lockoutsBeforeLingering = 2
	makeWayGap              = 100 * time.Millisecond
)

func lockedOut(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Routine == "ProcessInterrupts" && failure.Code == "55P03"
}

// mayLinger takes one of the places for lingering, if one is free and the watchdog is in touch with Postgres.
func (p *pool) mayLinger() bool {
	if !p.sized.Load() || time.Since(locked(p.watchdog, &p.watchdog.answered)) > 2*probeGap {
		return false
	}
	select {
	case p.lingering <- struct{}{}:
		return true
	default:
		return false
	}
}

// makeWaySQL passes over those who only queue behind an attempt for the same row.
const makeWaySQL = `WITH waits AS MATERIALIZED (SELECT pid, locktype FROM pg_locks WHERE NOT granted)
SELECT pg_cancel_backend(pid) FROM (SELECT pid FROM waits WHERE pid = ANY($1::int[]) OFFSET 0) own
WHERE EXISTS (SELECT FROM waits other WHERE locktype <> 'tuple' AND own.pid = ANY(pg_blocking_pids(other.pid)))`

// makeWay cancels the lingering attempts for which others wait, and reports whether any were lingering.
func (d *watchdog) makeWay(ctx context.Context) bool {
	flights := slices.DeleteFunc(olderThan(d, d.inFlight, 0), func(f *flight) bool { return !f.lingers })
	var pids []string
	for _, f := range flights {
		pids = append(pids, f.pid)
	}
	if len(pids) > 0 && d.conn != nil {
		_, _ = d.query(ctx, makeWaySQL, []byte("{"+strings.Join(pids, ",")+"}")) // probe reports a Postgres that does not answer
	}
	return len(pids) > 0
}
