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
	catalogInterval   = 5 * time.Second      // with the event trigger; without it, watchInterval
	barrierGap        = 2 * time.Millisecond // at least, so that barriers add at most 500 commits a second
)

// guard does for a Tail what the stream cannot: it commits heartbeats, compares the catalog with the epoch's, and holds
// commits back until the synchronous standbys have them. Its connections are never renewed, so they cannot end up on
// another server than the stream's.
type guard struct {
	epoch       *epochRow
	second      bool // so it records nothing
	synchronous atomic.Bool

	beats   *committer // only beat uses it
	watcher *pgx.Conn  // only watch uses it; it never waits for a standby, so it sees why the others do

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

// watch follows the setting for synchronous standbys, and the catalog.
func (g *guard) watch(ctx context.Context) error {
	recorded, compared := g.epoch.synchronous, time.Now()
	return repeat(ctx, watchInterval, func() error {
		synchronous, err := hasStandbys(ctx, g.watcher)
		if err != nil {
			return err
		}
		if g.synchronous.Store(synchronous); synchronous != recorded && !g.second {
			recorded = synchronous
			_, err = g.watcher.Exec(ctx,
				"update levada.epoch set synchronous = $1 where id = $2", synchronous, g.epoch.ID)
		}
		if err != nil || g.epoch.shape.Triggered && time.Since(compared) < catalogInterval {
			return err
		}
		compared = time.Now()
		return g.compareCatalog(ctx, g.watcher, !g.second)
	})
}

// compareCatalog can also renew the epoch's record of storage, so that a TRUNCATE today and a SET DEFAULT tomorrow do
// not add up to a rewrite. One statement does both, so both see one state of the catalog.
func (g *guard) compareCatalog(ctx context.Context, conn *pgx.Conn, renew bool) error {
	var reason string
	err := conn.QueryRow(ctx, `
		with now as materialized (
			select coalesce(levada.drift(e), '') as reason, levada.storage(shape) as storage
			from levada.epoch e where id = $1),
		renewed as (
			update levada.epoch e set storage = now.storage from now
			where $2 and id = $1 and reason = '' and e.storage <> now.storage)
		select coalesce((select reason from now), 'its row in levada.epoch is gone')`, g.epoch.ID, renew).Scan(&reason)
	if err == nil && reason != "" {
		return ended("%s", reason)
	}
	return err
}

// relationSeen stands in for the event trigger: no change of a table is delivered after DDL that ended the epoch.
func (g *guard) relationSeen(ctx context.Context) error {
	if g.epoch.shape.Triggered {
		return nil
	}
	return g.compareCatalog(ctx, g.barriers.conn, false)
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
