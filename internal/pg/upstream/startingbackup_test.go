package upstream

import (
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// A role without pg_read_all_stats cannot tell such a connection from a standby that has no slot.
func TestABackupThatIsSeenBeforeItHasASlotIsNoStandby(t *testing.T) {
	t.Parallel()
	if names := standbysAfterAStartingBackup(t, false); len(names) > 0 {
		t.Errorf("took %q for standbys", names)
	}
}

func TestABackupHasNoStandbyOfItsNameForgotten(t *testing.T) {
	t.Parallel()
	if names := standbysAfterAStartingBackup(t, true); len(names) != 1 {
		t.Errorf("the standbys are %q", names)
	}
}

func standbysAfterAStartingBackup(t *testing.T, namesakeIsAway bool) []string {
	primary := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"), "create role app login replication", "create database app owner app")
	url := strings.Replace(primary.URL("app"), "postgres@", "app@", 1)
	pgtest.Exec(t, url, "create table t (id int primary key)")
	f := follow(t, url, tables("t"))
	f.tail.Close()
	connect := func() *pgconn.PgConn {
		conn, err := pgconn.Connect(f.ctx, primary.URL("app")+"&replication=true&application_name=cluster-2")
		f.must(err)
		f.must(recordStandbys(f.ctx, pgtest.Connect(t, f.url)))
		return conn
	}
	if namesakeIsAway {
		hangUp(connect())
	}
	conn := connect()
	defer hangUp(conn)
	f.must(conn.Exec(f.ctx, "CREATE_REPLICATION_SLOT pg_basebackup_123 TEMPORARY PHYSICAL RESERVE_WAL").Close())
	from, err := pglogrepl.ParseLSN(ask[string](f, "select pg_current_wal_flush_lsn()::text"))
	f.must(err)
	f.must(pglogrepl.StartReplication(f.ctx, conn, "pg_basebackup_123", from,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))
	f.must(recordStandbys(f.ctx, pgtest.Connect(t, f.url)))
	return ask[[]string](f, "select array(select name from levada.standby)")
}
