package pg

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/pghosts"
)

// Prefixes of the logical messages that we commit. A heartbeat's commit is a version; a barrier's is not.
const (
	HeartbeatPrefix = "levada.heartbeat"
	BarrierPrefix   = "levada.barrier"

	// HeartbeatSQL makes its transaction reach every node, though it changes no row.
	HeartbeatSQL = "pg_logical_emit_message(true, '" + HeartbeatPrefix + "', '')"
)

// Committer is a connection whose commits wait for the synchronous standbys. So each proves that they have all before it,
// by Postgres's own rules and with no privilege.
type Committer struct {
	Conn   *pgx.Conn
	warned error
}

func (db *DB) ConnectCommitter(ctx context.Context, purpose string) (*Committer, error) {
	plain := pghosts.Pgx("", db.Configure(purpose, Settings{"client_min_messages": "warning"}))
	open := func(ctx context.Context, config *pgconn.Config) (c *Committer, conn *pgconn.PgConn, err error) {
		c = new(Committer)
		// A commit whose wait for the standbys is cancelled succeeds, with only a warning.
		config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
			c.warned = fmt.Errorf("a commit may not have reached the standbys: %s", notice.Message)
		}
		c.Conn, conn, err = plain.Open(ctx, config)
		return c, conn, err
	}
	return pghosts.Connect(ctx, db.Primaries.Logins, pghosts.Kind[*Committer]{Name: "committer", Config: plain.Config, Open: open})
}

// Barrier returns a position up to which the standbys have the WAL: the end of the WAL just before this commit. It ignores
// the position that pg_logical_emit_message returns, which is reported to be an unrelated one on Aurora.
//
// The queries in after run once the commit has returned, in the same round trip.
func (c *Committer) Barrier(ctx context.Context, after ...*pgx.QueuedQuery) (safe uint64, err error) {
	var batch pgx.Batch
	batch.Queue("begin")
	batch.Queue("select pg_current_wal_insert_lsn() - '0/0' from pg_logical_emit_message(true, $1, '')", BarrierPrefix).
		QueryRow(func(r pgx.Row) error { return r.Scan(&safe) })
	batch.Queue("commit")
	batch.QueuedQueries = append(batch.QueuedQueries, after...)
	if err = c.Send(ctx, &batch); err != nil {
		return 0, err
	}
	return safe, nil
}

// Send fails unless each commit of the batch has waited for the standbys.
func (c *Committer) Send(ctx context.Context, batch *pgx.Batch) error {
	c.warned = nil
	err := c.Conn.SendBatch(ctx, batch).Close()
	return cmp.Or(err, c.warned)
}

// Pipeline is for a caller that needs some results before the rest. It must ask Warned after the last.
func (c *Committer) Pipeline(ctx context.Context) *pgconn.Pipeline {
	c.warned = nil
	return c.Conn.PgConn().StartPipeline(ctx)
}

// Warned fails unless each commit of the last pipeline has waited for the standbys.
func (c *Committer) Warned() error { return c.warned }

// AskForStandbys finds whether commits wait for synchronous standbys, and fails if a tailer could count as one.
func AskForStandbys(batch *pgx.Batch, synchronous *bool) {
	batch.Queue("select current_setting('synchronous_standby_names')").QueryRow(func(r pgx.Row) error {
		var names string
		err := r.Scan(&names)
		if err == nil {
			*synchronous, err = NamesStandbys(names)
		}
		return err
	})
}

// NamesStandbys is AskForStandbys for a caller that has read synchronous_standby_names.
func NamesStandbys(names string) (bool, error) {
	if CountsAsStandby(names) {
		return false, SetupError(StandbyProblem(names))
	}
	return names != "", nil
}

func CheckStandbyNames(ctx context.Context, conn *pgx.Conn) error {
	var batch pgx.Batch
	AskForStandbys(&batch, new(bool))
	return conn.SendBatch(ctx, &batch).Close()
}

// CountsAsStandby reports whether Postgres could take the tailer's confirmations for a standby's.
func CountsAsStandby(names string) bool {
	return failover.Names(names, "*") || failover.Names(names, "levada-tailer")
}

func StandbyProblem(names string) string {
	return fmt.Sprintf("synchronous_standby_names is %q, so a tailer could count as a standby, and commits would wait "+
		"for it and be lost in a failover: list the real standbys by name", names)
}
