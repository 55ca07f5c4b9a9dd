package tail_test

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
)

func TestTheGuidesRoleTakesNoNamedBackupForAStandby(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../../docs/deploying.md")
	if err != nil {
		t.Fatal(err)
	}
	wantNamedBackupIgnored(t, regexp.MustCompile(`GRANT pg_\w+ TO levada`).FindAllString(string(guide), -1)...)
}

// wantNamedBackupIgnored streams the WAL as pg_basebackup -C -S standby1 does under the application_name standby1.
func wantNamedBackupIgnored(t *testing.T, grants ...string) {
	primary := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"),
		append([]string{"create role levada login replication", "alter role levada set search_path = public",
			"create database app owner levada"}, grants...)...)
	url := strings.Replace(primary.URL("app"), "postgres@", "levada@", 1)
	pgtest.Exec(t, url, "create table public.t (id int primary key)")
	f := harness.Follow(t, url, harness.Tables("t"))
	conn, err := pgconn.Connect(f.Ctx, primary.URL("app")+"&replication=true&application_name=standby1")
	f.Must(err)
	defer pg.HangUp(conn)
	f.Must(conn.Exec(f.Ctx, "CREATE_REPLICATION_SLOT standby1 PHYSICAL RESERVE_WAL").Close())
	from, err := pglogrepl.ParseLSN(harness.Ask[string](f, "select pg_current_wal_flush_lsn()::text"))
	f.Must(err)
	f.Must(pglogrepl.StartReplication(f.Ctx, conn, "standby1", from,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))
	f.Must(failover.Record(f.Ctx, pgtest.Connect(t, f.URL), false))
	standbys, err := install.Standbys(f.Ctx, f.DB, nil)
	if f.Must(err); standbys.Awaited() {
		t.Fatalf("a backup was taken for a standby: %v", standbys)
	}
	f.Exec("insert into public.t values (1)")
	f.Verify()
}

func TestAnUpgradeMakesNobodyWaitForADump(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	f.Exec("update levada.meta set version = version - 1")
	dump := pgtest.Connect(t, f.URL)
	_, err := dump.Exec(f.Ctx, "begin; lock levada.epoch, levada.ledger, levada.meta in access share mode")
	f.Must(err)

	ctx, cancel := context.WithTimeout(f.Ctx, time.Minute)
	defer cancel()
	if _, err := f.Installation.Install(ctx); pg.SQLState(err) != pg.LockNotAvailable {
		t.Fatalf("the upgrade did not give up its place in the queue for the lock: %v", err)
	}
	_, err = dump.Exec(f.Ctx, "commit")
	f.Must(err)
	for { // as a node does
		if _, err = f.Installation.Install(ctx); pg.SQLState(err) != pg.LockNotAvailable {
			break
		}
	}
	if f.Must(err); harness.Ask[int](f, "select version from levada.meta") != pg.InstallVersion {
		t.Fatal("the upgrade did not happen after the dump")
	}
}

func TestAnUpgradeGetsPastSlowWritesThatOverlap(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	f.Tail.Close()
	f.Exec("update levada.meta set version = version - 1; alter table levada.ledger drop retired")
	var stop atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop.Store(true)
	for i := range 4 {
		conn := pgtest.Connect(t, f.URL)
		writers.Go(func() {
			for pause := 0.25 * float64(i); !stop.Load(); pause = 1 {
				_, err := conn.Exec(f.Ctx, fmt.Sprintf("select from levada.ledger; select pg_sleep(%g)", pause))
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	f.AwaitSQL("count(*) = 4 from pg_stat_activity where state = 'active' and query like '%pg_sleep(1)'")
	f.Await("the schema has been upgraded", func() bool { // as a node does
		_, err := f.Installation.Install(f.Ctx)
		if pg.SQLState(err) != pg.LockNotAvailable {
			f.Must(err)
		}
		return err == nil
	})
}
