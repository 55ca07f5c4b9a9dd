package systemtest

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
)

// predicates has, for the predicate of an index, that of the rows that ours should have, if it is another.
var predicates = [][2]string{
	{"b"}, {"not b"}, {"b is true"}, {"b is false"}, {"b = false"}, {"n is null"}, {"n is not null"},
	{"n = 2"}, {"n <> 2"}, {"n < -1"}, {"n >= 1"}, {"1 < n"}, {"n between -1 and 1"}, {"n in (-2, 1)"},
	{"d > 0"}, {"d <= 0.5"}, {"f > -0.5"}, {"mood < 'glad'"}, {"mood in ('sad', 'calm')"},
	{`"A ""b" = 'it''s AND (x'`}, {`"A ""b" in ('a', '')`}, {"c = 'a'"}, {"day >= '2026-01-02'"},
	{"at > '2026-01-02 03:00+03'"}, {"local <= '2026-01-02'"}, {"b and (n > 0 and mood = 'sad')"},
	{"b and (n = 1 or n = 2)", "b"}, {"n = 1 or b and n = 2", "true"}, {"not (b and n = 1)", "true"},
	{"n = id", "true"}, {"abs(n) = 1 and not b", "not b"}, {"n + 1 = 2", "true"}, {"n > 0.5", "true"},
	{"local::date = '2026-01-02'", "true"}, {"hidden = 1 and b", "b"}, {"n not in (1, 2)", "true"},
	{`"A ""b" = any ('{a}')`, "true"}, {`lower("A ""b") = 'a'`, "true"}, {"n in (1, id)", "true"},
}

func TestPartialIndexHasTheRowsThatPostgresWouldPick(t *testing.T) {
	url := pgtest.Database(t, `create type mood as enum ('sad', 'glad', 'calm');
		create table source as select row_number() over () as id, b, n::int8, n / 2.0 as d, n / 2.0::float8 as f, mood,
			v::varchar(20) as "A ""b", v::char(20) as c, date '2026-01-02' + n as day, 1 as hidden,
			timestamptz '2026-01-02 00:00Z' + n * interval '1 h' as at, timestamp '2026-01-02' + n * interval '1 h' as local
		from unnest('{t,f,NULL}'::bool[]) b, unnest('{-2,-1,0,1,2,NULL}'::int[]) n,
			unnest('{sad,glad,calm,NULL}'::mood[]) mood, unnest(array['a', '', 'it''s AND (x', null]) v;
		do $$ begin execute format('alter database %I set timezone = ''Asia/Tokyo''', current_database()); end $$`)
	columns := []string{"id", "b", "n", "d", "f", "mood", `A "b`, "c", "day", "at", "local"}
	var synced []pg.Table
	var statements []string
	for i, p := range predicates {
		synced = append(synced, pg.Table{Name: fmt.Sprint("t", i), Columns: columns})
		statements = append(statements, fmt.Sprintf(`create table t%d as table source;
			alter table t%[1]d add primary key (id); create index on t%[1]d (d) where %s`, i, p[0]))
	}
	pgtest.Exec(t, url, statements...)
	f := harness.Follow(t, url, synced)
	for i, p := range predicates {
		table, got := f.Tail.Epoch().Schema.Table(synced[i].Name), []int64{}
		for id, r := range f.Copy {
			if id.Table == harness.Storage(table) && table.Indexes[1].Has(r) {
				got = append(got, r.Cell(0).Int())
			}
		}
		slices.Sort(got)
		want := harness.Ask[[]int64](f, "select array_agg(id order by id) from source where "+cmp.Or(p[1], p[0]))
		if !slices.Equal(got, want) {
			t.Errorf("%s: %d rows, want %d: %+v", p[0], len(got), len(want), table.Indexes[1].Only)
		}
	}
	f.Exec("reindex table concurrently t12", "reindex table concurrently t20", "create table unrelated ()")
	f.WantSameEpoch()
	f.Exec("drop index t0_d_idx; create index on t0 (d) where not b")
	f.WantSameEpoch()
	if indexes := f.Schema.Table("t0").Indexes; len(indexes) != 3 || !indexes[1].Retired || indexes[2].Retired {
		t.Fatalf("the indexes are %+v", indexes)
	}
}
