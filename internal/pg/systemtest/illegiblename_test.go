package systemtest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// followNames returns a migrate that puts a name which is no UTF-8 for each %, and then has another tailer take over.
func followNames(t *testing.T, columns string) (f *harness.Fixture, migrate func(string)) {
	t.Parallel()
	f = harness.FollowEncoded(t, "SQL_ASCII", columns)
	return f, func(sql string) {
		f.Exec(fmt.Sprintf(`do $$ begin execute format($f$%s$f$, E'"caf\\\xc3'); end $$`, strings.ReplaceAll(sql, "%", "%1$I")))
		f.CatchUp()
		f.Retail(tail.Options{})
		f.Verify()
	}
}

func TestAColumnWhoseNameIsNoUTF8IsLeftOutUntilItIsRenamed(t *testing.T) {
	t.Parallel()
	for name, column := range map[string]string{
		"plain":     "% text default 'x' references t",
		"generated": "% text generated always as (v || 'x') stored",
	} {
		t.Run(name, func(t *testing.T) {
			f, migrate := followNames(t, ", v text")
			f.Exec("insert into t (id) values ('x')")
			for i, sql := range []string{
				"alter table t add " + column,
				"create index on t (v, %); alter table t add w int; analyze t",
				"alter table t alter w type bigint",
			} {
				migrate(sql)
				f.Exec(fmt.Sprintf("insert into t (id, v) values ('%d', 'v'); update t set v = 'v%[1]d'", i))
				f.Verify()
			}
			if served := harness.ColumnsOf(f.Schema.Table("t")); served != "id v w" {
				t.Errorf("%q are served", served)
			}
			migrate("alter table t rename % to cafe")
			if served := harness.ColumnsOf(f.Schema.Table("t")); served != "id v cafe w" {
				t.Errorf("after the rename, %q are served", served)
			}
			f.WantSameEpoch()
		})
	}
}

func TestAnExcludedColumnStaysSoThroughANameThatIsNoUTF8(t *testing.T) {
	f, migrate := followNames(t, ", v text")
	for _, sql := range []string{"alter table t rename u to %", "insert into t values ('a', 'secret', 'v')", "alter table t rename % to w"} {
		if migrate(sql); harness.ColumnsOf(f.Schema.Table("t")) != "id v" {
			t.Errorf("after %s, %q are served", sql, harness.ColumnsOf(f.Schema.Table("t")))
		}
	}
}

func TestATableIsNotServedWhileTheNameOfItsKeyOrOfAPartitionIsNoUTF8(t *testing.T) {
	f, migrate := followNames(t, ", v text) partition by list (id")
	f.Exec("create table a partition of t for values in ('a')", "insert into t values ('a')")
	for i, c := range [][2]string{
		{"alter table t rename id to %", "alter table t rename % to id"},
		{"create table % partition of t default", "alter table % rename to b"},
	} {
		migrate(c[0])
		f.Exec(fmt.Sprintf("update t set v = %d", i))
		if f.Verify(); f.Schema.Table("t") != nil {
			t.Errorf("after %s, the table is served", c[0])
		}
		if migrate(c[1]); f.Schema.Table("t") == nil {
			t.Errorf("after %s, the table is not served", c[1])
		}
	}
	migrate("create type % as enum ('x'); alter table t add w % default 'x'")
	if served := harness.ColumnsOf(f.Schema.Table("t")); served != "id v w" {
		t.Errorf("beside such a type, %q are served", served)
	}
}
