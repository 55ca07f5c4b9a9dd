package write

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/levada-sync/levada/internal/write/mutator"
)

// activity is what the watchdog has seen of one attempt in Postgres, at a look every probeGap. It tells an attempt that
// spent its time on its own work from one that was kept waiting. A quick attempt is never looked at.
type activity struct {
	worked, waited int    // looks
	waiting        bool   // at the latest look
	waitedFor      string // the last time that it waited
	claims

	// A mutator's transaction is busy at a look if it runs statements, and idle if it waits for its backend. It is
	// neither if Postgres hides that from Levada's role.
	busy, idle int
	lockedOut  string // what a closely watched mutator waited for, at the latest look that found its transaction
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

// commitWaits has the arms of a CASE over pg_stat_activity for what a commit waits for.
const commitWaits = `WHEN wait_event = 'SyncRep' THEN 'a synchronous standby' WHEN wait_event ILIKE 'wal%' THEN 'the disk of the WAL'`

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
			` + commitWaits + `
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
	claim   mutator.Claim // guarded by watchdog.mu, as is the next
	holder  string        // the transaction that had the claim last, during this request
	closely bool          // it is looked at every closeGap as well, since its write may be given up for a short wait
}

// closeGap is the time between looks at the few requests that are watched closely.
const closeGap = 10 * time.Millisecond

// claimsSQL finds the transactions that own levada.advance's lock for some clients. It relies on pg_locks, since
// pg_stat_activity may hide what the backend's role is doing.
const claimsSQL = `WITH locks AS MATERIALIZED (SELECT * FROM pg_locks)
SELECT n, pid || '/' || virtualtransaction, CASE WHEN pid IN (SELECT pid FROM locks WHERE NOT granted)
	THEN 'a lock of process ' || array_to_string(pg_blocking_pids(pid), ', ')
	ELSE (SELECT CASE ` + commitWaits + ` END FROM pg_stat_get_activity(pid)) END,
	(SELECT CASE WHEN wait_event_type = 'Lock' THEN NULL WHEN state_change > now() - interval '100 ms' THEN 'busy'
		WHEN state LIKE 'idle%' OR wait_event_type = 'Client' THEN 'idle' WHEN state = 'active' THEN 'busy' END FROM pg_stat_get_activity(pid))
FROM unnest(string_to_array($1, E'\n')) WITH ORDINALITY AS c (client, n)
JOIN locks ON locktype = 'advisory' AND granted AND classid = x'6c657661'::int::oid AND objsubid = 2
	AND objid = hashtext(client)::oid AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`

// claimsOf returns the row of claimsSQL for each request whose write has been claimed.
func (d *watchdog) claimsOf(ctx context.Context, requests []*request) (map[*request][][]byte, error) {
	if len(requests) == 0 {
		return nil, nil
	} else if d.conn == nil { // connecting is left to probe, so that an outage does not halve its pace
		return nil, net.ErrClosed
	}
	clients := make([]string, len(requests))
	for i, r := range requests {
		clients[i] = r.client
	}
	rows, err := d.query(ctx, claimsSQL, []byte(strings.Join(clients, "\n")))
	claims := map[*request][][]byte{}
	for _, row := range rows {
		n, _ := strconv.Atoi(string(row[0])) // it counts from 1
		claims[requests[n-1]] = row
	}
	return claims, err
}

// mayBeClaimed reports whether a transaction of a client's write may be open. Any goroutine may call it.
func (d *watchdog) mayBeClaimed(ctx context.Context, client string) bool {
	open := statement{sql: "SELECT EXISTS (" + claimsSQL + ")", args: [][]byte{[]byte(client)}}
	return d.pool.run(ctx, attempt{patient: true, statements: []statement{open}}).verdict != "f"
}

// lookAtRequests notes whether the backend has claimed each slow request's write, and whether it is kept waiting.
func (d *watchdog) lookAtRequests(ctx context.Context) {
	requests := olderThan(d, d.requests, probeGap)
	claims, err := d.claimsOf(ctx, requests)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range requests {
		claim := claims[r]
		if r.claim.Held = claim != nil; r.claim.Held {
			if r.holder != "" && r.holder != string(claim[1]) {
				r.claim.Rerun = time.Now()
			}
			r.holder = string(claim[1])
			r.seen.seeClaim(string(claim[1]), string(claim[2]), d.longWork)
			r.seen.seeState(string(claim[3]))
		} else if err != nil {
			r.seen.see(waitsForPostgres)
		}
	}
}

// lookClosely notes what the closely watched requests wait for, and reports whether there are any.
func (d *watchdog) lookClosely(ctx context.Context) bool {
	requests := slices.DeleteFunc(olderThan(d, d.requests, 0), func(r *request) bool { return !r.closely })
	claims, _ := d.claimsOf(ctx, requests) // probe reports a Postgres that does not answer
	d.mu.Lock()
	defer d.mu.Unlock()
	for r, claim := range claims {
		r.seen.lockedOut = string(claim[2])
		r.seen.seeState(string(claim[3]))
	}
	return len(requests) > 0
}

func (a *activity) seeState(state string) {
	switch state {
	case "busy":
		a.busy++
	case "idle":
		a.idle++
	}
}

// holdersSQL lists the locks that may keep out a writer of the app's tables: those on a whole table, as a migration has,
// and those of a transaction that may have locked rows. Postgres does not show which rows.
const holdersSQL = `WITH locks AS MATERIALIZED (SELECT * FROM pg_locks)
SELECT coalesce(json_agg(locks), '[]') FROM (
	SELECT virtualtransaction AS transaction, pid, relname AS table, mode NOT LIKE 'Row%' AS whole
	FROM locks JOIN pg_class ON pg_class.oid = relation AND relkind IN ('r', 'p') AND relpersistence <> 't'
	WHERE locktype = 'relation' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		AND (mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
			OR mode LIKE 'Row%' AND relnamespace <> 'levada'::regnamespace
				AND virtualtransaction IN (SELECT virtualtransaction FROM locks WHERE locktype = 'transactionid'))
	ORDER BY whole DESC, virtualtransaction LIMIT 1000) AS locks`

// holder is a row of holdersSQL.
type holder struct {
	Transaction, Table string
	PID                int
	Whole              bool
}

// holders is what holdersSQL gave at a write's first failure or at the latest that counted, or nil if it has not been asked.
type holders []holder

// inTheWay returns nil if no lock can have made a write fail at once, as with NOWAIT. That needs no table to be locked
// and, if rows count, no transaction to have kept locks on rows since the failure at which known was taken. It is not
// renewed meanwhile, or transactions that overlap would be in the way for ever. Any goroutine may call it.
func (d *watchdog) inTheWay(ctx context.Context, known *holders, rowsCount bool) error {
	r := d.pool.run(ctx, attempt{patient: true, statements: []statement{{sql: holdersSQL}}})
	var now holders
	if err := cmp.Or(r.err, json.Unmarshal([]byte(r.verdict), &now)); err != nil {
		return err
	}
	before := *known
	if before == nil {
		*known = now
	}
	for _, h := range now {
		if h.Whole {
			return fmt.Errorf("process %d has locked the table %s", h.PID, h.Table)
		} else if rowsCount && (before == nil || slices.Contains(before, h)) {
			return fmt.Errorf("process %d keeps rows of the table %s locked", h.PID, h.Table)
		}
	}
	*known = now
	return nil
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
