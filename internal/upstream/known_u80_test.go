//go:build knownbugs

package upstream

import (
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/localpg"
	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// A role without pg_read_all_stats cannot tell such a connection from a standby that has no slot.
func TestABackupThatIsSeenBeforeItHasASlotIsNoStandby(t *testing.T) {
	primary := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"), "create role app login replication", "create database app owner app")
	url := strings.Replace(primary.URL("app"), "postgres@", "app@", 1)
	pgtest.Exec(t, url, "create table t (id int primary key)")
	f := follow(t, url, tables("t"))
	f.tail.Close()
	conn, err := pgconn.Connect(f.ctx, primary.URL("app")+"&replication=true&application_name=cluster-2")
	f.must(err)
	defer hangUp(conn)
	f.must(recordStandbys(f.ctx, pgtest.Connect(t, f.url)))
	f.must(conn.Exec(f.ctx, "CREATE_REPLICATION_SLOT pg_basebackup_123 TEMPORARY PHYSICAL RESERVE_WAL").Close())
	from, err := pglogrepl.ParseLSN(ask[string](f, "select pg_current_wal_flush_lsn()::text"))
	f.must(err)
	f.must(pglogrepl.StartReplication(f.ctx, conn, "pg_basebackup_123", from,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))
	f.must(recordStandbys(f.ctx, pgtest.Connect(t, f.url)))
	if names := ask[[]string](f, "select array(select name from levada.standby)"); len(names) > 0 {
		t.Fatalf("took %q for standbys", names)
	}
}
