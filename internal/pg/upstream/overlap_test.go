package upstream

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// These tests are about two migrations of one table that are open at the same time.

// open runs sql on a new connection, and leaves its transaction open.
func (f *fixture) open(sql string) *pgx.Conn {
	f.Helper()
	conn := pgtest.Connect(f, f.url)
	f.goOn(conn, "begin; "+sql)
	return conn
}

func (f *fixture) goOn(conn *pgx.Conn, sql string) {
	f.Helper()
	_, err := conn.Exec(f.ctx, sql)
	f.must(err)
}

// meanwhile starts sql, and returns once it waits for something. The function waits for its end.
func (f *fixture) meanwhile(conn *pgx.Conn, sql string) (finish func()) {
	pid, done := conn.PgConn().PID(), make(chan error, 1)
	go func() {
		_, err := conn.Exec(f.ctx, sql)
		done <- err
	}()
	f.await("it waits", func() bool {
		return len(done) > 0 || ask[bool](f,
			"select count(*) > 0 from pg_stat_activity where pid = $1 and wait_event_type in ('Lock', 'Timeout')", pid)
	})
	return func() { f.Helper(); f.must(<-done) }
}

// Two indexes of one table can be built at once. So without Levada the second commits at once, and the first never waits.
func TestLevadaAddsNoDeadlockToTwoMigrations(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, true, migrated+"; create table step (n int); insert into step values (0)", tables("m"))
	birth, indexes := f.schema.Table("m").Birth, len(f.schema.Table("m").Indexes)
	first, second := f.open("create index one on m (n, v)"), f.open("update step set n = n + 1")
	f.goOn(second, "set deadlock_timeout = '1h'") // so that it is the app's own wait that would be ended
	finishSecond := f.meanwhile(second, "create index two on m (v, n); commit")
	f.goOn(first, "update step set n = n + 1; commit")
	finishSecond()
	f.verify()
	if m := f.schema.Table("m"); m.Birth != birth || len(m.Indexes) != indexes+2 {
		t.Fatalf("the schema is %s", f.schema.Text())
	}
}

// The first migration's note is made before the second migration and committed after it, so it lacks the new label.
func TestANoteThatIsOlderThanAnUnnotedMigrationLeavesItsTableHidden(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, true, migrated, tables("m"))
	f.tail.Close()
	first := f.open("alter table m add added int")
	f.exec("set statement_timeout = '10s'", "alter type mood rename value 'sad' to 'blue'")
	f.goOn(first, "commit")
	end := f.heartbeat()
	f.retail(TailOptions{})
	for f.version < end {
		tx, err := f.step()
		f.must(err)
		for _, table := range f.schema.Tables {
			if table.Name == "m" && f.schema.Number > 0 && !f.tail.epoch.polled {
				t.Fatalf("version %d has a table with the old label: %s", tx.Version, f.schema.Text())
			}
		}
	}
	f.verify()
	f.wantSameEpoch()
}

// The ordinary migration is under way before the hidden one begins, and most replace every row of the catalog that it writes.
func TestAHiddenMigrationInsideAnOpenOneIsToldApart(t *testing.T) {
	t.Parallel()
	const rewrite = "alter table m alter n type int using n + 1"
	for name, c := range map[string]struct {
		hidden, visible, column string
		queued                  bool // the ordinary command has begun too, and waits for a reader, which then migrates
	}{
		"a rewrite":               {rewrite, rewrite, "n", false},
		"a rewrite, queued":       {rewrite, rewrite, "n", true},
		"a new column, queued":    {rewrite, "alter table m add added int", "n", true},
		"a label":                 {relabel("sad", "blue"), relabel("blue", "grey"), "mood", false},
		"a label, beside a queue": {relabel("sad", "blue"), "alter table m add added int", "mood", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := follow(t, onPostgres(t, "17", migrated), tables("m"))
			f.tail.Close()
			visible, hidden := f.open("alter table other add added int"), f.open("select from m")
			finish := func() { f.goOn(visible, c.visible) }
			if c.queued {
				finish = f.meanwhile(visible, c.visible)
			}
			f.goOn(hidden, "set local event_triggers = off; "+c.hidden+"; commit")
			between := f.heartbeat()
			finish()
			f.goOn(visible, "commit")
			f.retail(TailOptions{})
			for f.version < between {
				_, err := f.step()
				f.must(err)
			}
			if f.schema.Table("m").Column(c.column) >= 0 {
				t.Fatal("a version between the two has the old rows")
			}
			f.verify()
		})
	}
}

func relabel(from, to string) string {
	return "alter type mood rename value '" + from + "' to '" + to + "'"
}

// followMigrated follows the table m on a major version of Postgres, or on the "default" one.
func followMigrated(t *testing.T, major string) *fixture {
	if major == "default" {
		return followOwnServer(t, true, migrated, tables("m"))
	}
	return follow(t, onPostgres(t, major, migrated), tables("m"))
}

const addLabel = "alter type mood add value 'calm'"

func TestAMigrationOutwaitsAnotherThatDoesNotWaitForIt(t *testing.T) {
	t.Parallel()
	for _, major := range []string{"default", "17"} {
		t.Run(major, func(t *testing.T) {
			t.Parallel()
			f := followMigrated(t, major)
			birth, first := f.schema.Table("m").Birth, f.open(addLabel)
			finish := f.meanwhile(pgtest.Connect(t, f.url), "alter table m add added int")
			f.awaitSQL(`not exists (select from pg_stat_activity
				where query like 'alter table m%' and state = 'active' and query_start > now() - interval '6 s')`)
			f.catchUp()
			if f.schema.Table("m") == nil {
				t.Fatal("the table is hidden")
			}
			f.goOn(first, "commit")
			finish()
			f.verify()
			if f.schema.Table("m").Birth != birth {
				t.Fatal("the table was backfilled")
			}
		})
	}
}

// The second migration gives up its wait, since the first waits for it, and stays open.
func TestAMigrationThatGoesOnUnnotedCanSwapAKeyAndHoldsUpNoDelivery(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ major, end string }{{"default", "commit"}, {"17", "commit"}, {"17", "rollback"}} {
		t.Run(c.major+" "+c.end, func(t *testing.T) {
			t.Parallel()
			f := followMigrated(t, c.major)
			first, second := f.open(addLabel), f.open("lock other")
			finish := f.meanwhile(first, "lock other")
			f.goOn(second, "alter table m drop constraint m_pkey; update m set n = id + 100; alter table m add primary key (n); commit")
			finish()
			f.catchUp()
			if f.schema.Table("m") != nil {
				t.Fatal("the table is served with its old key")
			}
			f.goOn(first, c.end)
			f.await("it has been backfilled", func() bool { f.catchUp(); return f.schema.Table("m") != nil })
			f.verify()
			f.wantSameEpoch()
		})
	}
}

// Each holds the note that the other polls for, which Postgres cannot see.
func TestTwoTriggersThatPollForEachOtherDoNotWaitOutTheirMinute(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, true, migrated, migratedTables)
	first, second := f.open("create index on m (n, v)"), f.open("create index on t (v, part)")
	finish := f.meanwhile(first, "create index on t (part, v); commit")
	f.goOn(second, "create index on m (v, n)")
	var waitedOut bool
	f.must(second.QueryRow(f.ctx, "select clock_timestamp() > now() + '55 s'").Scan(&waitedOut))
	f.goOn(second, "commit")
	if finish(); waitedOut {
		t.Fatal("the cycle was not found")
	}
	f.verify()
}

// No tailer looks between the hidden migration and the commit that hides the table.
func TestAnUnnotedMigrationDoesNotCoverUpAHiddenOne(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"before", "inside"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			f := follow(t, onPostgres(t, "17", migrated, "create type size as enum ('s'); alter table m add size size"), tables("m"))
			f.tail.Close()
			first, second := f.open("alter type size add value 'l'"), f.open("lock other")
			finish := f.meanwhile(first, "lock other")
			steps := []func(){
				func() { f.exec("set local event_triggers = off; " + relabel("sad", "blue")) },
				func() { f.goOn(second, "alter table m add added int") },
			}
			if order == "inside" {
				slices.Reverse(steps)
			}
			steps[0]()
			steps[1]()
			between := f.heartbeat()
			f.goOn(second, "commit")
			finish()
			f.retail(TailOptions{})
			for f.version < between { // the first migration still holds the note, so the tailer cannot replace it
				_, err := f.step()
				f.must(err)
			}
			if m := f.schema.Table("m"); m != nil && m.Column("mood") >= 0 {
				t.Fatal("a version between the two has the old label")
			}
			f.goOn(first, "rollback")
			f.verify()
		})
	}
}

// A tailer's reconciler needs the note that the open migration holds, so nobody can make the look that the trigger would wait for.
func TestATriggerDoesNotWaitForATailerThatWaitsForIt(t *testing.T) {
	t.Parallel()
	f := followMigrated(t, "17")
	open := f.open("create index on m (n, v)")
	f.exec("set local event_triggers = off; " + relabel("sad", "blue"))
	finish := f.meanwhile(f.open("select levada.lock_vouched()"), "select levada.renote('m', '{}', false); commit")
	const deadlockDetected = "40P01"
	if _, err := open.Exec(f.ctx, "select levada.stays_unseen(now() + '30 s')"); sqlState(err) != deadlockDetected {
		t.Fatalf("it waited until its deadline: %v", err)
	}
	f.goOn(open, "rollback")
	finish()
	f.verify()
}

// Until it ends, the second migration keeps the table locked against the app. Its lock_timeout is there to bound that.
func TestAMigrationWaitsForAnotherNoLongerThanItsLockTimeout(t *testing.T) {
	t.Parallel()
	for _, major := range []string{"default", "17"} {
		t.Run(major, func(t *testing.T) {
			t.Parallel()
			f := followMigrated(t, major)
			first, second := f.open(addLabel), f.open("set local lock_timeout = '1s'; alter table m add added int")
			var waitedOut bool
			f.must(second.QueryRow(f.ctx, "select clock_timestamp() > now() + '55 s'").Scan(&waitedOut))
			if f.goOn(second, "commit"); waitedOut {
				t.Fatal("it waited out its minute")
			}
			f.catchUp()
			if f.schema.Table("m") != nil {
				t.Fatal("the table is served without its new column")
			}
			f.goOn(first, "commit")
			f.await("it has been backfilled", func() bool { f.catchUp(); return f.schema.Table("m") != nil })
			f.verify()
			f.wantSameEpoch()
		})
	}
}
