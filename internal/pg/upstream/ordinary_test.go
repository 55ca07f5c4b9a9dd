package upstream

import (
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// From Postgres 17 a tailer looks at the catalog beside the event triggers. These tests bound what that costs an app that
// never turns them off.

// No trigger sees the first statement, so a tailer must note it, and the migration that follows holds the note's row.
func TestAnOpenMigrationAfterANewFileHoldsUpNoDelivery(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", migrated), migratedTables)
	conn := pgtest.Connect(t, f.url)
	for _, c := range []struct{ first, table string }{
		{"truncate m", "m"}, {"vacuum full m", "m"}, {"grant select (n) on m to public", "m"}, {"vacuum full t", "t"}, {"truncate t", "t"},
	} {
		t.Log(c)
		f.catchUp()
		for _, sql := range []string{c.first, "begin; alter table " + c.table + " add added int"} {
			_, err := conn.Exec(f.ctx, sql)
			f.must(err)
		}
		f.catchUp()
		_, err := conn.Exec(f.ctx, "alter table "+c.table+" drop added; commit")
		f.must(err)
		f.verify()
	}
}

func TestACrashAfterANewFileStartsNoEpoch(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{Bin: postgresBin(t, "17")})
	f := followAs(t, server.URL("postgres"), true, migrated, migratedTables)
	f.tail.Close()
	f.exec("vacuum full m", "truncate m", "truncate t1")
	server.Kill()
	f.must(server.Restart(f.ctx))
	f.wantSameEpoch()
}

func TestRetypingAColumnOfAPartitionedTableHidesOnlyThat(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", migrated), tables("t"))
	f.tail.Close()
	f.exec("alter table t alter v type text using v || 'x'")
	f.wantHidden("t", "v")
	if f.schema.Table("t") == nil {
		t.Fatal("the whole table is hidden")
	}
	f.verify()
}

func TestAMigrationThatWasQueuedBehindANewFileHoldsUpNoDelivery(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", migrated), migratedTables)
	first, second, altered := pgtest.Connect(t, f.url), pgtest.Connect(t, f.url), make(chan error, 1)
	for _, sql := range []string{"truncate t", "lock table t"} {
		_, err := first.Exec(f.ctx, "begin; "+sql)
		f.must(err)
		go func() {
			_, err := second.Exec(f.ctx, "begin; alter table t add added int")
			altered <- err
		}()
		f.awaitSQL("count(*) > 0 from pg_stat_activity where wait_event_type = 'Lock' and query like '%add added%'")
		_, err = first.Exec(f.ctx, "commit")
		f.must(err)
		f.must(<-altered)
		f.catchUp()
		_, err = second.Exec(f.ctx, "alter table t drop added; commit")
		f.must(err)
		f.verify()
	}
}

// The slot's holder never looks, like a tailer that is frozen.
func TestAMigrationDoesNotTimeOutInWaitingForATailer(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", migrated), migratedTables)
	f.tail.Close()
	f.awaitSQL("count(*) = 0 from pg_replication_slots where active and database = current_database()")
	holder, err := pgconn.Connect(f.ctx, f.url+"&replication=database")
	f.must(err)
	defer hangUp(holder)
	f.must(pglogrepl.StartReplication(f.ctx, holder, ask[string](f, "select slot::text from levada.epoch"), 0,
		pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names 'levada'"}}))
	for _, timeout := range []string{"statement_timeout", "transaction_timeout"} {
		conn := pgtest.Connect(t, f.url)
		for _, sql := range []string{"truncate t", "set " + timeout + " = '5s'", "alter table t add " + timeout + " int"} {
			_, err = conn.Exec(f.ctx, sql)
			f.must(err)
		}
	}
}

// Each must make a late note, and the first holds the lock for that until it commits.
func TestMigrationsOfTwoTablesDoNotWaitForEachOtherWhileNoTailerRuns(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", migrated), migratedTables)
	f.tail.Close()
	f.exec("truncate t", "set local event_triggers = off; alter table m alter n type int using n + 1")
	between := f.heartbeat()
	first := pgtest.Connect(t, f.url)
	_, err := first.Exec(f.ctx, "begin; alter table t add added int")
	f.must(err)
	f.exec("set local statement_timeout = '20s'; alter table m alter n type int using n + 1")
	_, err = first.Exec(f.ctx, "commit")
	f.must(err)
	f.retail(TailOptions{})
	for f.version < between {
		_, err := f.step()
		f.must(err)
	}
	if m := f.schema.Table("m"); m != nil && m.Column("n") >= 0 {
		t.Fatal("m.n is still served")
	}
	f.verify()
}

// Reading pg_locks takes as long as there are locks, and such a transaction takes more with each command.
func TestARestoreInOneTransactionDoesNotReadAllLocksAtEachCommand(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", migrated), tables("m"))
	conn := pgtest.Connect(t, f.url)
	_, err := conn.Exec(f.ctx, "begin; set local track_functions = 'all';"+strings.Repeat("alter table other set logged;", 300))
	f.must(err)
	var calls int
	f.must(conn.QueryRow(f.ctx, `select coalesce(sum(pg_stat_get_xact_function_calls(oid)), 0) from pg_proc
		where pronamespace = 'levada'::regnamespace and prosrc like '%pg_locks%'`).Scan(&calls))
	if calls > 200 {
		t.Fatalf("read them %d times", calls)
	}
}
