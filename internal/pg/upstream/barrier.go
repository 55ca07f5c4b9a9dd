package upstream

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Prefixes of the logical messages that we commit. A heartbeat's commit is a version; a barrier's is not.
const (
	heartbeatPrefix = "levada.heartbeat"
	barrierPrefix   = "levada.barrier"

	// HeartbeatSQL makes its transaction reach every node, though it changes no row.
	HeartbeatSQL = "pg_logical_emit_message(true, '" + heartbeatPrefix + "', '')"
)

// committer is a connection that commits logical messages, which leave no dead rows behind. Its commits wait for the
// synchronous standbys, so each proves that they have all before it, by Postgres's own rules and with no privilege.
type committer struct {
	conn   *pgx.Conn
	warned error
}

func (db *DB) connectCommitter(ctx context.Context, purpose string) (_ *committer, err error) {
	c := &committer{}
	config := db.configure(purpose, settings{"client_min_messages": "warning"})
	// A commit whose wait for the standbys is cancelled succeeds, with only a warning.
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		c.warned = fmt.Errorf("a commit may not have reached the standbys: %s", notice.Message)
	}
	c.conn, err = pgx.ConnectConfig(ctx, config)
	return c, err
}

// commit returns a position up to which the standbys have the WAL: the end of the WAL just before this commit. It ignores
// the position that pg_logical_emit_message returns, which is reported to be an unrelated one on Aurora.
func (c *committer) commit(ctx context.Context, prefix string) (safe uint64, err error) {
	c.warned = nil
	err = c.conn.QueryRow(ctx, "select pg_current_wal_insert_lsn() - '0/0' from pg_logical_emit_message(true, $1, '')", prefix).Scan(&safe)
	if err = cmp.Or(err, c.warned); err != nil {
		return 0, err
	}
	return safe, nil
}

// hasStandbys reports whether commits wait for synchronous standbys, and fails if a tailer could count as one.
func hasStandbys(ctx context.Context, conn *pgx.Conn) (bool, error) {
	var names string
	if err := conn.QueryRow(ctx, "select current_setting('synchronous_standby_names')").Scan(&names); err != nil {
		return false, err
	}
	if countsAsStandby(names) {
		return false, setupError(standbyProblem(names))
	}
	return names != "", nil
}
