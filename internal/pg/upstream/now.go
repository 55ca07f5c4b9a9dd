package upstream

import (
	"context"
	"time"
)

// History returns what Tail.History would now.
func (db *DB) History(ctx context.Context) (history uint64, err error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return 0, err
	}
	defer hangUp(conn)
	err = conn.QueryRow(ctx, "select "+HistorySQL).Scan(&history)
	return history, err
}

// Moment is how Postgres stands.
type Moment struct {
	Position  uint64    // that no commit so far is past
	History   uint64    // as Tail.History
	Clock     time.Time // by Postgres's clock
	Confirmed uint64    // the version up to which a tailer has had a log store the commits; 0 without a slot
}

// Now returns the present Moment. It needs nothing that Install makes.
func (db *DB) Now(ctx context.Context) (m Moment, err error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return m, err
	}
	defer hangUp(conn)
	err = conn.QueryRow(ctx, `select pg_current_wal_insert_lsn() - '0/0', `+HistorySQL+`, clock_timestamp(),
		coalesce((select confirmed_flush_lsn - '0/0' from pg_replication_slots where slot_name = `+slotNameSQL+`), 0)`).
		Scan(&m.Position, &m.History, &m.Clock, &m.Confirmed)
	return m, err
}
