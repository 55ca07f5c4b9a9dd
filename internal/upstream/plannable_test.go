package upstream

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// To plan a query, Postgres parses the body of norm. The regclass would lose its schema if rows were read in the app's path.
func TestATableWhoseFunctionsNeedTheAppsPathIsCopiedAndFilled(t *testing.T) {
	for schema, setting := range map[string]string{
		"public": "select",
		"tools": `create schema tools; set search_path = public, tools;
			do $$ begin execute format('alter database %I set search_path = public, tools', current_database()); end $$`,
	} {
		t.Run(schema, func(t *testing.T) {
			f := follow(t, pgtest.Database(t, setting+`;
				create function `+schema+`.helper(text) returns text immutable language sql as 'select lower($1)';
				create function norm(text) returns text immutable language sql as 'select helper($1)';
				create table t (id int primary key, name text check (norm(name) <> 'bad'), kind regclass default 't',
					z int default 1, twice int generated always as (2 * id) stored) partition by hash (id);
				create table t1 partition of t for values with (modulus 1, remainder 0);
				create statistics st on (norm(name)), id from t1;
				do $$ begin if current_setting('server_version_num')::int < 170000 then -- which refuses them
					create index on t (norm(name)); create index on t (id) where norm(name) = 'x';
				end if; end $$;
				insert into t select n, 'x' from generate_series(1, 300) n`), []Table{{Name: "t", Exclude: []string{"z"}}})
			f.verify()
			birth := f.schema.Table("t").Birth
			pgtest.Exec(t, f.url, "insert into t values (301, 'new')")
			if f.verify(); f.schema.Table("t").Birth != birth {
				t.Fatal("an insert had the table filled again")
			}
			_, err := newFixture(t, f.url, tables("t")).db.Apply(f.ctx, func(*row.Schema) error { return nil })
			f.must(err)
			if f.verify(); !strings.Contains(columnsOf(f.schema.Table("t")), "z") {
				t.Fatalf("%q are served", columnsOf(f.schema.Table("t")))
			}
		})
	}
}
