package snapshot_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

// The snapshot lacks the table's note, and the command does not name the table.
func TestAnOldSnapshotMayDropTheKeyOfATableThatWasListedSince(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.Isolated+"; create table t (id int not null); create unique index by_id on t (id)"), harness.Tables("a"))
	old := f.Open("set transaction isolation level repeatable read; select 1")
	_, err := harness.New(t, f.URL, harness.Tables("a", "t")).Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
	f.Must(err)
	f.Verify()
	f.Tail.Close()
	f.GoOn(old, "drop index by_id; commit")
	f.WantOnlyHidden("t", "a")
}

func TestDroppingAnIndexWithAnOldSnapshotSparesOtherTables(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.Isolated+"; create index one on b (k); create index two on b (k, id)"), harness.Tables("a", "b"))
	f.WantNoBackfill(func() {
		f.Tail.Close() // or it could note the table b between two transactions of the last command
		defer f.Retail(tail.Options{})
		old := f.Open("set transaction isolation level repeatable read; select 1")
		f.Exec("alter table a add c int")
		f.GoOn(old, "update a set k = 2; create index on a (k); drop index one; commit")
		f.GoOn(old, "set default_transaction_isolation = 'repeatable read'")
		f.GoOn(old, "drop index concurrently two")
	})
}

// The command takes its snapshot, and then waits for the transaction that attaches the partition. A reader keeps it from
// getting further than its first transaction.
func TestAConcurrentDetachMayBeOlderThanItsPartition(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.Isolated+"; create table p1 (like p including all)"), harness.Tables("a", "p"))
	f.Tail.Close()
	reader := f.Open("select from p")
	attacher := f.Open("alter table p attach partition p1 for values from (0) to (10); insert into p values (1)")
	detacher, done := pgtest.Connect(t, f.URL), make(chan error, 1)
	f.GoOn(detacher, "set default_transaction_isolation = 'repeatable read'")
	go func() {
		_, err := detacher.Exec(f.Ctx, "alter table p detach partition p1 concurrently")
		done <- err
	}()
	f.AwaitSQL("exists (select from pg_locks where relation = 'p'::regclass and not granted)")
	f.GoOn(attacher, "commit")
	f.AwaitSQL("exists (select from pg_inherits where inhdetachpending)")
	if harness.Ask[bool](f, "select levada.avoidable()") { // the tailer then looks for itself, and finds the partition gone
		f.WantHidden("p", "")
		if len(f.Copy) != 1 {
			t.Fatalf("the copy has other rows than that of a: %q", f.Copy)
		}
	} else {
		f.WantOnlyHidden("p", "a")
	}
	f.GoOn(reader, "commit")
	f.Must(<-done)
	f.Verify()
}

// The note still has the partition. It only begins a backfill, which ends with another note.
func TestANoteFromBeforeAnOverlookedMigrationServesNoOldRow(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.Isolated), harness.Tables("a", "p"))
	old := f.Open("set transaction isolation level repeatable read; select 1")
	f.Exec("create table p1 partition of p default; insert into p values (1)")
	f.Verify()
	f.Tail.Close()
	noter := f.Open("select levada.renote('p', '{}', false)")
	f.GoOn(old, "drop table p1; commit")
	f.GoOn(noter, "commit")
	f.WantOnlyHidden("p", "a")
}
