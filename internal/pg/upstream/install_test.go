package upstream

import (
	"fmt"
	"net/url"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// asRole makes a role that is no superuser, named as the database is, and returns its URL. ROLE in the statements,
// which the superuser runs, stands for that name.
func asRole(t *testing.T, superuser string, statements ...string) string {
	u, _ := url.Parse(superuser)
	name := u.Path[1:]
	for _, sql := range append([]string{"create role ROLE login"}, statements...) {
		pgtest.Exec(t, superuser, strings.ReplaceAll(sql, "ROLE", name))
	}
	u.User = url.User(name)
	return u.String()
}

const grantEnough = `alter role ROLE replication; grant create on database ROLE to ROLE;
	grant all on schema public to ROLE`

func TestInstallGivesTheFix(t *testing.T) {
	f := newFixture(t, pgtest.Database(t, `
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
		create view view as select 1`, partitioned), nil)
	for want, table := range map[string][]Table{
		`no table "public"."missing"`:                    tables("missing"),
		`ALTER TABLE "public"."keyless" ADD PRIMARY KEY`: tables("keyless"),
		"or a deferrable one":                            tables("deferred"),
		"public.nothing REPLICA IDENTITY DEFAULT":        tables("nothing"),
		"public.elsewhere REPLICA IDENTITY DEFAULT":      tables("elsewhere"),
		`has no column "secert"`:                         {{Name: "odd", Exclude: []string{"secert"}}},
		`key column "twice" of "computed"`:               tables("computed"),
		`no unique index on columns that are NOT NULL`:   tables("nullable"),
		`has no column "typo"`:                           {{Name: "odd", Columns: []string{"id", "typo"}}},
		`key column "id" of "odd" must be synced`:        {{Name: "odd", Columns: []string{"j"}}},
		`key column "id" of "jsonkey"`:                   tables("jsonkey"),
		`in the configuration names "j"`:                 {{Name: "odd", Indexes: [][]Sort{{{Column: "j"}}}}},
		"public.unlogged SET LOGGED":                     tables("unlogged"),
		"other tables inherit":                           tables("parent"),
		"is not a table":                                 tables("view"),
		"sync only one of them":                          tables("t", "t1"),
	} {
		_, err := newFixture(t, f.url, table).db.Installation.Install(f.ctx)
		f.wantError(err, ErrSetup, want)
	}
	_, err := newFixture(t, f.url, tables("keyless")).db.Tail(f.ctx, TailOptions{})
	f.wantError(err, ErrSetup, "ADD PRIMARY KEY")
	f.exec("update keyless set v = 2") // fails if the table is published
	f.awaitSQL("count(*) = 0 from pg_replication_slots where database = current_database()")

	_, err = newFixture(t, strings.Replace(f.url, "/test", "/typo", 1), nil).db.Installation.Install(f.ctx)
	f.wantError(err, ErrSetup, "correct the upstream URL")
}

func TestEachFixForAPrivilegeWorks(t *testing.T) {
	admin := newFixture(t, pgtest.Database(t, `create schema app;
		create table app.t (id int primary key); insert into app.t values (1);
		alter table app.t enable row level security, force row level security`), nil)
	powerless := asRole(t, admin.url, "create role ROLE_owner; alter table app.t owner to ROLE_owner")
	f := newFixture(t, powerless, tables("app.t"))
	var fixes []string
	for _, err := f.db.Installation.Install(f.ctx); err != nil; _, err = f.db.Installation.Install(f.ctx) {
		f.wantError(err, ErrSetup, ": run ")
		if len(fixes) > 5 {
			t.Fatalf("still failing after %q", fixes)
		}
		_, fix, _ := strings.Cut(strings.Split(err.Error(), "\n")[0], ": run ")
		fix, _, _ = strings.Cut(fix, ", and")
		admin.exec(fix)
		fixes = append(fixes, fix)
	}
	f = follow(t, f.url, tables("app.t"))
	f.verify()
	if len(f.copy) != 1 || len(fixes) < 4 {
		t.Fatalf("%d rows after %q", len(f.copy), fixes)
	}
}

func TestInstallGivesTheFixForServerSettings(t *testing.T) {
	server := pgtest.Server(t, localpg.Options{Settings: map[string]string{
		"wal_level": "replica", "max_replication_slots": "1", "synchronous_standby_names": "FIRST 1 (a, *)"}})
	f := newFixture(t, server.URL("postgres"), nil)
	_, err := f.db.Installation.Install(f.ctx)
	f.wantError(err, ErrSetup, "SET wal_level = logical", "max_replication_slots", "list the real standbys by name")
}

func TestManyInstallAndTailAtOnce(t *testing.T) {
	f := newFixture(t, pgtest.Database(t, simpleTable), tables("t"))
	_, err := f.db.Installation.Identity(f.ctx)
	f.wantError(err, ErrSetup)
	var group sync.WaitGroup
	identities, errs, tails := make([]Identity, 12), make([]error, 12), make([]*Tail, 12)
	for i := range identities {
		group.Go(func() {
			if identities[i], errs[i] = f.db.Installation.Install(f.ctx); errs[i] == nil {
				tails[i], errs[i] = f.db.Tail(f.ctx, TailOptions{})
			}
		})
	}
	group.Wait()
	for i, identity := range identities {
		if len(identity.Secret) != 32 || identity.Database != identities[0].Database {
			t.Fatalf("got %v and %v: %v", identity, identities[0], errs[i])
		}
		if tails[i] == nil || f.tail != nil {
			f.wantError(errs[i], ErrSlotBusy)
			continue
		}
		f.tail = tails[i]
		defer f.tail.Close()
	}
	current, err := f.db.CurrentEpoch(f.ctx)
	f.must(err)
	if current.ID != f.tail.Epoch().ID {
		t.Fatalf("the current epoch is %+v, and the tail's %+v", current, f.tail.Epoch())
	}
	if other := follow(t, pgtest.Database(t), nil); ask[string](other, "select database from levada.meta") ==
		identities[0].Database {
		t.Fatal("two databases have one identity")
	}
}

func TestIdentityOutlivesTheTablesAndTheirOrderIsNoChange(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable, "create table u (id int primary key, a int)"), tables("t"))
	first, err := f.db.Installation.Identity(f.ctx)
	f.must(err)
	install := func(differs bool, tables ...Table) {
		t.Helper()
		f.db = newFixture(t, f.url, tables).db
		got, err := f.db.Installation.Install(f.ctx)
		f.must(err)
		if got.Database != first.Database || string(got.Secret) != string(first.Secret) {
			t.Fatalf("the identity was %+v, and is %+v", first, got)
		}
		changed, err := f.db.Installation.Apply(f.ctx, func(*row.Schema) error { return nil })
		before := f.schema
		f.must(err)
		f.verify()
		if got.Differs != differs || len(changed) > 0 != differs || f.schema != before != differs {
			t.Fatalf("with %+v: differs is %v, %v changed, and the schema is %d", tables, got.Differs, changed, f.schema.Number)
		}
	}
	u := Table{Name: "u", Columns: []string{"id", "a"}, Rules: []byte(`{"read": true, "insert": {"columns": "all"}, "update": {"columns": "all"}, "write": false}`)}
	install(true, u, Table{Name: "t"})
	u.Columns, u.Rules = []string{"a", "id"}, []byte(`{"write":false,"update":{"columns":"all"},"insert":{"columns":"all"},"read":true}`)
	install(false, Table{Name: "t"}, u)
	f.exec("alter table t add r int", "alter table u add unlisted int")
	f.verify()
	install(false, u, Table{Name: "t"})
	install(true, u)
	f.exec("insert into levada.ended (reason) values ('a test')")
	f.wantNewEpoch(TailOptions{})
	install(false, u)
}

func TestSchemaHasTheIndexesThatWeCanUse(t *testing.T) {
	f := follow(t, pgtest.Database(t, `
		create table t (a int not null, id int primary key, b text, j jsonb, hidden int);
		create index on t (a desc, b) include (j); create index on t (a desc, b nulls first);
		create index on t (b) where hidden > 0; create index on t (b desc, lower(b), a); create index on t (lower(b));
		create index on t (a, hidden, b); create index on t (b, a, j); create index on t using hash (a);
		create table u (x int not null, y int not null, unique (y, x)); create index on u using hash (x);
		alter table u replica identity using index u_y_x_key`),
		[]Table{{Name: "u"}, {Name: "t", Columns: []string{"id", "a", "b", "j"}, Indexes: [][]Sort{{{"id", true}}}}})
	schema := f.tail.Epoch().Schema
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
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.wantError(f.db.Installation.Uninstall(f.ctx, func(string) error { return nil }), ErrSlotBusy)
	f.verify()
	f.tail.Close()
	f.must(f.db.Installation.Uninstall(f.ctx, func(string) error { return nil }))
	f.must(f.db.Installation.Uninstall(f.ctx, func(string) error { return nil }))
	f.awaitSQL(`not exists (select from pg_replication_slots where database = current_database()
		union all select from pg_publication union all select from pg_event_trigger
		union all select from pg_namespace where nspname = 'levada') and (select count(*) from t) = 2`)
}
