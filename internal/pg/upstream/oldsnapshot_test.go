package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// The snapshot lacks the table's note, and the command does not name the table.
func TestAnOldSnapshotMayDropTheKeyOfATableThatWasListedSince(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, isolated+"; create table t (id int not null); create unique index by_id on t (id)"), tables("a"))
	old := f.open("set transaction isolation level repeatable read; select 1")
	_, err := newFixture(t, f.url, tables("a", "t")).db.Installation.Apply(f.ctx, func(*row.Schema) error { return nil })
	f.must(err)
	f.verify()
	f.tail.Close()
	f.goOn(old, "drop index by_id; commit")
	f.wantOnlyHidden("t", "a")
}

func TestDroppingAnIndexWithAnOldSnapshotSparesOtherTables(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, isolated+"; create index one on b (k); create index two on b (k, id)"), tables("a", "b"))
	f.wantNoBackfill(func() {
		f.tail.Close() // or it could note the table b between two transactions of the last command
		defer f.retail(TailOptions{})
		old := f.open("set transaction isolation level repeatable read; select 1")
		f.exec("alter table a add c int")
		f.goOn(old, "update a set k = 2; create index on a (k); drop index one; commit")
		f.goOn(old, "set default_transaction_isolation = 'repeatable read'")
		f.goOn(old, "drop index concurrently two")
	})
}

// The command takes its snapshot, and then waits for the transaction that attaches the partition. A reader keeps it from
// getting further than its first transaction.
func TestAConcurrentDetachMayBeOlderThanItsPartition(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, isolated+"; create table p1 (like p including all)"), tables("a", "p"))
	f.tail.Close()
	reader := f.open("select from p")
	attacher := f.open("alter table p attach partition p1 for values from (0) to (10); insert into p values (1)")
	detacher, done := pgtest.Connect(t, f.url), make(chan error, 1)
	f.goOn(detacher, "set default_transaction_isolation = 'repeatable read'")
	go func() {
		_, err := detacher.Exec(f.ctx, "alter table p detach partition p1 concurrently")
		done <- err
	}()
	f.awaitSQL("exists (select from pg_locks where relation = 'p'::regclass and not granted)")
	f.goOn(attacher, "commit")
	f.awaitSQL("exists (select from pg_inherits where inhdetachpending)")
	f.wantOnlyHidden("p", "a")
	f.goOn(reader, "commit")
	f.must(<-done)
	f.verify()
}

// The note still has the partition. It only begins a backfill, which ends with another note.
func TestANoteFromBeforeAnOverlookedMigrationServesNoOldRow(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, isolated), tables("a", "p"))
	old := f.open("set transaction isolation level repeatable read; select 1")
	f.exec("create table p1 partition of p default; insert into p values (1)")
	f.verify()
	f.tail.Close()
	noter := f.open("select levada.renote('p', '{}', false)")
	f.goOn(old, "drop table p1; commit")
	f.goOn(noter, "commit")
	f.wantOnlyHidden("p", "a")
}
