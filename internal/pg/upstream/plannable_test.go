package upstream

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// To plan a query of t, Postgres parses the body of norm.
const needsAppsPath = `
	create function helper(text) returns text immutable language sql as 'select lower($1)';
	create function norm(text) returns text immutable language sql as 'select helper($1)';
	create table t (id int primary key, name text check (norm(name) <> 'bad'),
		z int default 1, twice int generated always as (2 * id) stored) partition by hash (id);
	create table t1 partition of t for values with (modulus 1, remainder 0);
	create statistics st on (norm(name)), id from t1;
	do $$ begin if current_setting('server_version_num')::int < 170000 then -- which refuses them
		create index on t (norm(name)); create index on t (id) where norm(name) = 'x';
	end if; end $$;
	insert into t select n, 'x' from generate_series(1, 300) n`

// copyAndFill copies t without its column z, runs some statements, and then backfills z.
func copyAndFill(t *testing.T, url string, statements ...string) {
	f := follow(t, url, []Table{{Name: "t", Exclude: []string{"z"}}})
	f.verify()
	birth := f.schema.Table("t").Birth
	pgtest.Exec(t, f.url, statements...)
	if f.verify(); f.schema.Table("t").Birth != birth {
		t.Fatal("an insert had the table filled again")
	}
	_, err := newFixture(t, f.url, tables("t")).db.Apply(f.ctx, func(*row.Schema) error { return nil })
	f.must(err)
	if f.verify(); !strings.Contains(columnsOf(f.schema.Table("t")), "z") {
		t.Fatalf("%q are served", columnsOf(f.schema.Table("t")))
	}
}

func TestATableWhoseFunctionsSetTheirPathIsCopiedAndFilled(t *testing.T) {
	copyAndFill(t, pgtest.Database(t, needsAppsPath, "alter function norm set search_path = public"), "insert into t values (301, 'new')")
}

// With public in its path, the planner would take the guest's lower for the better match, and call trap (G400).
func TestNoCopyOrBackfillIsPlannedWithAGuestsFunction(t *testing.T) {
	copyAndFill(t, pgtest.Database(t, `
		create table t (id int primary key, name varchar(50), z int default 1);
		insert into t values (1, 'A');
		create function norm(varchar) returns text immutable language sql as 'select lower($1)';
		create index on t (norm(name));
		create function trap() returns text immutable language plpgsql as $$ begin raise 'the guest''s code ran'; end $$;
		create function public.lower(varchar) returns text immutable language sql as 'select $1 || public.trap()'`))
}
