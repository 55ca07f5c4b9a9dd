package upstream

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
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
