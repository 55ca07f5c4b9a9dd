package upstream

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/failover"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	watchInterval     = 250 * time.Millisecond
	barrierGap        = 2 * time.Millisecond   // at least, so that barriers add at most 500 commits a second
	slowestLook       = 100 * time.Millisecond // between two looks at standbys that are keeping a commit waiting
	tellOfWaitAfter   = 5 * time.Second
	tellOfWaitEvery   = time.Minute
	addressInterval   = 2 * time.Second
)

// guard does for a Tail what the stream cannot: it commits heartbeats, checks the epoch's footing, and holds
// commits back until the standbys have them. Its connections are never renewed, so they cannot end up on
// another server than the stream's.
type guard struct {
	db       *DB
	epoch    *epochRow
	second   bool                              // so it records nothing
	standbys atomic.Pointer[failover.Standbys] // as watch last found them
	witness  witness

	beats        *committer // only beat uses it
	watching     sync.Mutex // guards watcher
	watcher      *pgx.Conn  // watch and recordIDs use it; it never waits for a standby, so it sees why the others do
	marked       time.Time  // only watch uses it
	shortfallDue time.Time  // likewise; when to tell of one
	reconciler   *pgx.Conn  // only the reconciler uses it; nil in a second Tail

	// Only the stream's reader uses these.
	barriers    *committer
	safe        uint64
	lastBarrier time.Time
	checked     snapshot // the latest in which the event triggers were still on
	lastCheck   time.Time

	conns []*pgx.Conn // all of the above
}

func (db *DB) openGuard(ctx context.Context, epoch *epochRow, second bool) (_ *guard, err error) {
	g := &guard{db: db, epoch: epoch, second: second}
	if g.watcher, err = db.connector.connect(ctx, "control", settings{"synchronous_commit": "local"}); err != nil {
		return nil, err
	}
	g.conns = append(g.conns, g.watcher)
	if err := cmp.Or(g.followStandbys(ctx), g.witness.open(ctx, g.watcher, !second)); err != nil {
		g.close()
		return nil, err
	}
	if !second {
		if g.reconciler, err = db.connector.connect(ctx, "control", reconcilerSettings); err != nil {
			g.close()
			return nil, err
		}
		g.conns = append(g.conns, g.reconciler)
	}
	if err := g.mark(ctx); err != nil { // before any commit is delivered in this run of Postgres
		g.close()
		return nil, err
	}
	committers := []**committer{&g.barriers}
	if !second {
		committers = append(committers, &g.beats)
	}
	for _, c := range committers {
		if *c, err = db.connector.connectCommitter(ctx, "control"); err != nil {
			g.close()
			return nil, err
		}
		g.conns = append(g.conns, (*c).conn)
	}
	return g, nil
}

func (g *guard) close() {
	for _, conn := range g.conns {
		hangUp(conn)
	}
}

// repeat calls step at once and then at each interval, until it fails or the context ends.
func repeat(ctx context.Context, interval time.Duration, step func() error) error {
	for tick := time.Tick(interval); ; {
		if err := step(); err != nil {
			return err
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// beat commits heartbeats however busy the app is. They give the caller something to confirm while only other tables
// are written, which is what bounds the slot's WAL.
func (g *guard) beat(ctx context.Context) error {
	return repeat(ctx, heartbeatInterval, func() error {
		_, err := g.beats.commit(ctx, heartbeatPrefix)
		return err
	})
}

// watch follows the standbys, and the epoch's footing. It lends its connection to also and to spills.
func (g *guard) watch(ctx context.Context, also func(context.Context, *pgx.Conn) error, spills *spillWatch) error {
	recorded := g.epoch.awaited
	return repeat(ctx, watchInterval, func() error {
		g.watching.Lock()
		defer g.watching.Unlock()
		err := checkStandbyNames(ctx, g.watcher)
		if err != nil {
			return err
		}
		if err := cmp.Or(g.followStandbys(ctx), g.mark(ctx), also(ctx, g.watcher), spills.look(ctx, g.watcher)); err != nil {
			return err
		}
		g.tellOfShortfall()
		if awaited := g.standbys.Load().Awaited(); awaited != recorded && !g.second {
			recorded = awaited
			_, err = g.watcher.Exec(ctx, "update levada.epoch set synchronous = $1 where id = $2", awaited, g.epoch.ID)
		}
		if err != nil {
			return err
		}
		var reason string
		err = g.watcher.QueryRow(ctx, `select coalesce((select coalesce(levada.drift(e), '') from levada.epoch e
			where id = $1), $2)`, g.epoch.ID, replaced).Scan(&reason)
		if err == nil && reason != "" {
			return ended("%s", reason)
		}
		return err
	})
}

// tellOfShortfall speaks for awaitStandbys, which is then stuck in a commit.
func (g *guard) tellOfShortfall() {
	switch why, now := g.standbys.Load().Shortfall(), time.Now(); {
	case why == "" || g.second || g.shortfallDue.IsZero():
		g.shortfallDue = now.Add(tellOfWaitAfter)
	case now.After(g.shortfallDue):
		g.shortfallDue = now.Add(tellOfWaitEvery)
		g.db.log.Warn(why)
	}
}

func (g *guard) followStandbys(ctx context.Context) error {
	if !g.second {
		if err := failover.Record(ctx, g.watcher, false); err != nil {
			return err
		}
	}
	standbys, err := failover.Read(ctx, g.watcher, g.db.FailoverMayLoseWrites)
	if err == nil {
		g.standbys.Store(standbys)
	}
	return err
}

func (g *guard) watchAddress(ctx context.Context) error {
	return g.db.connector.watchAddress(ctx, g.epoch.history)
}

// awaitStandbys returns once a failover could not take the version back.
func (g *guard) awaitStandbys(ctx context.Context, version uint64) (err error) {
	gap := barrierGap
	if g.second {
		gap = secondPause
	}
	began := time.Now()
	for tellAt := tellOfWaitAfter; version > g.safe && g.standbys.Load().Awaited() && err == nil; {
		waited := time.Since(began)
		if s := g.standbys.Load(); waited > tellAt && !g.second {
			tellAt += tellOfWaitEvery
			g.db.log.Warn(cmp.Or(s.Obstacle(), s.String()), "waited", waited.Round(time.Second))
		}
		time.Sleep(time.Until(g.lastBarrier.Add(max(gap, min(waited/4, slowestLook)))))
		g.lastBarrier = time.Now()
		g.safe, err = g.replicated(ctx)
	}
	return err
}

// replicated returns a position up to which the standbys have the WAL. A barrier covers every commit made before it.
func (g *guard) replicated(ctx context.Context) (uint64, error) {
	var barrier uint64
	if last := g.standbys.Load(); last.Synchronous {
		// The barrier also returns when a cluster manager gives up on the standby, and empties the setting.
		var after pgx.Batch
		var still bool
		askForStandbys(&after, &still)
		g.askForTriggers(&after, new(bool)) // which spares checkTriggers a round trip
		switch safe, err := g.barriers.commit(ctx, barrierPrefix, after.QueuedQueries...); {
		case err != nil || still && !last.AwaitsByPosition():
			return safe, err
		case still:
			barrier = safe
		}
	}
	standbys, err := failover.Read(ctx, g.barriers.conn, g.db.FailoverMayLoseWrites)
	if err != nil || standbys.Synchronous {
		return min(barrier, standbys.Flushed()), err
	}
	return standbys.Flushed(), nil
}

// snapshot says which transactions a query saw as ended. Its ids lack their high bits, and the zero value shows none.
type snapshot struct {
	next uint32
	open []uint32
}

func (s snapshot) shows(xid uint32) bool {
	return s.next != 0 && int32(xid-s.next) < 0 && !slices.Contains(s.open, xid)
}

// checkTriggers fails if the event triggers have been disabled in or before a transaction of the stream, since a migration
// may then have no note. One check covers every commit made before it.
func (g *guard) checkTriggers(ctx context.Context, xid uint32) error {
	for !g.checked.shows(xid) {
		time.Sleep(time.Until(g.lastCheck.Add(barrierGap)))
		g.lastCheck = time.Now()
		var batch pgx.Batch
		var unchanged bool
		g.askForTriggers(&batch, &unchanged)
		if err := g.barriers.conn.SendBatch(ctx, &batch).Close(); err != nil {
			return err
		} else if !unchanged {
			return ended("the event trigger changed, or %s", replaced)
		}
	}
	return nil
}

// askForTriggers finds whether the event triggers are as the epoch began with them, and if so moves checked on.
// It also moves levada.delivered past the commits that this lets through.
func (g *guard) askForTriggers(batch *pgx.Batch, unchanged *bool) {
	batch.Queue(`select pg_snapshot_xmax(now)::xid, array(select pg_snapshot_xip(now)::xid),
			coalesce((select footing->'triggers' from levada.epoch where id = $1) = (select jsonb_agg(xmin::text order by evtname)
				from pg_event_trigger where evtname in ('levada_ddl', 'levada_start')), false)
		from pg_current_snapshot() now, levada.note_delivery()`, g.epoch.ID).QueryRow(func(r pgx.Row) error {
		var now snapshot
		err := r.Scan(&now.next, &now.open, unchanged)
		if err == nil && *unchanged {
			g.checked = now
		}
		return err
	})
}

// awaitVisible returns once snapshots show a transaction of the stream, which Postgres can send before they do.
func (g *guard) awaitVisible(ctx context.Context, xid uint32) error {
	for {
		if shown, err := visible(ctx, g.barriers.conn, xid); shown || err != nil {
			return err
		}
		time.Sleep(time.Millisecond)
	}
}

// xidsSQL lists the ids in $1, to which wholeXIDSQL gives their high bits.
const (
	xidsSQL     = "pg_current_snapshot() now, cast(pg_snapshot_xmax(now)::text as bigint) next, unnest($1::int8[]) xid"
	wholeXIDSQL = "(next + ((xid - next) << 32 >> 32))::text::xid8"
)

// visible takes ids without their high bits.
func visible(ctx context.Context, conn *pgx.Conn, xids ...uint32) (shown bool, _ error) {
	err := conn.QueryRow(ctx, "select bool_and(pg_visible_in_snapshot("+wholeXIDSQL+", now)) from "+xidsSQL, xids).Scan(&shown)
	return shown, err
}
