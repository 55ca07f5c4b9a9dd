package write

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"
)

// activity is what the watchdog has seen of one attempt in Postgres, at a look every probeGap. It tells an attempt that
// spent its time on its own work from one that was kept waiting. A quick attempt is never looked at.
type activity struct {
	worked, waited int    // looks
	waiting        bool   // at the latest look
	waitedFor      string // the last time that it waited
	claims
}

// claims is what has been seen of the transactions that claimed one mutator's write. Each attempt begins with what the one
// before it saw, since a backend may go on with a request that the node has stopped waiting for.
type claims struct {
	holder       string    // the transaction that was last seen to have the claim
	workingSince time.Time // since when that has waited for nothing
	longHolder   string    // the latest that did so for longWork
}

// longWork is nearly all of the 20 s that a backend commonly allows a mutator.
const longWork = 18 * time.Second

// see notes one look. An attempt that waits for nothing is at work.
func (a *activity) see(waitsFor string) {
	if a.waiting = waitsFor != ""; a.waiting {
		a.waited, a.waitedFor = a.waited+1, waitsFor
	} else {
		a.worked++
	}
}

// hindered reports whether the attempt was waiting at its end, or had waited for over a quarter of its time.
func (a activity) hindered() bool { return a.waiting || 3*a.waited > a.worked }

// explain adds to an attempt's error what hindered it, for the operator.
func (a activity) explain(err error) error {
	if !a.hindered() {
		return err
	}
	return fmt.Errorf("%w, while it waited for %s", err, a.waitedFor)
}

const (
	waitsForNode     = "the node's bytes"
	waitsForPostgres = "a Postgres that did not answer"
)

// waitsOf returns what the processes of row operations wait for, by their ids, and "" for those that are at work.
// Reading the disk is work. Writing the WAL is not, since a commit waits there for everybody's.
func (d *watchdog) waitsOf(ctx context.Context, suspects []*flight) (map[string]string, error) {
	sql := "SELECT 0, ''"
	if len(suspects) > 0 {
		pids := make([]string, len(suspects))
		for i, f := range suspects {
			pids[i] = f.pid
		}
		sql = `SELECT pid, CASE
			WHEN wait_event_type = 'Client' THEN $$` + waitsForNode + `$$
			WHEN wait_event_type = 'Lock' THEN 'a lock of process ' || array_to_string(pg_blocking_pids(pid), ', ')
			WHEN wait_event = 'SyncRep' THEN 'a synchronous standby'
			WHEN wait_event ILIKE 'wal%' THEN 'the disk of the WAL'
			END FROM pg_stat_activity WHERE pid IN (` + strings.Join(pids, ",") + ")"
	}
	rows, err := d.query(ctx, sql)
	waits := map[string]string{}
	for _, row := range rows {
		waits[string(row[0])] = string(row[1])
	}
	return waits, err
}

// request is a mutator that has been sent to the backend.
type request struct {
	watched
	client  string
	claimed bool // at the latest look; guarded by watchdog.mu
}

// claimsSQL finds the transactions that hold levada.advance's lock for some clients. It reads pg_locks, since
// pg_stat_activity hides what the backend's role is doing.
const claimsSQL = `WITH locks AS MATERIALIZED (SELECT * FROM pg_locks)
SELECT n, pid || '/' || virtualtransaction, CASE WHEN pid IN (SELECT pid FROM locks WHERE NOT granted)
	THEN 'a lock of process ' || array_to_string(pg_blocking_pids(pid), ', ') END
FROM unnest(string_to_array($1, E'\n')) WITH ORDINALITY AS c (client, n)
JOIN locks ON locktype = 'advisory' AND granted AND classid = x'6c657661'::int::oid AND objsubid = 2
	AND objid = hashtext(client)::oid AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`

// lookAtRequests notes whether the backend has claimed each slow request's write, and whether it is kept waiting.
func (d *watchdog) lookAtRequests(ctx context.Context) {
	requests := olderThan(d, d.requests, probeGap)
	if len(requests) == 0 {
		return
	}
	clients := make([]string, len(requests))
	for i, r := range requests {
		clients[i] = r.client
	}
	var rows [][][]byte
	err := net.ErrClosed // connecting is left to probe, so that an outage does not halve its pace
	if d.conn != nil {
		rows, err = d.query(ctx, claimsSQL, []byte(strings.Join(clients, "\n")))
	}
	claims := map[string][][]byte{}
	for _, row := range rows {
		claims[string(row[0])] = row
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, r := range requests {
		switch claim := claims[strconv.Itoa(i+1)]; {
		case err != nil:
			r.seen.see(waitsForPostgres)
			r.claimed = false
		case claim == nil:
			r.claimed = false
		default:
			r.seen.seeClaim(string(claim[1]), string(claim[2]), d.longWork)
			r.claimed = true
		}
	}
}

// lockedTableSQL finds a lock that keeps writers out of a whole table, as a migration's does.
const lockedTableSQL = `SELECT format('process %s has locked the table %s', pid, relname)
FROM pg_locks JOIN pg_class ON pg_class.oid = relation AND relkind IN ('r', 'p') AND relpersistence <> 't'
WHERE locktype = 'relation' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
	AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock') LIMIT 1`

// lockedTable returns nil if no table is locked now. A backend with a short lock_timeout, or NOWAIT, fails for such a lock
// before any look has seen it wait. Any goroutine may call it.
func (d *watchdog) lockedTable(ctx context.Context) error {
	r := d.pool.run(ctx, attempt{patient: true, statements: []statement{{sql: lockedTableSQL}}})
	if r.verdict != "" {
		return errors.New(r.verdict)
	}
	return r.err
}

// seeClaim notes who has the claim. If another had it before, the time so far went to an earlier attempt, or to one that
// lost a conflict.
func (a *activity) seeClaim(holder, waitsFor string, longWork time.Duration) {
	if a.holder != holder {
		a.worked, a.waited, a.waitedFor = 0, a.waited+a.worked, "an earlier attempt"
	}
	if a.holder != holder || waitsFor != "" {
		a.holder, a.workingSince = holder, time.Now()
	}
	if a.see(waitsFor); time.Since(a.workingSince) >= longWork {
		a.longHolder = holder
	}
}
