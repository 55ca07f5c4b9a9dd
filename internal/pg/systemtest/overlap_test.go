package systemtest

import (
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// Two indexes of one table can be built at once. So without Levada the second commits at once, and the first never waits.
func TestLevadaAddsNoDeadlockToTwoMigrations(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.Migrated+"; create table step (n int); insert into step values (0)", harness.Tables("m"))
	birth, indexes := f.Schema.Table("m").Birth, len(f.Schema.Table("m").Indexes)
	first, second := f.Open("create index one on m (n, v)"), f.Open("update step set n = n + 1")
	f.GoOn(second, "set deadlock_timeout = '1h'") // so that it is the app's own wait that would be ended
	finishSecond := f.Meanwhile(second, "create index two on m (v, n); commit")
	f.GoOn(first, "update step set n = n + 1; commit")
	finishSecond()
	f.Verify()
	if m := f.Schema.Table("m"); m.Birth != birth || len(m.Indexes) != indexes+2 {
		t.Fatalf("the schema is %s", f.Schema.Text())
	}
}

// The first migration's note is made before the second migration and committed after it, so it lacks the new label.
func TestANoteThatIsOlderThanAnUnnotedMigrationLeavesItsTableHidden(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.Migrated, harness.Tables("m"))
	f.Tail.Close()
	first := f.Open("alter table m add added int")
	f.Exec("set statement_timeout = '10s'", "alter type mood rename value 'sad' to 'blue'")
	f.GoOn(first, "commit")
	end := f.Heartbeat()
	f.Retail(tail.Options{})
	for f.Version < end {
		tx, err := f.Step()
		f.Must(err)
		for _, table := range f.Schema.Tables {
			if table.Name == "m" && f.Schema.Number > 0 && !f.Tail.Status().Epoch.Polled {
				t.Fatalf("version %d has a table with the old label: %s", tx.Version, f.Schema.Text())
			}
		}
	}
	f.Verify()
	f.WantSameEpoch()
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
		"a label":                 {harness.Relabel("sad", "blue"), harness.Relabel("blue", "grey"), "mood", false},
		"a label, beside a queue": {harness.Relabel("sad", "blue"), "alter table m add added int", "mood", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated), harness.Tables("m"))
			f.Tail.Close()
			visible, hidden := f.Open("alter table other add added int"), f.Open("select from m")
			finish := func() { f.GoOn(visible, c.visible) }
			if c.queued {
				finish = f.Meanwhile(visible, c.visible)
			}
			f.GoOn(hidden, "set local event_triggers = off; "+c.hidden+"; commit")
			between := f.Heartbeat()
			finish()
			f.GoOn(visible, "commit")
			f.Retail(tail.Options{})
			for f.Version < between {
				_, err := f.Step()
				f.Must(err)
			}
			if f.Schema.Table("m").Column(c.column) >= 0 {
				t.Fatal("a version between the two has the old rows")
			}
			f.Verify()
		})
	}
}

// followMigrated follows the table m on a major version of Postgres, or on the "default" one.
func followMigrated(t *testing.T, major string) *harness.Fixture {
	if major == "default" {
		return harness.FollowOwnServer(t, true, harness.Migrated, harness.Tables("m"))
	}
	return harness.Follow(t, harness.OnPostgres(t, major, harness.Migrated), harness.Tables("m"))
}

const addLabel = "alter type mood add value 'calm'"

func TestAMigrationOutwaitsAnotherThatDoesNotWaitForIt(t *testing.T) {
	t.Parallel()
	for _, major := range []string{"default", "17"} {
		t.Run(major, func(t *testing.T) {
			t.Parallel()
			f := followMigrated(t, major)
			birth, first := f.Schema.Table("m").Birth, f.Open(addLabel)
			finish := f.Meanwhile(pgtest.Connect(t, f.URL), "alter table m add added int")
			f.AwaitSQL(`not exists (select from pg_stat_activity
				where query like 'alter table m%' and state = 'active' and query_start > now() - interval '6 s')`)
			f.CatchUp()
			if f.Schema.Table("m") == nil {
				t.Fatal("the table is hidden")
			}
			f.GoOn(first, "commit")
			finish()
			f.Verify()
			if f.Schema.Table("m").Birth != birth {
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
			first, second := f.Open(addLabel), f.Open("lock other")
			finish := f.Meanwhile(first, "lock other")
			f.GoOn(second, "alter table m drop constraint m_pkey; update m set n = id + 100; alter table m add primary key (n); commit")
			finish()
			f.CatchUp()
			if f.Schema.Table("m") != nil {
				t.Fatal("the table is served with its old key")
			}
			f.GoOn(first, c.end)
			f.Await("it has been backfilled", func() bool { f.CatchUp(); return f.Schema.Table("m") != nil })
			f.Verify()
			f.WantSameEpoch()
		})
	}
}

// Each holds the note that the other polls for, which Postgres cannot see.
func TestTwoTriggersThatPollForEachOtherDoNotWaitOutTheirMinute(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.Migrated, harness.MigratedTables)
	first, second := f.Open("create index on m (n, v)"), f.Open("create index on t (v, part)")
	finish := f.Meanwhile(first, "create index on t (part, v); commit")
	f.GoOn(second, "create index on m (v, n)")
	var waitedOut bool
	f.Must(second.QueryRow(f.Ctx, "select clock_timestamp() > now() + '55 s'").Scan(&waitedOut))
	f.GoOn(second, "commit")
	if finish(); waitedOut {
		t.Fatal("the cycle was not found")
	}
	f.Verify()
}

// No tailer looks between the hidden migration and the commit that hides the table.
func TestAnUnnotedMigrationDoesNotCoverUpAHiddenOne(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"before", "inside"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			f := harness.Follow(t, harness.OnPostgres(t, "17", harness.Migrated, "create type size as enum ('s'); alter table m add size size"), harness.Tables("m"))
			f.Tail.Close()
			first, second := f.Open("alter type size add value 'l'"), f.Open("lock other")
			finish := f.Meanwhile(first, "lock other")
			steps := []func(){
				func() { f.Exec("set local event_triggers = off; " + harness.Relabel("sad", "blue")) },
				func() { f.GoOn(second, "alter table m add added int") },
			}
			if order == "inside" {
				slices.Reverse(steps)
			}
			steps[0]()
			steps[1]()
			between := f.Heartbeat()
			f.GoOn(second, "commit")
			finish()
			f.Retail(tail.Options{})
			for f.Version < between { // the first migration still holds the note, so the tailer cannot replace it
				_, err := f.Step()
				f.Must(err)
			}
			if m := f.Schema.Table("m"); m != nil && m.Column("mood") >= 0 {
				t.Fatal("a version between the two has the old label")
			}
			f.GoOn(first, "rollback")
			f.Verify()
		})
	}
}

// A tailer's reconciler needs the note that the open migration holds, so nobody can make the look that the trigger would wait for.
func TestATriggerDoesNotWaitForATailerThatWaitsForIt(t *testing.T) {
	t.Parallel()
	f := followMigrated(t, "17")
	open := f.Open("create index on m (n, v)")
	f.Exec("set local event_triggers = off; " + harness.Relabel("sad", "blue"))
	finish := f.Meanwhile(f.Open("select levada.lock_vouched()"), "select levada.renote('m', '{}', false); commit")
	const deadlockDetected = "40P01"
	if _, err := open.Exec(f.Ctx, "select levada.stays_unseen(now() + '30 s')"); pg.SQLState(err) != deadlockDetected {
		t.Fatalf("it waited until its deadline: %v", err)
	}
	f.GoOn(open, "rollback")
	finish()
	f.Verify()
}

// Until it ends, the second migration keeps the table locked against the app. Its lock_timeout is there to bound that.
func TestAMigrationWaitsForAnotherNoLongerThanItsLockTimeout(t *testing.T) {
	t.Parallel()
	for _, major := range []string{"default", "17"} {
		t.Run(major, func(t *testing.T) {
			t.Parallel()
			f := followMigrated(t, major)
			first, second := f.Open(addLabel), f.Open("set local lock_timeout = '1s'; alter table m add added int")
			var waitedOut bool
			f.Must(second.QueryRow(f.Ctx, "select clock_timestamp() > now() + '55 s'").Scan(&waitedOut))
			if f.GoOn(second, "commit"); waitedOut {
				t.Fatal("it waited out its minute")
			}
			f.CatchUp()
			if f.Schema.Table("m") != nil {
				t.Fatal("the table is served without its new column")
			}
			f.GoOn(first, "commit")
			f.Await("it has been backfilled", func() bool { f.CatchUp(); return f.Schema.Table("m") != nil })
			f.Verify()
			f.WantSameEpoch()
		})
	}
}
