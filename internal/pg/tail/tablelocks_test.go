package tail_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// While a mint waits for z, the app must be free to do anything with the tables that come before it.
func TestAMintHoldsNoTableWhileItWaitsForAnother(t *testing.T) {
	t.Parallel()
	for name, ddl := range map[string]string{
		"plain":            "create table a (id int primary key)",
		"with an identity": "create table a (id int not null unique)",
		"with a trigger":   "create table a (id int primary key, twice int generated always as (id * 2) stored)",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := harness.New(t, pgtest.Database(t, ddl, "create table z (id int primary key)"), harness.Tables("a", "z"))
			_, err := f.Installation.Install(f.Ctx)
			f.Must(err)
			app := f.Open("lock table z in share update exclusive mode")
			minted := make(chan error, 1)
			go func() {
				var err error
				f.Tail, err = f.Source.Tail(f.Ctx, tail.Options{})
				minted <- err
			}()
			f.AwaitSQL(`exists (select from pg_locks where not granted and relation = 'z'::regclass
				and database = (select oid from pg_database where datname = current_database()))`)
			f.GoOn(app, "lock table a nowait; alter table a add n int; commit")
			f.Must(<-minted)
			t.Cleanup(f.Tail.Close)
			f.Recopy()
			f.Verify()
			if f.Schema.Table("a") == nil || f.Schema.Table("z") == nil {
				t.Errorf("a table is not served: %s", f.Schema.Text())
			}
		})
	}
}

// mintBehind begins a mint of the tables a and z, of which the connection that it returns has locked z.
func mintBehind(t *testing.T, ddl ...string) (f *harness.Fixture, holder *pgx.Conn, finish func()) {
	ddl = append(ddl, "create table a (id int primary key)", "create table z (id int primary key)")
	f = harness.New(t, pgtest.Database(t, ddl...), harness.Tables("a", "z"))
	_, err := f.Installation.Install(f.Ctx)
	f.Must(err)
	holder = f.Open("lock table z in share update exclusive mode")
	minted := make(chan error, 1)
	go func() {
		var err error
		f.Tail, err = f.Source.Tail(f.Ctx, tail.Options{})
		minted <- err
	}()
	return f, holder, func() {
		f.Must(<-minted)
		f.Tail.Close()
	}
}

// queueSQL selects the sessions that wait for a table.
func queueSQL(table string) string {
	return `select from pg_locks where not granted and relation = '` + table + `'::regclass
		and database = (select oid from pg_database where datname = current_database())`
}

// Like autovacuum with a backlog, the app takes the other table before it gives up the one that the mint wants.
func TestAMintWaitsOnceForEachTableAndHoldsNoOtherMeanwhile(t *testing.T) {
	t.Parallel()
	f, holder, finish := mintBehind(t)
	next := pgtest.Connect(f, f.URL)
	f.AwaitSQL("exists (" + queueSQL("z") + ")")
	f.GoOn(next, "begin; lock table a nowait")
	f.GoOn(holder, "commit")
	f.AwaitSQL("exists (" + queueSQL("a") + ")")
	f.GoOn(holder, "begin; lock table z nowait; rollback; begin; lock table z in share update exclusive mode nowait")
	f.GoOn(next, "commit")
	finish()
	f.GoOn(holder, "rollback")
	f.Retail(tail.Options{})
	f.Recopy()
	if f.Verify(); f.Schema.Table("a") == nil || f.Schema.Table("z") == nil {
		t.Errorf("a table is not served: %s", f.Schema.Text())
	}
}

func TestAMintDoesNotPublishATableThatLostItsKeyWhileItWaited(t *testing.T) {
	t.Parallel()
	f := harness.New(t, pgtest.Database(t, "create table a (id int primary key); create table z (id int primary key)"), harness.Tables("a", "z"))
	_, err := f.Installation.Install(f.Ctx)
	f.Must(err)
	first, second := f.Open("lock table a"), f.Open("lock table z")
	minted := make(chan error, 1)
	go func() {
		_, err := f.Source.Tail(f.Ctx, tail.Options{})
		minted <- err
	}()
	f.AwaitSQL("exists (" + queueSQL("a") + ")")
	f.GoOn(first, "commit")
	f.AwaitSQL("exists (" + queueSQL("z") + ")")
	f.GoOn(second, "alter table z drop constraint z_pkey; commit")
	if f.WantError(<-minted, pg.ErrSetup); harness.Ask[bool](f, "select exists (select from pg_publication)") {
		t.Error("the failed mint has left a publication")
	}
}

func TestAMintKeepsItsTurnAtATableWithAQueue(t *testing.T) {
	t.Parallel()
	f, holder, finish := mintBehind(t)
	f.AwaitSQL("exists (" + queueSQL("z") + ")")
	next := f.Open("select")
	locked := f.Meanwhile(next, "lock table z in share row exclusive mode")
	f.GoOn(holder, "commit")
	locked()
	if !harness.Ask[bool](f, "select exists (select from pg_publication)") {
		t.Error("the mint lost its turn")
	}
	f.GoOn(next, "commit")
	finish()
}

// A plan may test the role's privileges on every row of pg_class, those in schemas that it cannot use included.
func TestRelationsToLockAreFoundUnderAnyPlanByTheDocumentedRole(t *testing.T) {
	t.Parallel()
	url := harness.AsRole(t, pgtest.Database(t), harness.GrantEnough)
	ddl := "create table p (id int primary key) partition by hash (id);"
	for i := range 8 {
		ddl += fmt.Sprintf("create table p%d partition of p for values with (modulus 8, remainder %[1]d);", i)
	}
	pgtest.Exec(t, url, ddl, "alter role current_user set enable_indexscan = off", "alter role current_user set enable_bitmapscan = off")
	harness.Follow(t, url, harness.Tables("p")).Verify()
}
