package systemtest

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func TestAMigrationWithEventTriggersOffHidesItsColumnAtOnce(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.Tables("m"))
	f.Tail.Close()
	f.Exec("set event_triggers = off; alter table m alter n type int using n + 1")
	f.WantHidden("m", "n")
}

// The note that a trigger makes of the second migration takes in the first, and must not pass for its place in the stream.
func TestALaterMigrationCoversUpNoneThatHadEventTriggersOff(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.Tables("m"))
	for _, c := range []struct{ hidden, later, column string }{
		{"alter table m alter n type int using n + 1", "alter table m alter n set default 3", "n"},
		{"alter table m alter n type int using n + 1", "create index on m (v desc, n)", "n"},
		{"alter type mood rename value 'sad' to 'blue'", "alter table m add added int", "mood"},
	} {
		t.Log(c)
		f.Tail.Confirm(f.Version)
		f.Tail.Close()
		f.Exec("set local event_triggers = off; " + c.hidden)
		between := f.Heartbeat()
		f.Exec(c.later)
		f.Retail(tail.Options{})
		for f.Version < between {
			_, err := f.Step()
			f.Must(err)
		}
		if f.Schema.Table("m").Column(c.column) >= 0 {
			t.Fatalf("m.%s is still served", c.column)
		}
		f.Verify()
	}
	f.WantSameEpoch()
}

func TestAMigrationThatWaitsForOneWithEventTriggersOffDoesNotCoverItUp(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.Tables("m"))
	f.Tail.Close()
	hidden, visible, altered := pgtest.Connect(t, f.URL), pgtest.Connect(t, f.URL), make(chan error, 1)
	_, err := hidden.Exec(f.Ctx, "begin; set local event_triggers = off; alter table m alter n type int using n + 1")
	f.Must(err)
	go func() {
		_, err := visible.Exec(f.Ctx, "begin; alter table m add added int")
		altered <- err
	}()
	f.AwaitSQL("count(*) > 0 from pg_locks where not granted")
	_, err = hidden.Exec(f.Ctx, "commit")
	f.Must(err)
	f.Must(<-altered)
	between := f.Heartbeat()
	f.Retail(tail.Options{})
	f.AwaitSQL("count(*) > 0 from pg_stat_activity where wait_event_type = 'Lock' and query like '%levada.vouch(%'")
	_, err = visible.Exec(f.Ctx, "commit")
	f.Must(err)
	for f.Version < between {
		_, err := f.Step()
		f.Must(err)
	}
	if f.Schema.Table("m").Column("n") >= 0 {
		t.Fatal("m.n is still served")
	}
	f.Verify()
}

func TestAPartitionThatIsLoadedWithEventTriggersOffIsFollowed(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", `create table t (id int primary key) partition by range (id);
		create table t1 partition of t default`), harness.Tables("t"))
	const load = `set local event_triggers = off;
		alter table t1 set unlogged; insert into t values (%d); alter table t1 set logged; set local event_triggers = on;`
	for i, migration := range []string{load, "alter table t add a int;" + load + "alter table t add b int"} {
		f.Exec(fmt.Sprintf(migration, i))
		f.Verify()
	}
	f.WantSameEpoch()
}

func TestARewriteCoversUpNoLoadThatHadEventTriggersOff(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", `create table t (id int primary key, n int) partition by range (id);
		create table t1 partition of t default`), harness.Tables("t"))
	f.Exec(`set local event_triggers = off; alter table t1 set unlogged; insert into t values (1, 1); alter table t1 set logged;
		set local event_triggers = on; alter table t alter n type bigint`)
	for end := f.Heartbeat(); f.Version < end && f.Schema.Number == 0; {
		_, err := f.Step()
		f.Must(err)
	}
	if f.Schema.Table("t") != nil {
		t.Fatal("the table is served without the row")
	}
	f.Verify()
}

func TestAMigrationThatLocksItsTableFirstCoversUpNothing(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.Tables("m"))
	f.Tail.Close()
	f.Exec("set local event_triggers = off; alter table m alter n type int using n + 1")
	between := f.Heartbeat()
	f.Exec("lock table m; alter table m add added int")
	f.Retail(tail.Options{})
	for f.Version < between {
		_, err := f.Step()
		f.Must(err)
	}
	if f.Schema.Table("m").Column("n") >= 0 {
		t.Fatal("m.n is still served")
	}
	f.Verify()
}

// Before Postgres 17 no tailer looks at the catalog before a delivery. The lock keeps its periodic check from coming first.
func TestNoVersionFollowsAMigrationForWhichTheEventTriggerWasDisabled(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.Migrated), harness.Tables("m"))
	_, err := pgtest.Connect(t, f.URL).Exec(f.Ctx, "begin; lock levada.replica")
	f.Must(err)
	f.AwaitSQL("count(*) > 0 from pg_locks where relation = 'levada.replica'::regclass and not granted")
	f.Exec("alter event trigger levada_ddl disable", "alter table m alter n type int using n + 1")
	after := f.Heartbeat()
	for f.Version < after && err == nil {
		_, err = f.Step()
	}
	if err != nil {
		f.WantError(err, pg.ErrEpochEnded)
	} else if f.Schema.Table("m").Column("n") >= 0 {
		t.Fatal("a version after the migration has the old rows")
	}
}

// The second migration begins before the first commits, and replaces every row of the catalog that the first has written.
func TestARewriteThatWaitsForOneWithEventTriggersOffDoesNotCoverItUp(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.Tables("m"))
	f.Tail.Close()
	hidden, visible, altered := pgtest.Connect(t, f.URL), pgtest.Connect(t, f.URL), make(chan error, 1)
	_, err := hidden.Exec(f.Ctx, "begin; set local event_triggers = off; alter table m alter n type int using n + 1")
	f.Must(err)
	go func() {
		_, err := visible.Exec(f.Ctx, "begin; alter table m alter n type int using n + 1")
		altered <- err
	}()
	f.AwaitSQL("count(*) > 0 from pg_locks where not granted")
	_, err = hidden.Exec(f.Ctx, "commit")
	f.Must(err)
	f.Must(<-altered)
	between := f.Heartbeat()
	_, err = visible.Exec(f.Ctx, "commit")
	f.Must(err)
	f.Retail(tail.Options{})
	for f.Version < between {
		_, err := f.Step()
		f.Must(err)
	}
	if f.Schema.Table("m").Column("n") >= 0 {
		t.Fatal("a version between the two has the old rows")
	}
	f.Verify()
}
