package install_test

import (
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// From Postgres 17 a tailer looks at the catalog beside the event triggers. These tests bound what that costs an app that
// never turns them off.

// No trigger sees the first statement, so a tailer must note it, and the migration that follows holds the note's row.
func TestAnOpenMigrationAfterANewFileHoldsUpNoDelivery(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.MigratedTables)
	conn := pgtest.Connect(t, f.URL)
	for _, c := range []struct{ first, table string }{
		{"truncate m", "m"}, {"vacuum full m", "m"}, {"grant select (n) on m to public", "m"}, {"vacuum full t", "t"}, {"truncate t", "t"},
	} {
		t.Log(c)
		f.CatchUp()
		for _, sql := range []string{c.first, "begin; alter table " + c.table + " add added int"} {
			_, err := conn.Exec(f.Ctx, sql)
			f.Must(err)
		}
		f.CatchUp()
		_, err := conn.Exec(f.Ctx, "alter table "+c.table+" drop added; commit")
		f.Must(err)
		f.Verify()
	}
}

func TestACrashAfterANewFileStartsNoEpoch(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{Bin: harness.PostgresBin(t, "17")})
	f := harness.FollowAs(t, server.URL("postgres"), true, harness.Migrated, harness.MigratedTables)
	f.Tail.Close()
	f.Exec("vacuum full m", "truncate m", "truncate t1")
	server.Kill()
	f.Must(server.Restart(f.Ctx))
	f.WantSameEpoch()
}

func TestRetypingAColumnOfAPartitionedTableHidesOnlyThat(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.Tables("t"))
	f.Tail.Close()
	f.Exec("alter table t alter v type text using v || 'x'")
	f.WantHidden("t", "v")
	if f.Schema.Table("t") == nil {
		t.Fatal("the whole table is hidden")
	}
	f.Verify()
}

func TestAMigrationThatWasQueuedBehindANewFileHoldsUpNoDelivery(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.MigratedTables)
	first, second, altered := pgtest.Connect(t, f.URL), pgtest.Connect(t, f.URL), make(chan error, 1)
	for _, sql := range []string{"truncate t", "lock table t"} {
		_, err := first.Exec(f.Ctx, "begin; "+sql)
		f.Must(err)
		go func() {
			_, err := second.Exec(f.Ctx, "begin; alter table t add added int")
			altered <- err
		}()
		f.AwaitSQL("count(*) > 0 from pg_stat_activity where wait_event_type = 'Lock' and query like '%add added%'")
		_, err = first.Exec(f.Ctx, "commit")
		f.Must(err)
		f.Must(<-altered)
		f.CatchUp()
		_, err = second.Exec(f.Ctx, "alter table t drop added; commit")
		f.Must(err)
		f.Verify()
	}
}

// The slot's owner never looks, like a tailer that is frozen.
func TestAMigrationDoesNotTimeOutInWaitingForATailer(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.MigratedTables)
	f.Tail.Close()
	f.AwaitSQL("count(*) = 0 from pg_replication_slots where active and database = current_database()")
	holder, err := pgconn.Connect(f.Ctx, f.URL+"&replication=database")
	f.Must(err)
	defer pg.HangUp(holder)
	f.Must(pglogrepl.StartReplication(f.Ctx, holder, harness.Ask[string](f, "select slot::text from levada.epoch"), 0,
		pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names 'levada'"}}))
	for _, timeout := range []string{"statement_timeout", "transaction_timeout"} {
		conn := pgtest.Connect(t, f.URL)
		for _, sql := range []string{"truncate t", "set " + timeout + " = '5s'", "alter table t add " + timeout + " int"} {
			_, err = conn.Exec(f.Ctx, sql)
			f.Must(err)
		}
	}
}

// Each must make a late note, and the first holds the lock for that until it commits.
func TestMigrationsOfTwoTablesDoNotWaitForEachOtherWhileNoTailerRuns(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.MigratedTables)
	f.Tail.Close()
	f.Exec("truncate t", "set local event_triggers = off; alter table m alter n type int using n + 1")
	between := f.Heartbeat()
	first := pgtest.Connect(t, f.URL)
	_, err := first.Exec(f.Ctx, "begin; alter table t add added int")
	f.Must(err)
	f.Exec("set local statement_timeout = '20s'; alter table m alter n type int using n + 1")
	_, err = first.Exec(f.Ctx, "commit")
	f.Must(err)
	f.Retail(tail.Options{})
	for f.Version < between {
		_, err := f.Step()
		f.Must(err)
	}
	if m := f.Schema.Table("m"); m != nil && m.Column("n") >= 0 {
		t.Fatal("m.n is still served")
	}
	f.Verify()
}

// Reading pg_locks takes as long as there are locks, and such a transaction takes more with each command.
func TestARestoreInOneTransactionDoesNotReadAllLocksAtEachCommand(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.Tables("m"))
	conn := pgtest.Connect(t, f.URL)
	_, err := conn.Exec(f.Ctx, "begin; set local track_functions = 'all';"+strings.Repeat("alter table other set logged;", 300))
	f.Must(err)
	var calls int
	f.Must(conn.QueryRow(f.Ctx, `select coalesce(sum(pg_stat_get_xact_function_calls(oid)), 0) from pg_proc
		where pronamespace = 'levada'::regnamespace and prosrc like '%pg_locks%'`).Scan(&calls))
	if calls > 200 {
		t.Fatalf("read them %d times", calls)
	}
}
