package upstream

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// These tests show what the event triggers get right, and polling cannot.

func eachMode(t *testing.T, test func(t *testing.T, triggered bool)) {
	t.Parallel()
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			test(t, triggered)
		})
	}
}

// The trace of an earlier partition goes just as the next one comes, so both looks count one.
func TestOnlyTheTriggersNoticeAPartitionInThePlaceOfAnothersTrace(t *testing.T) {
	eachMode(t, func(t *testing.T, triggered bool) {
		f := followOwnServer(t, triggered, partitioned, partitionedColumns)
		reader := f.open("set transaction isolation level repeatable read; select 1")
		f.tail.Close()
		f.exec(attachRow)
		during := f.heartbeat()
		f.exec("drop table t3")
		f.retail(TailOptions{})
		f.await("it has been backfilled", func() bool { f.catchUp(); return f.version > during && f.schema.Table("t") != nil })
		f.outliveGhosts()
		f.tail.Close()
		f.goOn(reader, "commit")
		f.exec(attachRow)
		if hidden := f.hiddenWhileAttached(); hidden != triggered {
			t.Errorf("the table was hidden: %v", hidden)
		}
	})
}

func TestAPartitionThatComesWithEventTriggersOffAndGoesBeforeALookIsMissed(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", partitioned), partitionedColumns)
	for _, on := range []bool{false, true} {
		f.tail.Close()
		f.exec(fmt.Sprint("set local event_triggers = ", on, "; ", attachRow))
		if hidden := f.hiddenWhileAttached(); hidden != on {
			t.Errorf("with event_triggers = %v, the table was hidden: %v", on, hidden)
		}
	}
}

// stallMigration catches a migration's process between its commit's record and its becoming visible, for which alone the
// standby serves. After meanwhile, that process gets no time, as on a starved machine, and no standby is waited for any more.
func stallMigration(t *testing.T, triggered bool, meanwhile func(*fixture)) (_ *fixture, goOn func()) {
	f, release := commitUnseen(t, triggered, migratedTables, "alter table m alter n type int using n + 1")
	meanwhile(f)
	pid := ask[int](f, "select pid from pg_stat_activity where wait_event = 'SyncRep' and query like '%alter table m %'")
	f.must(syscall.Kill(pid, syscall.SIGSTOP))
	resume := sync.OnceFunc(func() { f.must(syscall.Kill(pid, syscall.SIGCONT)) })
	t.Cleanup(resume)
	pgtest.Exec(t, strings.Replace(f.url, "app@", "postgres@", 1),
		"alter system reset synchronous_standby_names", "select pg_reload_conf()")
	f.awaitSQL("current_setting('synchronous_standby_names') = ''")
	return f, func() { resume(); release() }
}

func TestPollingKeepsCommitsBehindAStalledMigrationThatItHasSeenCommit(t *testing.T) {
	t.Parallel()
	f, goOn := stallMigration(t, false, func(f *fixture) {
		f.heartbeat()
		f.await("the tailer waits for the migration", func() bool {
			f.keepFollowing(func(row.Transaction) {})
			return ask[bool](f, `select exists (select from pg_stat_activity where wait_event = 'PgSleep'
				and query like '%levada.vouch%' and query_start < now() - interval '1 s')`)
		})
	})
	f.exec("update t set v = 'later'")
	f.keepFollowing(func(tx row.Transaction) {
		if len(tx.Ops) > 0 {
			t.Error("a commit has passed the migration")
		}
	})
	goOn()
	f.verify()
}

func TestOnlyTheTriggersKeepCommitsBehindAMigrationThatStallsInItsCommit(t *testing.T) {
	eachMode(t, func(t *testing.T, triggered bool) {
		f, goOn := stallMigration(t, triggered, func(*fixture) {})
		if !triggered { // a tailer that has seen the migration wait for the standby goes on waiting for it
			f.tail.Close()
			f.retail(TailOptions{})
		}
		f.exec("update t set v = 'later'")
		passed := false
		look := func(tx row.Transaction) { passed = passed || len(tx.Ops) > 0 && f.schema.Number == 0 }
		if !triggered {
			f.await("the later commit has come with the old rows", func() bool { f.keepFollowing(look); return passed })
		} else if f.keepFollowing(look); passed {
			t.Error("a version is after the migration's commit, and has the old values")
		}
		goOn()
		f.verify()
	})
}

// Postgres refuses to update a published table that has no replica identity.
func TestWithoutTheTriggersADroppedKeyStopsUpdatesUntilATailerLooks(t *testing.T) {
	t.Parallel()
	eachRole(t, func(f *fixture, triggered bool) {
		f.tail.Close()
		f.exec("alter table m drop constraint m_pkey")
		app := pgtest.Connect(f, f.url)
		update := func() error { _, err := app.Exec(f.ctx, "update m set v = 'b'"); return err }
		const noIdentity = "55000"
		if err := update(); triggered && err != nil || !triggered && sqlState(err) != noIdentity {
			f.Fatalf("the update gave %v", err)
		}
		f.retail(TailOptions{})
		f.await("the update works", func() bool { f.catchUp(); return update() == nil })
	})
}

func TestASwapOfSchemasIsNotedBeforeItsCommitIsVouchedFor(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, false, `create schema live; create table live.t (id int primary key); insert into live.t values (1);
		create schema next; create table next.t (id int primary key); insert into next.t values (2)`, tables("live.t"))
	f.tail.Close() // whose reconciler would find it too, a moment later
	poller, late := &ddlPoller{conn: pgtest.Connect(t, f.url)}, []lateNote{}
	f.must(poller.vouch(f.ctx, &segment{position: f.heartbeat()}, &late))
	f.exec("alter schema live rename to old; alter schema next rename to live")
	if f.must(poller.vouch(f.ctx, &segment{position: f.heartbeat()}, &late)); len(late) != 1 {
		t.Fatalf("there are %d late notes", len(late))
	}
}
