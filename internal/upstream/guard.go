package upstream

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	catalogInterval   = 5 * time.Second      // with the event trigger; without, the catalog is compared at each heartbeat
	barrierGap        = 2 * time.Millisecond // at least, so that barriers add at most 500 commits a second
)

// guard does for a Tail what the stream cannot: it commits heartbeats, compares the catalog with the epoch's, and holds
// commits back until the synchronous standbys have them. Its connections are never renewed, so they cannot end up on
// another server than the stream's.
type guard struct {
	db          *DB
	epoch       *epochRow
	synchronous atomic.Bool

	beats *committer // only beat uses it

	// Only the stream's reader uses these.
	barriers    *committer
	safe        uint64
	lastBarrier time.Time
}

func (db *DB) openGuard(ctx context.Context, epoch *epochRow) (g *guard, err error) {
	g = &guard{db: db, epoch: epoch}
	if g.beats, err = db.connectCommitter(ctx, "control"); err != nil {
		return nil, err
	}
	if g.barriers, err = db.connectCommitter(ctx, "control"); err != nil {
		hangUp(g.beats.conn)
		return nil, err
	}
	g.synchronous.Store(true) // until the first heartbeat has found out
	return g, nil
}

func (g *guard) close() {
	hangUp(g.beats.conn)
	hangUp(g.barriers.conn)
}

// beat commits heartbeats however busy the app is. They give the caller something to confirm while only other tables
// are written, which is what bounds the slot's WAL.
func (g *guard) beat(ctx context.Context) error {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	recorded, compared := g.epoch.synchronous, time.Now()
	for {
		_, synchronous, err := g.beats.commit(ctx, heartbeatPrefix)
		if err == nil && synchronous != recorded {
			_, err = g.beats.conn.Exec(ctx, "update levada.epoch set synchronous = $1 where id = $2", synchronous, g.epoch.ID)
		}
		if err != nil {
			return err
		}
		recorded = synchronous
		g.synchronous.Store(synchronous)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		if !g.epoch.shape.Triggered || time.Since(compared) >= catalogInterval {
			if err := g.compareCatalog(ctx, g.beats); err != nil {
				return err
			}
			compared = time.Now()
		}
	}
}

// compareCatalog also renews the epoch's record of storage, so that a TRUNCATE today and a SET DEFAULT tomorrow do not
// add up to a rewrite. One statement does both, so both see one state of the catalog.
func (g *guard) compareCatalog(ctx context.Context, on *committer) error {
	var reason string
	err := on.conn.QueryRow(ctx, `
		with now as materialized (
			select coalesce(levada.drift(e), '') as reason, levada.storage(shape) as storage
			from levada.epoch e where id = $1),
		renewed as (
			update levada.epoch e set storage = now.storage from now
			where id = $1 and reason = '' and e.storage <> now.storage)
		select coalesce((select reason from now), 'its row in levada.epoch is gone')`, g.epoch.ID).Scan(&reason)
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
	return g.compareCatalog(ctx, g.barriers)
}

// awaitStandbys returns once a failover could not take the version back. One barrier covers every commit made before it.
func (g *guard) awaitStandbys(ctx context.Context, version uint64) (err error) {
	for version > g.safe && g.synchronous.Load() && err == nil {
		time.Sleep(time.Until(g.lastBarrier.Add(barrierGap)))
		g.lastBarrier = time.Now()
		g.safe, _, err = g.barriers.commit(ctx, barrierPrefix)
	}
	return err
}
