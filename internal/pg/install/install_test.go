package install_test

import (
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

func TestInstallGivesTheFix(t *testing.T) {
	f := harness.New(t, pgtest.Database(t, `
		create table keyless (v int); insert into keyless values (1);
		create table deferred (id int primary key deferrable);
		create table nothing (id int primary key); alter table nothing replica identity nothing;
		create table elsewhere (id int primary key, n int not null unique);
		alter table elsewhere replica identity using index elsewhere_n_key;
		create table odd (id int primary key, address inet, twice int generated always as (id * 2) stored, j jsonb);
		create table computed (n int, twice int generated always as (n * 2) stored primary key);
		create table nullable (a int unique, b int not null); create unique index on nullable (b) where a > 0;
		create unlogged table unlogged (id int primary key);
		create table parent (id int primary key); create table child () inherits (parent);
		create table jsonkey (id jsonb primary key);
		create view view as select 1`, harness.Partitioned), nil)
	for want, table := range map[string][]pg.Table{
		`no table "public"."missing"`:                    harness.Tables("missing"),
		`ALTER TABLE "public"."keyless" ADD PRIMARY KEY`: harness.Tables("keyless"),
		"or a deferrable one":                            harness.Tables("deferred"),
		"public.nothing REPLICA IDENTITY DEFAULT":        harness.Tables("nothing"),
		"public.elsewhere REPLICA IDENTITY DEFAULT":      harness.Tables("elsewhere"),
		`has no column "secert"`:                         {{Name: "odd", Exclude: []string{"secert"}}},
		`key column "twice" of "computed"`:               harness.Tables("computed"),
		`no unique index on columns that are NOT NULL`:   harness.Tables("nullable"),
		`has no column "typo"`:                           {{Name: "odd", Columns: []string{"id", "typo"}}},
		`key column "id" of "odd" must be synced`:        {{Name: "odd", Columns: []string{"j"}}},
		`key column "id" of "jsonkey"`:                   harness.Tables("jsonkey"),
		`in the configuration names "j"`:                 {{Name: "odd", Indexes: [][]pg.Sort{{{Column: "j"}}}}},
		"public.unlogged SET LOGGED":                     harness.Tables("unlogged"),
		"other tables inherit":                           harness.Tables("parent"),
		"is not a table":                                 harness.Tables("view"),
		"sync only one of them":                          harness.Tables("t", "t1"),
	} {
		_, err := harness.New(t, f.URL, table).Installation.Install(f.Ctx)
		f.WantError(err, pg.ErrSetup, want)
	}
	_, err := harness.New(t, f.URL, harness.Tables("keyless")).Source.Tail(f.Ctx, tail.Options{})
	f.WantError(err, pg.ErrSetup, "ADD PRIMARY KEY")
	f.Exec("update keyless set v = 2") // fails if the table is published
	f.AwaitSQL("count(*) = 0 from pg_replication_slots where database = current_database()")

	_, err = harness.New(t, strings.Replace(f.URL, "/test", "/typo", 1), nil).Installation.Install(f.Ctx)
	f.WantError(err, pg.ErrSetup, "correct the upstream URL")
}

func TestEachFixForAPrivilegeWorks(t *testing.T) {
	admin := harness.New(t, pgtest.Database(t, `create schema app;
		create table app.t (id int primary key); insert into app.t values (1);
		alter table app.t enable row level security, force row level security`), nil)
	powerless := harness.AsRole(t, admin.URL, "create role ROLE_owner; alter table app.t owner to ROLE_owner")
	f := harness.New(t, powerless, harness.Tables("app.t"))
	var fixes []string
	for _, err := f.Installation.Install(f.Ctx); err != nil; _, err = f.Installation.Install(f.Ctx) {
		f.WantError(err, pg.ErrSetup, ": run ")
		if len(fixes) > 5 {
			t.Fatalf("still failing after %q", fixes)
		}
		_, fix, _ := strings.Cut(strings.Split(err.Error(), "\n")[0], ": run ")
		fix, _, _ = strings.Cut(fix, ", and")
		admin.Exec(fix)
		fixes = append(fixes, fix)
	}
	f = harness.Follow(t, f.URL, harness.Tables("app.t"))
	f.Verify()
	if len(f.Copy) != 1 || len(fixes) < 4 {
		t.Fatalf("%d rows after %q", len(f.Copy), fixes)
	}
}

func TestInstallGivesTheFixForServerSettings(t *testing.T) {
	server := pgtest.Server(t, localpg.Options{Settings: map[string]string{
		"wal_level": "replica", "max_replication_slots": "1", "synchronous_standby_names": "FIRST 1 (a, *)"}})
	f := harness.New(t, server.URL("postgres"), nil)
	_, err := f.Installation.Install(f.Ctx)
	f.WantError(err, pg.ErrSetup, "SET wal_level = logical", "max_replication_slots", "list the real standbys by name")
}

func TestManyInstallAndTailAtOnce(t *testing.T) {
	f := harness.New(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	_, err := f.Installation.Identity(f.Ctx)
	f.WantError(err, pg.ErrSetup)
	var group sync.WaitGroup
	identities, errs, tails := make([]install.Identity, 12), make([]error, 12), make([]*tail.Tail, 12)
	for i := range identities {
		group.Go(func() {
			if identities[i], errs[i] = f.Installation.Install(f.Ctx); errs[i] == nil {
				tails[i], errs[i] = f.Source.Tail(f.Ctx, tail.Options{})
			}
		})
	}
	group.Wait()
	for i, identity := range identities {
		if len(identity.Secret) != 32 || identity.Database != identities[0].Database {
			t.Fatalf("got %v and %v: %v", identity, identities[0], errs[i])
		}
		if tails[i] == nil || f.Tail != nil {
			f.WantError(errs[i], pg.ErrSlotBusy)
			continue
		}
		f.Tail = tails[i]
		defer f.Tail.Close()
	}
	current, err := epochs.Current(f.Ctx, f.DB)
	f.Must(err)
	if current.ID != f.Tail.Epoch().ID {
		t.Fatalf("the current epoch is %+v, and the tail's %+v", current, f.Tail.Epoch())
	}
	if other := harness.Follow(t, pgtest.Database(t), nil); harness.Ask[string](other, "select database from levada.meta") ==
		identities[0].Database {
		t.Fatal("two databases have one identity")
	}
}

func TestIdentityOutlivesTheTablesAndTheirOrderIsNoChange(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable, "create table u (id int primary key, a int)"), harness.Tables("t"))
	first, err := f.Installation.Identity(f.Ctx)
	f.Must(err)
	install := func(differs bool, tables ...pg.Table) {
		t.Helper()
		f.Use(harness.New(t, f.URL, tables).DB)
		got, err := f.Installation.Install(f.Ctx)
		f.Must(err)
		if got.Database != first.Database || string(got.Secret) != string(first.Secret) {
			t.Fatalf("the identity was %+v, and is %+v", first, got)
		}
		changed, err := f.Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
		before := f.Schema
		f.Must(err)
		f.Verify()
		if got.Differs != differs || len(changed.Tables) > 0 != differs || f.Schema != before != differs {
			t.Fatalf("with %+v: differs is %v, %v changed, and the schema is %d", tables, got.Differs, changed, f.Schema.Number)
		}
	}
	u := pg.Table{Name: "u", Columns: []string{"id", "a"}, Rules: []byte(`{"read": true, "insert": {"columns": "all"}, "update": {"columns": "all"}, "write": false}`)}
	install(true, u, pg.Table{Name: "t"})
	u.Columns, u.Rules = []string{"a", "id"}, []byte(`{"write":false,"update":{"columns":"all"},"insert":{"columns":"all"},"read":true}`)
	install(false, pg.Table{Name: "t"}, u)
	f.Exec("alter table t add r int", "alter table u add unlisted int")
	f.Verify()
	install(false, u, pg.Table{Name: "t"})
	install(true, u)
	f.Exec("insert into levada.ended (reason) values ('a test')")
	f.WantNewEpoch(tail.Options{})
	install(false, u)
}

func TestSchemaHasTheIndexesThatWeCanUse(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, `
		create table t (a int not null, id int primary key, b text, j jsonb, hidden int);
		create index on t (a desc, b) include (j); create index on t (a desc, b nulls first);
		create index on t (b) where hidden > 0; create index on t (b desc, lower(b), a); create index on t (lower(b));
		create index on t (a, hidden, b); create index on t (b, a, j); create index on t using hash (a);
		create table u (x int not null, y int not null, unique (y, x)); create index on u using hash (x);
		alter table u replica identity using index u_y_x_key`),
		[]pg.Table{{Name: "u"}, {Name: "t", Columns: []string{"id", "a", "b", "j"}, Indexes: [][]pg.Sort{{{Column: "id", Desc: true}}}}})
	schema := f.Tail.Epoch().Schema
	got := map[string]bool{}
	for _, index := range schema.Table("t").Indexes {
		var sorts []string
		for _, s := range index.Order {
			sorts = append(sorts, fmt.Sprintf("{%d %t}", s.Column, s.Desc))
		}
		got[fmt.Sprint(sorts)] = true
	}
	want := map[string]bool{
		"[{1 false}]": true, "[{0 true} {2 false} {1 false}]": true, "[{2 false} {1 false}]": true, "[{1 true}]": true,
		"[{2 true} {1 false}]": true, "[{0 false} {1 false}]": true, "[{2 false} {0 false} {1 false}]": true,
	}
	if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(schema.Table("u").Key, []int{1, 0}) {
		t.Errorf("got the indexes %v, and the key %v", got, schema.Table("u").Key)
	}
	if indexes := schema.Table("u").Indexes; len(indexes) != 2 || indexes[1].Order[0].Column != 0 {
		t.Errorf("the hash index is not among %v", indexes)
	}
	columns := schema.Table("t").Columns
	if len(columns) != 4 || columns[0].Nullable || !columns[2].Nullable ||
		!reflect.DeepEqual(schema.Tables[row.LedgerTable].Public().Columns, row.Ledger().Columns) {
		t.Errorf("got the columns %+v, and the ledger %+v", columns, schema.Tables[row.LedgerTable])
	}
}

func TestUninstallLeavesNothing(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.WantError(f.Installation.Uninstall(f.Ctx, func(string) error { return nil }), pg.ErrSlotBusy)
	f.Verify()
	f.Tail.Close()
	f.Must(f.Installation.Uninstall(f.Ctx, func(string) error { return nil }))
	f.Must(f.Installation.Uninstall(f.Ctx, func(string) error { return nil }))
	f.AwaitSQL(`not exists (select from pg_replication_slots where database = current_database()
		union all select from pg_publication union all select from pg_event_trigger
		union all select from pg_namespace where nspname = 'levada') and (select count(*) from t) = 2`)
}
