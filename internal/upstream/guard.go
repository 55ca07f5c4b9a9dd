package upstream

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	watchInterval     = 250 * time.Millisecond
	barrierGap        = 2 * time.Millisecond // at least, so that barriers add at most 500 commits a second
)

// guard does for a Tail what the stream cannot: it commits heartbeats, checks the epoch's footing, and holds
// commits back until the synchronous standbys have them. Its connections are never renewed, so they cannot end up on
// another server than the stream's.
type guard struct {
	epoch       *epochRow
	second      bool // so it records nothing
	synchronous atomic.Bool

	beats      *committer // only beat uses it
	watcher    *pgx.Conn  // only watch uses it; it never waits for a standby, so it sees why the others do
	reconciler *pgx.Conn  // only the reconciler uses it; nil in a second Tail

	// Only the stream's reader uses these.
	barriers    *committer
	safe        uint64
	lastBarrier time.Time

	conns []*pgx.Conn // all of the above
}

func (db *DB) openGuard(ctx context.Context, epoch *epochRow, second bool) (g *guard, err error) {
	g = &guard{epoch: epoch, second: second}
	g.synchronous.Store(true) // until watch has found out
	if g.watcher, err = db.connect(ctx, "control", settings{"synchronous_commit": "local"}); err != nil {
		return nil, err
	}
	g.conns = append(g.conns, g.watcher)
	if !second {
		if g.reconciler, err = db.connect(ctx, "control", reconcilerSettings); err != nil {
			g.close()
			return nil, err
		}
		g.conns = append(g.conns, g.reconciler)
	}
	committers := []**committer{&g.barriers}
	if !second {
		committers = append(committers, &g.beats)
	}
	for _, c := range committers {
		if *c, err = db.connectCommitter(ctx, "control"); err != nil {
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

// watch follows the setting for synchronous standbys, and the epoch's footing.
func (g *guard) watch(ctx context.Context) error {
	recorded := g.epoch.synchronous
	return repeat(ctx, watchInterval, func() error {
		synchronous, err := hasStandbys(ctx, g.watcher)
		if err != nil {
			return err
		}
		g.synchronous.Store(synchronous)
		if synchronous != recorded && !g.second {
			recorded = synchronous
			_, err = g.watcher.Exec(ctx,
				"update levada.epoch set synchronous = $1 where id = $2", synchronous, g.epoch.ID)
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

// awaitStandbys returns once a failover could not take the version back. A barrier covers every commit made before it.
func (g *guard) awaitStandbys(ctx context.Context, version uint64) (err error) {
	gap := barrierGap
	if g.second {
		gap = secondPause
	}
	for version > g.safe && g.synchronous.Load() && err == nil {
		time.Sleep(time.Until(g.lastBarrier.Add(gap)))
		g.lastBarrier = time.Now()
		g.safe, err = g.barriers.commit(ctx, barrierPrefix)
	}
	return err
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

// visible takes an id without its high bits.
func visible(ctx context.Context, conn *pgx.Conn, xid uint32) (shown bool, _ error) {
	err := conn.QueryRow(ctx, `select pg_visible_in_snapshot((next + (($1::int8 - next) << 32 >> 32))::text::xid8, now)
		from pg_current_snapshot() now, cast(pg_snapshot_xmax(now)::text as bigint) next`, xid).Scan(&shown)
	return shown, err
}
