package tail

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
)

const (
	hiddenLookGap  = 10 * time.Millisecond
	hiddenPatience = 2 * time.Second // after which the operator is told
)

// outwaitHidden returns once snapshots show every migration that had committed before the call, although this role may not
// see that it waits for a standby. Either of two events proves that, and a server may give only one of them soon:
//
//   - A later commit at the strictest level returns, since Postgres releases commits in order. But Neon's storage, for one,
//     reports what it has applied only every ten minutes.
//   - Each such transaction ends, or is seen to wait for a lock. But a migration can run for hours.
func (p *ddlPoller) outwaitHidden(ctx context.Context) error {
	var hidden []uint32
	var role string
	err := p.conn.QueryRow(ctx, "select levada.hidden_migrations($1), quote_ident(current_user)", p.look.Watched).Scan(&hidden, &role)
	if err != nil || len(hidden) == 0 {
		return err
	}
	probe, err := p.db.ConnectCommitter(ctx, "control")
	if err != nil {
		return err
	}
	pid, released := probe.Conn.PgConn().PID(), make(chan error, 1)
	probing, abandon := context.WithCancel(ctx)
	defer abandon()
	go func() {
		defer pg.HangUp(probe.Conn)
		var batch pgx.Batch // the message is not transactional, so the stream has no commit for which to look again
		batch.Queue("select set_config('synchronous_commit', 'remote_apply', true), pg_current_xact_id(), "+
			"pg_logical_emit_message(false, $1, '')", pg.BarrierPrefix)
		released <- probe.Send(probing, &batch)
	}()
	for looks, overdue := time.Tick(hiddenLookGap), time.After(hiddenPatience); len(hidden) > 0; {
		select {
		case err := <-released:
			return err
		case <-overdue:
			p.db.Log.Warn("commits wait until another role's migration ends, or the synchronous standby has applied them, " +
				"since this role may not see whether that migration has committed: run GRANT pg_monitor TO " + role)
		case <-looks:
			err := p.conn.QueryRow(ctx, "select array(select unnest(levada.hidden_migrations($1)) intersect select unnest($2::oid[]))",
				p.look.Watched, hidden).Scan(&hidden)
			if err != nil {
				return err
			}
		}
	}
	// A commit that waits for a standby does not notice that its client has hung up.
	_, err = p.conn.Exec(ctx, "select pg_terminate_backend(pid) from pg_stat_activity where pid = $1 and usename = session_user", pid)
	return err
}
