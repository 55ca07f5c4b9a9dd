package tail

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/failover"
)

const (
	heartbeatInterval = 250 * time.Millisecond
)

// guard does for a Tail what the stream cannot: it commits heartbeats, checks the epoch's footing, and follows
// the standbys. Its connections are never renewed, so they cannot end up on
// another server than the stream's. The fence may add some: see addLane.
type guard struct {
	db       *pg.DB
	epoch    *epochs.Row
	second   bool                              // so it records nothing
	standbys atomic.Pointer[failover.Standbys] // as watch last found them
	fence    *fence

	watcher      *pgx.Conn // only watch uses it; it never waits for a standby, so it sees why the others do
	marked       time.Time // only watch uses it
	shortfallDue time.Time // likewise; when to tell of one
	reconciler   *pgx.Conn // only the reconciler uses it; nil in a second Tail

	reader *pgx.Conn // only the stream's reader uses it

	conns []*pgx.Conn // all of the above
}

// openGuard makes its connections at once, since each can take a second just after a failover.
func openGuard(ctx context.Context, db *pg.DB, epoch *epochs.Row, second bool) (*guard, error) {
	g := &guard{db: db, epoch: epoch, second: second}
	var opening errgroup.Group
	opening.Go(func() (err error) {
		if g.watcher, err = db.Connect(ctx, "control", pg.Settings{"synchronous_commit": "local"}); err != nil {
			return err
		} else if err := g.followStandbys(ctx); err != nil {
			return err
		}
		return g.mark(ctx) // before any commit is delivered in this lifetime of Postgres
	})
	if !second {
		opening.Go(func() (err error) { g.reconciler, err = db.Connect(ctx, "control", reconcilerSettings); return err })
	}
	opening.Go(func() (err error) { g.reader, err = db.Connect(ctx, "control", nil); return err })
	opening.Go(func() (err error) { g.fence, err = openFence(ctx, db, epoch, second, g.standbys.Load); return err })
	err := opening.Wait()
	g.conns = slices.DeleteFunc([]*pgx.Conn{g.watcher, g.reconciler, g.reader}, func(c *pgx.Conn) bool { return c == nil })
	if g.fence != nil {
		g.conns = append(g.conns, g.fence.lanes.list()[0].Conn)
	}
	if err != nil {
		g.close()
		return nil, err
	}
	return g, nil
}

func (g *guard) close() {
	for _, conn := range g.conns {
		pg.HangUp(conn)
	}
}

// beat commits a heartbeat however busy the app is. Those give the caller something to confirm while only other tables
// are written, which is what bounds the slot's WAL.
func (g *guard) beat(ctx context.Context) error {
	if g.second {
		return nil
	}
	_, err := g.watcher.Exec(ctx, "select "+pg.HeartbeatSQL)
	return err
}

// watch commits heartbeats, and follows the standbys and the epoch's footing. It lends its connection to also and to spills.
func (g *guard) watch(ctx context.Context, also func(context.Context, *pgx.Conn) error, spills *spillWatch) error {
	recorded := g.epoch.Awaited
	return pg.Repeat(ctx, heartbeatInterval, func() error {
		err := pg.CheckStandbyNames(ctx, g.watcher)
		if err != nil {
			return err
		}
		if err := cmp.Or(g.beat(ctx), g.followStandbys(ctx), g.mark(ctx), also(ctx, g.watcher), spills.look(ctx, g.watcher)); err != nil {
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
			where id = $1), $2)`, g.epoch.ID, epochs.ReasonReplaced).Scan(&reason)
		if err == nil && reason != "" {
			return pg.Ended("%s", reason)
		}
		return err
	})
}

// tellOfShortfall speaks for a fence or a look at the catalog, which is then stuck in Postgres.
func (g *guard) tellOfShortfall() {
	switch why, now := g.standbys.Load().Shortfall(), time.Now(); {
	case why == "" || g.second || g.shortfallDue.IsZero():
		g.shortfallDue = now.Add(tellOfWaitAfter)
	case now.After(g.shortfallDue):
		g.shortfallDue = now.Add(tellOfWaitEvery)
		g.db.Log.Warn(why)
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
	return g.db.WatchAddress(ctx, g.epoch.History)
}

// awaitVisible returns once snapshots show a transaction of the stream, which Postgres can send before they do.
func (r *slotReader) awaitVisible(xid uint32) error {
	for {
		if shown, err := visible(r.running, r.conn, xid); shown || err != nil {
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
