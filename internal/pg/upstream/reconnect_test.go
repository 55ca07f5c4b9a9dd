package upstream

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// A sender has no slot during its handshake, which may also fail, and a role without pg_read_all_stats sees no more than that.
func TestAStandbyThatReconnectsIsNotAlsoAwaitedWithoutItsSlot(t *testing.T) {
	t.Parallel()
	primary := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"), "create role app login replication", "create database app owner app")
	url := strings.Replace(primary.URL("app"), "postgres@", "app@", 1)
	pgtest.Exec(t, url, "create table t (id int primary key)")
	f := follow(t, url, tables("t"))
	f.tail.Close()
	f.exec("select pg_create_physical_replication_slot('spare', true)")
	control := pgtest.Connect(t, f.url)
	connect := func() *pgconn.PgConn {
		conn, err := pgconn.Connect(f.ctx, primary.URL("app")+"&replication=true&application_name=walreceiver")
		f.must(err)
		f.must(recordStandbys(f.ctx, control))
		f.must(recordStandbys(f.ctx, control))
		return conn
	}
	leave := func(conn *pgconn.PgConn) {
		hangUp(conn)
		f.awaitSQL("count(*) = 0 from pg_stat_activity where application_name = 'walreceiver'")
		f.must(recordStandbys(f.ctx, control))
	}
	visit := func(want ...string) {
		t.Helper()
		conn := connect()
		from, err := pglogrepl.ParseLSN(ask[string](f, "select pg_current_wal_flush_lsn()::text"))
		f.must(err)
		f.must(pglogrepl.StartReplication(f.ctx, conn, "spare", from, pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))
		f.must(recordStandbys(f.ctx, control))
		leave(conn)
		if got := ask[[]string](f, "select array(select name from levada.standby order by 1)"); !slices.Equal(got, want) {
			t.Fatalf("the standbys are %q, not %q", got, want)
		}
	}
	visit("spare")
	visit("spare")
	leave(connect())
	leave(connect())
	visit("spare")

	// One that stays without a slot is another server, and is still awaited when it is away.
	namesake := connect()
	f.exec("update levada.newcomer set since = since - interval '1 min'")
	f.must(recordStandbys(f.ctx, control))
	leave(namesake)
	visit("spare", "walreceiver")
}
