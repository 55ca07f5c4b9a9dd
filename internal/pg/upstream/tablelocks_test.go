package upstream

import (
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
			_, err := f.db.Install(f.ctx)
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
	_, err := f.db.Install(f.ctx)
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

// Like autovacuum with a backlog, the app takes the other table, if it can, before it gives up the one that the mint wants.
func TestAMintEndsThoughSomeTableIsAlwaysLocked(t *testing.T) {
	t.Parallel()
	f, holder, finish := mintBehind(t)
	next, held, other := pgtest.Connect(f, f.url), "z", "a"
	for turn := 0; ; turn++ {
		f.awaitSQL("exists (" + queueSQL(held) + ")")
		_, err := next.Exec(f.ctx, "begin; lock table "+other+" in share update exclusive mode nowait")
		f.goOn(holder, "commit")
		if sqlState(err) == lockNotAvailable {
			break
		}
		f.must(err)
		if turn == 30 {
			t.Error("the mint gives up every table that it has waited for")
			break
		}
		holder, next, held, other = next, holder, other, held
	}
	f.goOn(next, "rollback")
	finish()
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

// vacuumdb asks for its next table one round trip after it has let go of the last, so the mint must not take longer.
func TestAMintTakesTheOtherTablesWithTheOneThatItWaitedFor(t *testing.T) {
	t.Parallel()
	f, holder, finish := mintBehind(t)
	f.awaitSQL("exists (" + queueSQL("z") + ")")
	gate := f.open("lock table levada.revision") // stops the mint at its next statement
	f.goOn(holder, "commit")
	f.awaitSQL("exists (" + queueSQL("levada.revision") + ")")
	_, err := holder.Exec(f.ctx, "begin; lock table a in share update exclusive mode nowait")
	if sqlState(err) != lockNotAvailable {
		t.Errorf("a job got to its next table before the mint: %v", err)
	}
	f.goOn(holder, "rollback")
	f.goOn(gate, "commit")
	finish()
}
