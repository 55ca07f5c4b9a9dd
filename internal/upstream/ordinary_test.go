package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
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
	f := follow(t, onPostgres(t, "17", migrated), tables("m"))
	f.tail.Close()
	f.exec("vacuum full m", "truncate m", "select setval('levada.vouched', 0)") // which is what a crash does to it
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
