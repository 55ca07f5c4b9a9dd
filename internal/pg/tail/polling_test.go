package tail_test

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

// The trace of an earlier partition goes just as the next one comes, so both looks count one.
func TestOnlyTheTriggersNoticeAPartitionInThePlaceOfAnothersTrace(t *testing.T) {
	harness.EachMode(t, func(t *testing.T, triggered bool) {
		f := harness.FollowOwnServer(t, triggered, harness.Partitioned, harness.PartitionedColumns)
		reader := f.Open("set transaction isolation level repeatable read; select 1")
		f.Tail.Close()
		f.Exec(harness.AttachRow)
		during := f.Heartbeat()
		f.Exec("drop table t3")
		f.Retail(tail.Options{})
		f.Await("it has been backfilled", func() bool { f.CatchUp(); return f.Version > during && f.Schema.Table("t") != nil })
		f.OutliveGhosts()
		f.Tail.Close()
		f.GoOn(reader, "commit")
		f.Exec(harness.AttachRow)
		if hidden := f.HiddenWhileAttached(); hidden != triggered {
			t.Errorf("the table was hidden: %v", hidden)
		}
	})
}

func TestAPartitionThatComesWithEventTriggersOffAndGoesBeforeALookIsMissed(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Partitioned), harness.PartitionedColumns)
	for _, on := range []bool{false, true} {
		f.Tail.Close()
		f.Exec(fmt.Sprint("set local event_triggers = ", on, "; ", harness.AttachRow))
		if hidden := f.HiddenWhileAttached(); hidden != on {
			t.Errorf("with event_triggers = %v, the table was hidden: %v", on, hidden)
		}
	}
}

// stallMigration catches a migration's process between its commit's record and its becoming visible, for which alone the
// standby serves. After meanwhile, that process gets no time, as on a starved machine, and no standby is waited for any more.
func stallMigration(t *testing.T, triggered bool, meanwhile func(*harness.Fixture)) (_ *harness.Fixture, goOn func()) {
	f, release := commitUnseen(t, triggered, harness.MigratedTables, "alter table m alter n type int using n + 1")
	meanwhile(f)
	pid := harness.Ask[int](f, "select pid from pg_stat_activity where wait_event = 'SyncRep' and query like '%alter table m %'")
	f.Must(syscall.Kill(pid, syscall.SIGSTOP))
	resume := sync.OnceFunc(func() { f.Must(syscall.Kill(pid, syscall.SIGCONT)) })
	t.Cleanup(resume)
	pgtest.Exec(t, strings.Replace(f.URL, "app@", "postgres@", 1),
		"alter system reset synchronous_standby_names", "select pg_reload_conf()")
	f.AwaitSQL("current_setting('synchronous_standby_names') = ''")
	return f, func() { resume(); release() }
}

func TestPollingKeepsCommitsBehindAStalledMigrationThatItHasSeenCommit(t *testing.T) {
	t.Parallel()
	f, goOn := stallMigration(t, false, func(f *harness.Fixture) {
		f.Heartbeat()
		f.Await("the tailer waits for the migration", func() bool {
			keepFollowing(f, func(row.Transaction) {})
			return harness.Ask[bool](f, `select exists (select from pg_stat_activity where wait_event = 'PgSleep'
				and query like '%levada.vouch%' and query_start < now() - interval '1 s')`)
		})
	})
	f.Exec("update t set v = 'later'")
	keepFollowing(f, func(tx row.Transaction) {
		if len(tx.Ops) > 0 {
			t.Error("a commit has passed the migration")
		}
	})
	goOn()
	f.Verify()
}

func TestOnlyTheTriggersKeepCommitsBehindAMigrationThatStallsInItsCommit(t *testing.T) {
	harness.EachMode(t, func(t *testing.T, triggered bool) {
		f, goOn := stallMigration(t, triggered, func(*harness.Fixture) {})
		if !triggered { // a tailer that has seen the migration wait for the standby goes on waiting for it
			f.Tail.Close()
			f.Retail(tail.Options{})
		}
		f.Exec("update t set v = 'later'")
		passed := false
		look := func(tx row.Transaction) { passed = passed || len(tx.Ops) > 0 && f.Schema.Number == 0 }
		if !triggered {
			f.Await("the later commit has come with the old rows", func() bool { keepFollowing(f, look); return passed })
		} else if keepFollowing(f, look); passed {
			t.Error("a version is after the migration's commit, and has the old values")
		}
		goOn()
		f.Verify()
	})
}

// Postgres refuses to update a published table that has no replica identity.
func TestWithoutTheTriggersADroppedKeyStopsUpdatesUntilATailerLooks(t *testing.T) {
	t.Parallel()
	harness.EachRole(t, func(f *harness.Fixture, triggered bool) {
		f.Tail.Close()
		f.Exec("alter table m drop constraint m_pkey")
		app := pgtest.Connect(f, f.URL)
		update := func() error { _, err := app.Exec(f.Ctx, "update m set v = 'b'"); return err }
		const noIdentity = "55000"
		if err := update(); triggered && err != nil || !triggered && pg.SQLState(err) != noIdentity {
			f.Fatalf("the update gave %v", err)
		}
		f.Retail(tail.Options{})
		f.Await("the update works", func() bool { f.CatchUp(); return update() == nil })
	})
}

func TestASwapOfSchemasIsNotedBeforeItsCommitIsVouchedFor(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, false, `create schema live; create table live.t (id int primary key); insert into live.t values (1);
		create schema next; create table next.t (id int primary key); insert into next.t values (2)`, harness.Tables("live.t"))
	f.Tail.Close() // whose reconciler would find it too, a moment later
	look, looker := new(schema.CatalogLook), pgtest.Connect(t, f.URL)
	_, err := look.Vouch(f.Ctx, looker, f.Heartbeat(), nil)
	f.Must(err)
	f.Exec("alter schema live rename to old; alter schema next rename to live")
	late, err := look.Vouch(f.Ctx, looker, f.Heartbeat(), nil)
	if f.Must(err); len(late) != 1 {
		t.Fatalf("there are %d late notes", len(late))
	}
}
