package systemtest

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
)

func TestATableKeepsItsKeyForAsLongAsAnIndexBacksIt(t *testing.T) {
	t.Parallel()
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			f := harness.FollowAs(t, pgtest.Database(t), triggered, `create table t (a int not null, b int not null, code int not null);
				create unique index pair on t (a, b); insert into t values (1, 2, 3)`, harness.Tables("t"))
			for _, step := range []struct{ migration, key string }{
				{"create unique index on t (code)", "[a b]"},
				{"reindex index concurrently pair", "[a b]"},
				{"alter table t rename a to z", "[z b]"},
				{"drop index pair", "[code]"},
				{"alter table t add primary key (b)", "[b]"},
			} {
				f.Exec(step.migration, "select levada.note()")
				f.Await("it is served", func() bool { f.CatchUp(); return f.Schema.Table("t") != nil })
				described, err := inspect.Describe(f.Ctx, f.DB)
				f.Must(err)
				table, key := described.Schema.Table("t"), []string{}
				for _, column := range table.Key {
					key = append(key, table.Columns[column].Name)
				}
				noted := harness.Ask[[]string](f, "select note->'shape'->'key' from levada.synced where name = 't'")
				if fmt.Sprint(key) != step.key || fmt.Sprint(noted) != step.key {
					t.Fatalf("after %q the key is described as %v and noted as %v, want %s", step.migration, key, noted, step.key)
				}
			}
			f.Verify()
		})
	}
}

func TestATableGetsItsKeyBackWhenItsIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			f := harness.FollowAs(t, pgtest.Database(t), triggered, `create table t (a int not null, b int not null, code int not null);
				create unique index pair on t (a, b); create unique index one on t (code); insert into t values (1, 2, 3)`, harness.Tables("t"))
			for _, step := range []struct{ migration, key string }{
				{"drop index one; create unique index one on t (code) include (a)", "[code]"},
				{"drop index one", "[a b]"},
				{"alter table t rename code to z", "[a b]"},
				{"create unique index one on t (z)", "[z]"},
				{"alter table t add primary key (a, b)", "[a b]"},
				{"alter table t drop constraint t_pkey", "[a b]"},
			} {
				f.Exec(step.migration, "select levada.note()")
				f.Await("it is served", func() bool { f.CatchUp(); return f.Schema.Table("t") != nil })
				if key := harness.Ask[[]string](f, "select note->'shape'->'key' from levada.synced where name = 't'"); fmt.Sprint(key) != step.key {
					t.Fatalf("after %q the key is %v, want %s", step.migration, key, step.key)
				}
			}
			f.Verify()
		})
	}
}

func TestATableThatIsMadeAnewGetsItsKeyBack(t *testing.T) {
	t.Parallel()
	const anew = "drop table t; create table t (code int not null, b int not null, a int not null); create unique index on t (a, b);"
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			f := harness.FollowAs(t, pgtest.Database(t), triggered, `create table t (a int not null, b int not null, code int not null);
				create unique index on t (a, b); create unique index on t (code)`, harness.Tables("t"))
			for _, step := range []struct{ migration, key string }{
				{anew + "create unique index on t (code)", "[code]"},
				{anew, "[a b]"},
				{"create unique index on t (code)", "[code]"},
				{"alter table t drop code", "[a b]"},
				{"alter table t add code int not null unique", "[code]"},
			} {
				f.Exec(step.migration, "select levada.note()")
				if key := harness.Ask[[]string](f, "select note->'shape'->'key' from levada.synced where name = 't'"); fmt.Sprint(key) != step.key {
					t.Fatalf("after %q the key is %v, want %s", step.migration, key, step.key)
				}
				f.Await("it is served", func() bool { f.CatchUp(); return f.Schema.Table("t") != nil })
			}
			f.Verify()
		})
	}
}
