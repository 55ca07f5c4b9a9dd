package snapshot

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/row"
)

// ErrCannotMend says that a copy cannot be mended, and must be replaced.
var ErrCannotMend = errors.New("the copy cannot be repaired")

// Base is a copy from before a gap. Postgres is known to have all its commits, unless it is forked.
type Base struct {
	// Fork, unless it is 0, is the last position that the copy is known to share with Postgres. The copy's rows of later
	// versions mean nothing, and it may lack any.
	Fork uint64

	Schema  *row.Schema
	History uint64 // the lifetime of Postgres in which that was found

	horizon uint64        // the copy has the work of every transaction before this one
	state   *schema.State // as recorded for its version; nil unless FindBase has found it
}

// FindBase takes a copy's version and schema, and a lifetime of Postgres that had that version, or 0. The copy must have passed
// epochs.CheckCopy. The error is ErrCannotMend unless a slot was lost since, and the marks show what the copy has.
func FindBase(ctx context.Context, db *pg.DB, epoch string, version, history uint64, synced *row.Schema) (*Base, error) {
	return pg.Ask(ctx, db, func(conn *pgx.Conn) (*Base, error) { return findBase(ctx, db, conn, epoch, version, history, synced) })
}

func findBase(ctx context.Context, db *pg.DB, conn *pgx.Conn, epoch string, version, history uint64, synced *row.Schema) (*Base, error) {
	e, err := epochs.Check(ctx, db, conn, epoch)
	if err != nil {
		return nil, err
	}
	b := &Base{Schema: synced, History: e.History}
	var shared bool
	var revisions [][]byte
	// Once Postgres is known to have the copy's version, the marks of its earlier lifetimes hold for the copy too.
	err = conn.QueryRow(ctx, `select `+schema.RevisionsSQL+`,
			coalesce(bool_or(history = $2 and position >= $1), false),
			coalesce(max(horizon::text::int8) filter (where position <= $1
				and horizon::text::int8 > `+oldestHorizonSQL+`), 0)
		from levada.mark`, version, history).Scan(&revisions, &shared, &b.horizon)
	switch {
	case err != nil:
		return nil, err
	case version >= e.Began:
		return nil, fmt.Errorf("%w: no slot was lost after its version", ErrCannotMend)
	case !shared && history != e.History || b.horizon == 0 || len(revisions) == 0:
		return nil, fmt.Errorf("%w: it shares no mark with Postgres", ErrCannotMend)
	}
	b.state, err = schema.ParseState(revisions...)
	if err == nil && b.state.Number != synced.Number { // the state after the gap may give that number to another
		const reason = "the slot is lost, and only the second tailer had delivered the last schema"
		err = errors.Join(pg.Ended(reason), epochs.End(ctx, conn, epoch, reason))
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

// Fork is the last mark that a copy of one epoch shares with the next.
type Fork struct{ Position, Horizon uint64 }

// FindFork takes a copy of another epoch, with its version and a lifetime of Postgres that had that. It returns the zero Fork
// unless a failover has led from that epoch to this one, and lost none of the copy's migrations.
func FindFork(ctx context.Context, db *pg.DB, epoch string, had row.Epoch, version, history uint64) (fork Fork, err error) {
	err = pg.WithConn(ctx, db, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `select coalesce(max(position), 0), coalesce(max(horizon::text::int8), 0) from levada.mark, levada.epoch
			where id = $1 and parent = $2 and parent_schema >= $3 and number > 0 and position <= $4 and history = $5`,
			epoch, had.ID, had.Schema.Number, version, history).Scan(&fork.Position, &fork.Horizon)
	})
	return fork, err
}

// HorizonAt returns a transaction before which a copy at a version has all work, or 0. The marks go back an hour.
func HorizonAt(ctx context.Context, db *pg.DB, version, history uint64) (horizon uint64, err error) {
	err = pg.WithConn(ctx, db, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "select coalesce(max(horizon::text::int8), 0) from levada.mark where history = $2 and position <= $1",
			version, history).Scan(&horizon)
	})
	return horizon, err
}

// BaseFrom is FindBase for a copy whose horizon is known, whatever has left the gap after it. That may be a Draft.
func BaseFrom(ctx context.Context, db *pg.DB, epoch string, history, horizon uint64, schema *row.Schema) (*Base, error) {
	b := &Base{Schema: schema, History: history, horizon: horizon}
	return b, pg.WithConn(ctx, db, func(conn *pgx.Conn) error {
		var oldest int64
		e, err := epochs.Check(ctx, db, conn, epoch)
		if err == nil {
			err = conn.QueryRow(ctx, "select "+oldestHorizonSQL).Scan(&oldest)
		}
		if err == nil && (history != e.History || int64(horizon) <= max(oldest, 0)) {
			err = fmt.Errorf("%w: Postgres has restarted since it was read, or has gone too far on", ErrCannotMend)
		}
		return err
	})
}

// oldestHorizonSQL keeps a horizon far from where transaction ids wrap around.
const oldestHorizonSQL = `pg_snapshot_xmax(pg_current_snapshot())::text::int8 - (1 << 30)`

// Ancestor returns the base's table that has the stored rows of one from a later schema, or nil.
func (b *Base) Ancestor(t *row.Table) *row.Table {
	if had := b.Schema.Heir(t); had != nil && !had.Hidden && !t.Hidden {
		return had
	}
	return nil
}
