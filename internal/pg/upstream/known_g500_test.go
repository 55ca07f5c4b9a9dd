//go:build knownbugs

package upstream

import (
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestANewStandbyWithoutASlotIsAwaitedThoughANamesakeHasOne(t *testing.T) {
	for name, grant := range map[string]string{"with statistics": "in role pg_read_all_stats", "without": ""} {
		t.Run(name, func(t *testing.T) {
			primary := pgtest.Server(t, localpg.Options{})
			pgtest.Exec(t, primary.URL("postgres"), "create role app login replication "+grant, "create database app owner app")
			url := strings.Replace(primary.URL("app"), "postgres@", "app@", 1)
			pgtest.Exec(t, url, "create table t (id int primary key)")
			f := follow(t, url, tables("t"))
			f.tail.Close()
			f.exec("select pg_create_physical_replication_slot('spare', true)")
			control, admin := pgtest.Connect(t, f.url), newFixture(t, primary.URL("app"), nil)
			const senders = " from pg_stat_replication where application_name = 'walreceiver'"
			stream := func(slot string) *pgconn.PgConn {
				conn, err := pgconn.Connect(f.ctx, primary.URL("app")+"&replication=true&application_name=walreceiver")
				f.must(err)
				from, err := pglogrepl.ParseLSN(ask[string](f, "select pg_current_wal_flush_lsn()::text"))
				f.must(err)
				conn.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION " + slot + " PHYSICAL " + from.String()})
				f.must(conn.Frontend().Flush())
				f.must(pglogrepl.SendStandbyStatusUpdate(f.ctx, conn, pglogrepl.StandbyStatusUpdate{WALWritePosition: from}))
				admin.awaitSQL("bool_and(state = 'streaming' and replay_lsn is not null)" + senders)
				return conn
			}
			isAwaited := func() bool {
				f.must(recordStandbys(f.ctx, control))
				return ask[bool](f, "select exists (select from levada.standby where not slot)")
			}

			defer hangUp(stream("SLOT spare"))
			if isAwaited() {
				t.Fatal("the first standby was recorded without its slot")
			}
			second := stream("")
			if !isAwaited() {
				t.Fatal("the second standby was never recorded")
			}
			hangUp(second)
			admin.awaitSQL("count(*) = 1" + senders)
			if !isAwaited() {
				t.Fatal("a standby that had caught up was forgotten when it left")
			}
		})
	}
}
