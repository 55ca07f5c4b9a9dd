package upstream

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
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
			f := follow(t, pgtest.Database(t, ddl), tables("t"))
			f.tail.Close()
			reader := pgtest.Connect(t, f.url)
			_, err := reader.Exec(f.ctx, "begin; table t")
			f.must(err)
			err = f.db.Installation.Uninstall(f.ctx, func(string) error { t.Error("the log was removed"); return nil })
			if err == nil || !strings.Contains(err.Error(), "try again once it has ended") {
				t.Fatalf("beside a reader, got %v", err)
			}
			f.wantSameEpoch()
			f.tail.Close()
			_, err = reader.Exec(f.ctx, "commit")
			f.must(err)
			f.must(f.db.Installation.Uninstall(f.ctx, func(string) error { return nil }))
		})
	}
}

// A session that began after the lock's, and has its timeout, shows when that timeout has passed.
func TestUninstallingKeepsItsLockWhileALogIsSlowToRemove(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	f.must(f.db.Installation.Uninstall(f.ctx, func(string) error { return f.outlastAnIdleHolder() }))
	if ask[bool](f, "select to_regnamespace('levada') is not null") {
		t.Error("the schema is left")
	}
}

func TestUninstallingRemovesTheFunctionsOfEarlierReleases(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	var functions []string
	for line := range strings.Lines(released) {
		if name, ok := strings.CutPrefix(line, "function "); ok {
			functions = append(functions, "do $$ begin create function "+name+
				" returns int language plpgsql as 'begin return 1; end'; exception when duplicate_function then null; end $$")
		}
	}
	f.exec(append(functions, "select levada.before_update('t')")...)
	ledger := ledgerSQL(t)
	f.awaitSQL(`not exists (select from pg_stat_activity
		where datname = current_database() and application_name like 'levada-%')`)
	f.must(f.db.Installation.Uninstall(f.ctx, func(string) error { return nil }, string(ledger)))
	if ask[bool](f, "select to_regnamespace('levada') is not null") {
		t.Error("the schema is left")
	}
}
