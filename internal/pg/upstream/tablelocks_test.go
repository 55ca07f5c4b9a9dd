package upstream

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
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
			f := newFixture(t, pgtest.Database(t, ddl, "create table z (id int primary key)"), tables("a", "z"))
			_, err := f.db.Installation.Install(f.ctx)
			f.must(err)
			app := f.open("lock table z in share update exclusive mode")
			minted := make(chan error, 1)
			go func() {
				var err error
				f.tail, err = f.db.Tail(f.ctx, TailOptions{})
				minted <- err
			}()
			f.awaitSQL(`exists (select from pg_locks where not granted and relation = 'z'::regclass
				and database = (select oid from pg_database where datname = current_database()))`)
			f.goOn(app, "lock table a nowait; alter table a add n int; commit")
			f.must(<-minted)
			t.Cleanup(f.tail.Close)
			f.recopy()
			f.verify()
			if f.schema.Table("a") == nil || f.schema.Table("z") == nil {
				t.Errorf("a table is not served: %s", f.schema.Text())
			}
		})
	}
}

// mintBehind begins a mint of the tables a and z, of which the connection that it returns has locked z.
func mintBehind(t *testing.T, ddl ...string) (f *fixture, holder *pgx.Conn, finish func()) {
	ddl = append(ddl, "create table a (id int primary key)", "create table z (id int primary key)")
	f = newFixture(t, pgtest.Database(t, ddl...), tables("a", "z"))
	_, err := f.db.Installation.Install(f.ctx)
	f.must(err)
	holder = f.open("lock table z in share update exclusive mode")
	minted := make(chan error, 1)
	go func() {
		var err error
		f.tail, err = f.db.Tail(f.ctx, TailOptions{})
		minted <- err
	}()
	return f, holder, func() {
		f.must(<-minted)
		f.tail.Close()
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
	next := pgtest.Connect(f, f.url)
	f.awaitSQL("exists (" + queueSQL("z") + ")")
	f.goOn(next, "begin; lock table a nowait")
	f.goOn(holder, "commit")
	f.awaitSQL("exists (" + queueSQL("a") + ")")
	f.goOn(holder, "begin; lock table z nowait; rollback; begin; lock table z in share update exclusive mode nowait")
	f.goOn(next, "commit")
	finish()
	f.goOn(holder, "rollback")
	f.retail(TailOptions{})
	f.recopy()
	if f.verify(); f.schema.Table("a") == nil || f.schema.Table("z") == nil {
		t.Errorf("a table is not served: %s", f.schema.Text())
	}
}

func TestAMintDoesNotPublishATableThatLostItsKeyWhileItWaited(t *testing.T) {
	t.Parallel()
	f := newFixture(t, pgtest.Database(t, "create table a (id int primary key); create table z (id int primary key)"), tables("a", "z"))
	_, err := f.db.Installation.Install(f.ctx)
	f.must(err)
	first, second := f.open("lock table a"), f.open("lock table z")
	minted := make(chan error, 1)
	go func() {
		_, err := f.db.Tail(f.ctx, TailOptions{})
		minted <- err
	}()
	f.awaitSQL("exists (" + queueSQL("a") + ")")
	f.goOn(first, "commit")
	f.awaitSQL("exists (" + queueSQL("z") + ")")
	f.goOn(second, "alter table z drop constraint z_pkey; commit")
	if f.wantError(<-minted, ErrSetup); ask[bool](f, "select exists (select from pg_publication)") {
		t.Error("the failed mint has left a publication")
	}
}

func TestAMintKeepsItsTurnAtATableWithAQueue(t *testing.T) {
	t.Parallel()
	f, holder, finish := mintBehind(t)
	f.awaitSQL("exists (" + queueSQL("z") + ")")
	next := f.open("select")
	locked := f.meanwhile(next, "lock table z in share row exclusive mode")
	f.goOn(holder, "commit")
	locked()
	if !ask[bool](f, "select exists (select from pg_publication)") {
		t.Error("the mint lost its turn")
	}
	f.goOn(next, "commit")
	finish()
}

// A plan may test the role's privileges on every row of pg_class, those in schemas that it cannot use included.
func TestRelationsToLockAreFoundUnderAnyPlanByTheDocumentedRole(t *testing.T) {
	t.Parallel()
	url := asRole(t, pgtest.Database(t), grantEnough)
	ddl := "create table p (id int primary key) partition by hash (id);"
	for i := range 8 {
		ddl += fmt.Sprintf("create table p%d partition of p for values with (modulus 8, remainder %[1]d);", i)
	}
	pgtest.Exec(t, url, ddl, "alter role current_user set enable_indexscan = off", "alter role current_user set enable_bitmapscan = off")
	follow(t, url, tables("p")).verify()
}
