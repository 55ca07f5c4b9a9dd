package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// relayed is a deployment after levada setup and the first start.
func relayed(t *testing.T) (f, admin *fixture) {
	f, admin = deployment(t, pgtest.Database(t))
	admin.setup()
	_, err := f.db.Installation.Install(f.ctx)
	f.must(err)
	return f, admin
}

func TestTheOwnersMigrationReadsNoTriggerOfOtherTables(t *testing.T) {
	t.Parallel()
	f, _ := relayed(t)
	f.exec(`do $$ begin for i in 1..50 loop
		execute format('create table other%s (id int primary key references other%1$s deferrable)', i); end loop; end $$`)
	session := pgtest.Connect(t, f.url)
	_, err := session.Exec(f.ctx, "begin; alter table m add x int")
	f.must(err)
	var read int
	f.must(session.QueryRow(f.ctx, "select pg_stat_get_xact_tuples_returned('pg_trigger'::regclass)").Scan(&read))
	if read >= 50 {
		t.Errorf("one statement read %d rows of pg_trigger", read)
	}
}

func TestSetupFailsNoMigrationThatRunsMeanwhile(t *testing.T) {
	t.Parallel()
	f, admin := relayed(t)
	f.retail(TailOptions{})
	f.tail.Close()
	holder, migrator := pgtest.Connect(t, f.url), pgtest.Connect(t, admin.url)
	_, err := holder.Exec(f.ctx, "begin; select from levada.synced where name = 'm' for update")
	f.must(err)
	migrated := make(chan error, 1)
	go func() {
		_, err := migrator.Exec(f.ctx, "alter table m add x int")
		migrated <- err
	}()
	admin.await("the trigger waits for the note", func() bool {
		return len(migrated) > 0 ||
			ask[bool](admin, "select exists (select from pg_stat_activity where datname = current_database() and wait_event = 'PgSleep')")
	})
	if len(migrated) > 0 {
		t.Fatalf("the migration did not wait: %v", <-migrated)
	}
	admin.setup()
	_, err = holder.Exec(f.ctx, "rollback")
	f.must(err)
	f.must(<-migrated)
}
