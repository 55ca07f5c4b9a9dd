package install_test

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
)

// The app's queries of a table wait for as long as a statement queues for it.
func TestUninstallingDoesNotQueueBehindALongReader(t *testing.T) {
	t.Parallel()
	for name, ddl := range map[string]string{
		"with a trigger":   "create table t (id int primary key, twice int generated always as (id * 2) stored)",
		"with an identity": "create table t (id int not null unique)",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := harness.Follow(t, pgtest.Database(t, ddl), harness.Tables("t"))
			f.Tail.Close()
			reader := pgtest.Connect(t, f.URL)
			_, err := reader.Exec(f.Ctx, "begin; table t")
			f.Must(err)
			err = f.Installation.Uninstall(f.Ctx, func(string) error { t.Error("the log was removed"); return nil })
			if err == nil || !strings.Contains(err.Error(), "try again once it has ended") {
				t.Fatalf("beside a reader, got %v", err)
			}
			f.WantSameEpoch()
			f.Tail.Close()
			_, err = reader.Exec(f.Ctx, "commit")
			f.Must(err)
			f.Must(f.Installation.Uninstall(f.Ctx, func(string) error { return nil }))
		})
	}
}

// A session that began after the lock's, and has its timeout, shows when that timeout has passed.
func TestUninstallingKeepsItsLockWhileALogIsSlowToRemove(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t")).WithRealLease()
	f.Tail.Close()
	f.Must(f.Installation.Uninstall(f.Ctx, func(string) error { return f.OutlastAnIdleOwner() }))
	if harness.Ask[bool](f, "select to_regnamespace('levada') is not null") {
		t.Error("the schema is left")
	}
}

func TestUninstallingRemovesTheFunctionsOfEarlierReleases(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Tail.Close()
	var functions []string
	for line := range strings.Lines(install.Released) {
		if name, ok := strings.CutPrefix(line, "function "); ok {
			functions = append(functions, "do $$ begin create function "+name+
				" returns int language plpgsql as 'begin return 1; end'; exception when duplicate_function then null; end $$")
		}
	}
	f.Exec(append(functions, "select levada.before_update('t')")...)
	ledger := ledgerSQL(t)
	f.AwaitSQL(`not exists (select from pg_stat_activity
		where datname = current_database() and application_name like 'levada-%')`)
	f.Must(f.Installation.Uninstall(f.Ctx, func(string) error { return nil }, string(ledger)))
	if harness.Ask[bool](f, "select to_regnamespace('levada') is not null") {
		t.Error("the schema is left")
	}
}
