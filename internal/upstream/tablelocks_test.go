package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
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
