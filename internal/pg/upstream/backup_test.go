package upstream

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
	"github.com/levada-sync/levada/internal/pg/failover"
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
	f := follow(t, url, tables("t"))
	conn, err := pgconn.Connect(f.ctx, primary.URL("app")+"&replication=true&application_name=standby1")
	f.must(err)
	defer hangUp(conn)
	f.must(conn.Exec(f.ctx, "CREATE_REPLICATION_SLOT standby1 PHYSICAL RESERVE_WAL").Close())
	from, err := pglogrepl.ParseLSN(ask[string](f, "select pg_current_wal_flush_lsn()::text"))
	f.must(err)
	f.must(pglogrepl.StartReplication(f.ctx, conn, "standby1", from,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))
	f.must(failover.Record(f.ctx, pgtest.Connect(t, f.url), false))
	standbys, err := f.db.Standbys(f.ctx, nil)
	if f.must(err); standbys.Awaited() {
		t.Fatalf("a backup was taken for a standby: %v", standbys)
	}
	f.exec("insert into public.t values (1)")
	f.verify()
}

func TestAnUpgradeMakesNobodyWaitForADump(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.exec("update levada.meta set version = version - 1")
	dump := pgtest.Connect(t, f.url)
	_, err := dump.Exec(f.ctx, "begin; lock levada.epoch, levada.ledger, levada.meta in access share mode")
	f.must(err)

	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	if _, err := f.db.Installation.Install(ctx); sqlState(err) != lockNotAvailable {
		t.Fatalf("the upgrade did not give up its place in the queue for the lock: %v", err)
	}
	_, err = dump.Exec(f.ctx, "commit")
	f.must(err)
	for { // as a node does
		if _, err = f.db.Installation.Install(ctx); sqlState(err) != lockNotAvailable {
			break
		}
	}
	if f.must(err); ask[int](f, "select version from levada.meta") != installVersion {
		t.Fatal("the upgrade did not happen after the dump")
	}
}

func TestAnUpgradeGetsPastSlowWritesThatOverlap(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.tail.Close()
	f.exec("update levada.meta set version = version - 1; alter table levada.ledger drop retired")
	var stop atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop.Store(true)
	for i := range 4 {
		conn := pgtest.Connect(t, f.url)
		writers.Go(func() {
			for pause := 0.25 * float64(i); !stop.Load(); pause = 1 {
				_, err := conn.Exec(f.ctx, fmt.Sprintf("select from levada.ledger; select pg_sleep(%g)", pause))
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	f.awaitSQL("count(*) = 4 from pg_stat_activity where state = 'active' and query like '%pg_sleep(1)'")
	f.await("the schema has been upgraded", func() bool { // as a node does
		_, err := f.db.Installation.Install(f.ctx)
		if sqlState(err) != lockNotAvailable {
			f.must(err)
		}
		return err == nil
	})
}
