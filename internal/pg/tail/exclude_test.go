package tail_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func TestNoColumnThatMayHaveAnExcludedOnesValuesIsServed(t *testing.T) {
	t.Parallel()
	const replace = "create table next (id int primary key, v text, digest text); insert into next table t;"
	for name, c := range map[string]struct {
		migrations []string
		served     string
	}{
		"two names are swapped": {
			[]string{"alter table t rename hash to x; alter table t rename v to hash; alter table t rename x to v"}, "id"},
		"the table is replaced": {[]string{replace + "drop table t; alter table next rename to t"}, "id v"},
		"the table is replaced later, and altered": {
			[]string{replace + "drop table t", "select levada.note()", "alter table next rename to t", "alter table t add n int"},
			"id v"},
		"the column is replaced": {[]string{"alter table t drop hash, add digest text default 'secret'"}, "id v"},
		"the table is replaced by one with the column": {
			[]string{"drop table t", "select levada.note()", "create table t (id int primary key, hash text, n int)"}, "id"},
		"the table is restored after a rename": {
			[]string{"alter table t rename hash to digest; alter table t add hash text", "select levada.note()", "drop table t",
				"select levada.note()", "create table t (id int primary key, v text, digest text, hash text)"}, "id v"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := harness.Follow(t, pgtest.Database(t, "create table t (id int primary key, v text, hash text);"+
				"insert into t values (1, 'a', 'secret')"), []pg.Table{{Name: "t", Exclude: []string{"hash"}, SyncNewColumns: true}})
			f.Exec(c.migrations...)
			f.Verify()
			served := harness.ColumnsOf(f.Schema.Table("t"))
			f.Exec("delete from levada.epoch")
			f.WantNewEpoch(tail.Options{})
			if later := harness.ColumnsOf(f.Schema.Table("t")); served != c.served || later != c.served {
				t.Fatalf("%q are served, and in a new epoch %q; want %q", served, later, c.served)
			}
		})
	}
}

// The table has the same names in the same order afterwards, as it would after a restore.
func TestAnExcludedColumnIsFollowedWhenTheNamesMoveOnByOne(t *testing.T) {
	t.Parallel()
	f := harness.FollowAs(t, pgtest.Database(t), false, "create table t (id int primary key, v text, hash text);"+
		"insert into t values (1, 'a', 'secret')", []pg.Table{{Name: "t", Exclude: []string{"hash"}, SyncNewColumns: true}})
	f.Exec("alter table t drop v; alter table t rename hash to v; alter table t add hash text")
	f.Verify()
	if served := harness.ColumnsOf(f.Schema.Table("t")); served != "id" {
		t.Fatalf("%q are served", served)
	}
}

func TestAnExcludedColumnIsFollowedWhileItsTableHasAnotherName(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, "create table t (id int primary key, v text, hash text);"+
		"insert into t values (1, 'a', 'secret')"), []pg.Table{{Name: "t", Exclude: []string{"hash"}, SyncNewColumns: true}})
	f.Exec("alter table t rename to away", "alter table away rename hash to old_hash", "alter table away add hash text",
		"alter table away rename to t")
	f.Await("it is served", func() bool { f.CatchUp(); return f.Schema.Table("t") != nil })
	if served := harness.ColumnsOf(f.Schema.Table("t")); served != "id v" {
		t.Fatalf("%q are served", served)
	}
}
