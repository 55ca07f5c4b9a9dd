package install_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

// relayed is a deployment after levada setup and the first start.
func relayed(t *testing.T) (f, admin *harness.Fixture) {
	f, admin = deployment(t, pgtest.Database(t))
	setup(admin)
	_, err := f.Installation.Install(f.Ctx)
	f.Must(err)
	return f, admin
}

func TestTheOwnersMigrationReadsNoTriggerOfOtherTables(t *testing.T) {
	t.Parallel()
	f, _ := relayed(t)
	f.Exec(`do $$ begin for i in 1..50 loop
		execute format('create table other%s (id int primary key references other%1$s deferrable)', i); end loop; end $$`)
	session := pgtest.Connect(t, f.URL)
	_, err := session.Exec(f.Ctx, "begin; alter table m add x int")
	f.Must(err)
	var read int
	f.Must(session.QueryRow(f.Ctx, "select pg_stat_get_xact_tuples_returned('pg_trigger'::regclass)").Scan(&read))
	if read >= 50 {
		t.Errorf("one statement read %d rows of pg_trigger", read)
	}
}

func TestSetupFailsNoMigrationThatRunsMeanwhile(t *testing.T) {
	t.Parallel()
	f, admin := relayed(t)
	f.Retail(tail.Options{})
	f.Tail.Close()
	holder, migrator := pgtest.Connect(t, f.URL), pgtest.Connect(t, admin.URL)
	_, err := holder.Exec(f.Ctx, "begin; select from levada.synced where name = 'm' for update")
	f.Must(err)
	migrated := make(chan error, 1)
	go func() {
		_, err := migrator.Exec(f.Ctx, "alter table m add x int")
		migrated <- err
	}()
	admin.Await("the trigger waits for the note", func() bool {
		return len(migrated) > 0 ||
			harness.Ask[bool](admin, "select exists (select from pg_stat_activity where datname = current_database() and wait_event = 'PgSleep')")
	})
	if len(migrated) > 0 {
		t.Fatalf("the migration did not wait: %v", <-migrated)
	}
	setup(admin)
	_, err = holder.Exec(f.Ctx, "rollback")
	f.Must(err)
	f.Must(<-migrated)
}
