package pg

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// Moment is how Postgres stands.
type Moment struct {
	Position uint64    // that no commit so far is past
	History  uint64    // as Tail.History
	Clock    time.Time // by Postgres's clock
}

// Now returns the present Moment. It needs nothing that Install makes.
func (db *DB) Now(ctx context.Context) (m Moment, err error) {
	err = WithConn(ctx, db, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `select pg_current_wal_insert_lsn() - '0/0', `+HistorySQL+`, clock_timestamp()`).
			Scan(&m.Position, &m.History, &m.Clock)
	})
	return m, err
}

// HistorySQL names the present lifetime of the Postgres server by the microsecond at which it started. Within one lifetime the
// WAL only grows, and no files can be restored without a restart. So any two commits that were delivered during the same
// lifetime are in one history, which the system id and the timeline cannot promise after a disk has been put back.
const HistorySQL = `(extract(epoch from pg_postmaster_start_time()) * 1000000)::bigint`
