package upstream

import (
	"cmp"
	"context"
	"fmt"
	"sync"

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

// committer is a connection whose commits wait for the synchronous standbys. So each proves that they have all before it,
// by Postgres's own rules and with no privilege.
type committer struct {
	conn   *pgx.Conn
	warned error
}

func (k *connector) connectCommitter(ctx context.Context, purpose string) (_ *committer, err error) {
	c := &committer{}
	config := k.configure(purpose, settings{"client_min_messages": "warning"})
	// A commit whose wait for the standbys is cancelled succeeds, with only a warning.
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		c.warned = fmt.Errorf("a commit may not have reached the standbys: %s", notice.Message)
	}
	c.conn, err = pgx.ConnectConfig(ctx, config)
	return c, err
}

// barrier returns a position up to which the standbys have the WAL: the end of the WAL just before this commit. It ignores
// the position that pg_logical_emit_message returns, which is reported to be an unrelated one on Aurora.
//
// The queries in after run once the commit has returned, in the same round trip.
func (c *committer) barrier(ctx context.Context, after ...*pgx.QueuedQuery) (safe uint64, err error) {
	var batch pgx.Batch
	batch.Queue("begin")
	batch.Queue("select pg_current_wal_insert_lsn() - '0/0' from pg_logical_emit_message(true, $1, '')", barrierPrefix).
		QueryRow(func(r pgx.Row) error { return r.Scan(&safe) })
	batch.Queue("commit")
	batch.QueuedQueries = append(batch.QueuedQueries, after...)
	if err = c.send(ctx, &batch); err != nil {
		return 0, err
	}
	return safe, nil
}

// send fails unless each commit of the batch has waited for the standbys.
func (c *committer) send(ctx context.Context, batch *pgx.Batch) error {
	c.warned = nil
	err := c.conn.SendBatch(ctx, batch).Close()
	return cmp.Or(err, c.warned)
}

// flusher makes a snapshot safe to read. A snapshot shows asynchronous commits, which a backend's crash can take back with no
// sign in the history. Any goroutine may flush.
type flusher struct {
	mu   sync.Mutex
	conn *pgx.Conn // nil until it is needed
}

// flush returns once every commit before the call is on Postgres's disk.
func (f *flusher) flush(ctx context.Context, k *connector) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.conn == nil {
		if f.conn, err = k.connect(ctx, "copy", settings{"synchronous_commit": "local"}); err != nil {
			return err
		}
	}
	_, err = f.conn.Exec(ctx, "select pg_logical_emit_message(true, $1, '')", barrierPrefix)
	return err
}

func (f *flusher) close() {
	if f.conn != nil {
		hangUp(f.conn)
	}
}

// askForStandbys finds whether commits wait for synchronous standbys, and fails if a tailer could count as one.
func askForStandbys(batch *pgx.Batch, synchronous *bool) {
	batch.Queue("select current_setting('synchronous_standby_names')").QueryRow(func(r pgx.Row) error {
		var names string
		if err := r.Scan(&names); err != nil {
			return err
		} else if countsAsStandby(names) {
			return setupError(standbyProblem(names))
		}
		*synchronous = names != ""
		return nil
	})
}

func checkStandbyNames(ctx context.Context, conn *pgx.Conn) error {
	var batch pgx.Batch
	askForStandbys(&batch, new(bool))
	return conn.SendBatch(ctx, &batch).Close()
}
