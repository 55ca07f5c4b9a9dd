//go:build knownbugs

package upstream

import (
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAStandbyWhoseHandshakeTakesAMinuteIsAwaitedOnce(t *testing.T) {
	primary := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"), "create role app login replication", "create database app owner app")
	url := strings.Replace(primary.URL("app"), "postgres@", "app@", 1)
	pgtest.Exec(t, url, "create table t (id int primary key)")
	f := follow(t, url, tables("t"))
	f.tail.Close()
	f.exec("select pg_create_physical_replication_slot('spare', true)")
	control := pgtest.Connect(t, f.url)
	for _, handshake := range []string{"0 s", "1 min"} {
		conn, err := pgconn.Connect(f.ctx, primary.URL("app")+"&replication=true&application_name=walreceiver")
		f.must(err)
		f.must(recordStandbys(f.ctx, control))
		f.exec("update levada.newcomer set since = since - interval '" + handshake + "'")
		f.must(recordStandbys(f.ctx, control))
		from, err := pglogrepl.ParseLSN(ask[string](f, "select pg_current_wal_flush_lsn()::text"))
		f.must(err)
		f.must(pglogrepl.StartReplication(f.ctx, conn, "spare", from, pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))
		f.must(recordStandbys(f.ctx, control))
		if ask[bool](f, "select exists (select from levada.standby where not slot)") {
			t.Fatalf("after a handshake of %s, it is also awaited without its slot", handshake)
		}
		hangUp(conn)
		f.awaitSQL("count(*) = 0 from pg_stat_activity where application_name = 'walreceiver'")
	}
}
