package upstream

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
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
	Position uint64    // that no commit so far is past
	History  uint64    // as Tail.History
	Clock    time.Time // by Postgres's clock
}

// Now returns the present Moment. It needs nothing that Install makes.
func (db *DB) Now(ctx context.Context) (m Moment, err error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return m, err
	}
	defer hangUp(conn)
	err = conn.QueryRow(ctx, `select pg_current_wal_insert_lsn() - '0/0', `+HistorySQL+`, clock_timestamp()`).
		Scan(&m.Position, &m.History, &m.Clock)
	return m, err
}

// Fences returns how far each line has come that has passed a version. A tailer moves its fence before it delivers, so this
// holds whatever has become of the log.
func Fences(ctx context.Context, db *DB, after uint64) (byLine map[string]uint64, err error) {
	err = WithConn(ctx, db, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "select jsonb_object_agg(line, upto) from levada.fence where -upto < -$1::int8", after).Scan(&byLine)
	})
	return byLine, err
}
