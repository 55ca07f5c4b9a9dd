package upstream

import (
	"context"
	"time"
)

// History returns what Tail.History would now.
func (db *DB) History(ctx context.Context) (history uint64, err error) {
	conn, err := db.connect(ctx, "control", nil)
	if err != nil {
		return 0, err
	}
	defer hangUp(conn)
	err = conn.QueryRow(ctx, "select "+HistorySQL).Scan(&history)
	return history, err
}

// Now returns a position that no commit so far is past, and the time by Postgres's clock.
func (db *DB) Now(ctx context.Context) (position uint64, clock time.Time, err error) {
	conn, err := db.connect(ctx, "control", nil)
	if err != nil {
		return 0, clock, err
	}
	defer hangUp(conn)
	err = conn.QueryRow(ctx, "select pg_current_wal_insert_lsn() - '0/0', clock_timestamp()").Scan(&position, &clock)
	return position, clock, err
}
