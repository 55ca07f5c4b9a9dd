package harness

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
)

// SilenceOneOfAQuorum starts two standbys, and pauses the one that has the options.
func SilenceOneOfAQuorum(t *testing.T, f *Fixture, old *localpg.Server, options localpg.Options) (wake func()) {
	silent := pgtest.Standby(t, old, "a", options)
	pgtest.Standby(t, old, "b", localpg.Options{})
	pgtest.Exec(t, old.URL("postgres"), "alter system set wal_sender_timeout = '10min'",
		"alter system set synchronous_standby_names = 'ANY 1 (a, b)'", "select pg_reload_conf()")
	f.AwaitSQL("current_setting('synchronous_standby_names') <> ''")
	f.AwaitSQL("count(*) = 2 from levada.replica where servers > 0")
	conn, err := pgx.Connect(f.Ctx, silent.URL("postgres"))
	f.Must(err)
	defer pg.HangUp(conn)
	var receiver int
	f.Must(conn.QueryRow(f.Ctx, "select pid from pg_stat_wal_receiver").Scan(&receiver))
	f.Must(syscall.Kill(receiver, syscall.SIGSTOP))
	return func() { f.Must(syscall.Kill(receiver, syscall.SIGCONT)) }
}

// AwaitFencer returns once a condition on pg_stat_activity holds for one of the fence's processes.
func (f *Fixture) AwaitFencer(condition string) {
	f.Helper()
	conn := pgtest.Connect(f.TB, f.URL)
	defer pg.HangUp(conn)
	question := "select exists (select from pg_stat_activity where pid = any($1) and " + condition + ")"
	f.Await(condition, func() (holds bool) {
		f.Must(conn.QueryRow(f.Ctx, question, f.Tail.Status().Fencers).Scan(&holds))
		return holds
	})
}

// WantHeldBack makes a commit, and checks that the Tail has read it and looked for a standby that has it, again and again.
func (f *Fixture) WantHeldBack(obstacle string) {
	f.Helper()
	before := Ask[uint64](f, "select pg_current_wal_insert_lsn() - '0/0'")
	f.Exec("insert into t select max(id) + 1 from t")
	for range 3 {
		now := Ask[string](f, "select clock_timestamp()::text")
		f.AwaitFencer(fmt.Sprintf("query_start > '%s' and query like '%%jsonb_agg%%'", now))
	}
	if passed := f.Tail.Status().Fenced; passed > before {
		f.Fatalf("delivered up to %d, though no standby has more than %d", passed, before)
	}
	standbys, err := install.Standbys(f.Ctx, f.DB, nil)
	if f.Must(err); !strings.Contains(standbys.Obstacle(), obstacle) {
		f.Fatalf("the operator is told %q", standbys.Obstacle())
	}
}

const StandbyFollows = "synchronous and exists (select from levada.replica where servers > 0 and not presumed) from levada.epoch"

const NoPhysicalSender = "count(*) = 0 from pg_stat_activity where backend_type = 'walsender' and datid is null"
