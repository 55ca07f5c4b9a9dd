package upstream

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestAMigrationWithEventTriggersOffHidesItsColumnAtOnce(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", migrated), tables("m"))
	f.tail.Close()
	f.exec("set event_triggers = off; alter table m alter n type int using n + 1")
	f.wantHidden("m", "n")
}

// The note that a trigger makes of the second migration takes in the first, and must not pass for its place in the stream.
func TestALaterMigrationCoversUpNoneThatHadEventTriggersOff(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", migrated), tables("m"))
	for _, c := range []struct{ hidden, later, column string }{
		{"alter table m alter n type int using n + 1", "alter table m alter n set default 3", "n"},
		{"alter table m alter n type int using n + 1", "create index on m (v desc, n)", "n"},
		{"alter type mood rename value 'sad' to 'blue'", "alter table m add added int", "mood"},
	} {
		t.Log(c)
		f.tail.Confirm(f.version)
		f.tail.Close()
		f.exec("set local event_triggers = off; " + c.hidden)
		between := f.heartbeat()
		f.exec(c.later)
		f.retail(TailOptions{})
		for f.version < between {
			_, err := f.step()
			f.must(err)
		}
		if f.schema.Table("m").Column(c.column) >= 0 {
			t.Fatalf("m.%s is still served", c.column)
		}
		f.verify()
	}
	f.wantSameEpoch()
}

func TestAMigrationThatWaitsForOneWithEventTriggersOffDoesNotCoverItUp(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", migrated), tables("m"))
	f.tail.Close()
	hidden, visible, altered := pgtest.Connect(t, f.url), pgtest.Connect(t, f.url), make(chan error, 1)
	_, err := hidden.Exec(f.ctx, "begin; set local event_triggers = off; alter table m alter n type int using n + 1")
	f.must(err)
	go func() {
		_, err := visible.Exec(f.ctx, "begin; alter table m add added int")
		altered <- err
	}()
	f.awaitSQL("count(*) > 0 from pg_locks where not granted")
	_, err = hidden.Exec(f.ctx, "commit")
	f.must(err)
	f.must(<-altered)
	between := f.heartbeat()
	f.retail(TailOptions{})
	f.awaitSQL("count(*) > 0 from pg_stat_activity where wait_event_type = 'Lock' and query like '%levada.vouch(%'")
	_, err = visible.Exec(f.ctx, "commit")
	f.must(err)
	for f.version < between {
		_, err := f.step()
		f.must(err)
	}
	if f.schema.Table("m").Column("n") >= 0 {
		t.Fatal("m.n is still served")
	}
	f.verify()
}

func TestAPartitionThatIsLoadedWithEventTriggersOffIsFollowed(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", `create table t (id int primary key) partition by range (id);
		create table t1 partition of t default`), tables("t"))
	const load = `set local event_triggers = off;
		alter table t1 set unlogged; insert into t values (%d); alter table t1 set logged; set local event_triggers = on;`
	for i, migration := range []string{load, "alter table t add a int;" + load + "alter table t add b int"} {
		f.exec(fmt.Sprintf(migration, i))
		f.verify()
	}
	f.wantSameEpoch()
}

func TestARewriteCoversUpNoLoadThatHadEventTriggersOff(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", `create table t (id int primary key, n int) partition by range (id);
		create table t1 partition of t default`), tables("t"))
	f.exec(`set local event_triggers = off; alter table t1 set unlogged; insert into t values (1, 1); alter table t1 set logged;
		set local event_triggers = on; alter table t alter n type bigint`)
	for end := f.heartbeat(); f.version < end && f.schema.Number == 0; {
		_, err := f.step()
		f.must(err)
	}
	if f.schema.Table("t") != nil {
		t.Fatal("the table is served without the row")
	}
	f.verify()
}

func TestAMigrationThatLocksItsTableFirstCoversUpNothing(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", migrated), tables("m"))
	f.tail.Close()
	f.exec("set local event_triggers = off; alter table m alter n type int using n + 1")
	between := f.heartbeat()
	f.exec("lock table m; alter table m add added int")
	f.retail(TailOptions{})
	for f.version < between {
		_, err := f.step()
		f.must(err)
	}
	if f.schema.Table("m").Column("n") >= 0 {
		t.Fatal("m.n is still served")
	}
	f.verify()
}

// Before Postgres 17 no tailer looks at the catalog before a delivery. The lock keeps its periodic check from coming first.
func TestNoVersionFollowsAMigrationForWhichTheEventTriggerWasDisabled(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, migrated), tables("m"))
	_, err := pgtest.Connect(t, f.url).Exec(f.ctx, "begin; lock levada.replica")
	f.must(err)
	f.awaitSQL("count(*) > 0 from pg_locks where relation = 'levada.replica'::regclass and not granted")
	f.exec("alter event trigger levada_ddl disable", "alter table m alter n type int using n + 1")
	after := f.heartbeat()
	for f.version < after && err == nil {
		_, err = f.step()
	}
	if err != nil {
		f.wantError(err, ErrEpochEnded)
	} else if f.schema.Table("m").Column("n") >= 0 {
		t.Fatal("a version after the migration has the old rows")
	}
}

// The second migration begins before the first commits, and replaces every row of the catalog that the first has written.
func TestARewriteThatWaitsForOneWithEventTriggersOffDoesNotCoverItUp(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", migrated), tables("m"))
	f.tail.Close()
	hidden, visible, altered := pgtest.Connect(t, f.url), pgtest.Connect(t, f.url), make(chan error, 1)
	_, err := hidden.Exec(f.ctx, "begin; set local event_triggers = off; alter table m alter n type int using n + 1")
	f.must(err)
	go func() {
		_, err := visible.Exec(f.ctx, "begin; alter table m alter n type int using n + 1")
		altered <- err
	}()
	f.awaitSQL("count(*) > 0 from pg_locks where not granted")
	_, err = hidden.Exec(f.ctx, "commit")
	f.must(err)
	f.must(<-altered)
	between := f.heartbeat()
	_, err = visible.Exec(f.ctx, "commit")
	f.must(err)
	f.retail(TailOptions{})
	for f.version < between {
		_, err := f.step()
		f.must(err)
	}
	if f.schema.Table("m").Column("n") >= 0 {
		t.Fatal("a version between the two has the old rows")
	}
	f.verify()
}
