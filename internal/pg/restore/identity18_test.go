package restore_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestTheAppsUpdatesWorkAfterAnUpgradeToPostgres18(t *testing.T) {
	const ddl = "create table t (id int not null unique, n int, twice int generated always as (n * 2) stored); insert into t values (1, 1)"
	f := harness.Follow(t, harness.OnPostgres(t, "17", ddl), harness.Tables("t"))
	identity := harness.Ask[string](f, `select case relreplident when 'f' then 'full' else 'using index t_id_key' end
		from pg_class where oid = 't'::regclass`)
	restored := harness.New(t, harness.OnPostgres(t, "18", ddl, "alter table t replica identity "+identity, "create publication levada for table t"), nil)
	conn, err := restored.DB.Connect(f.Ctx, "test", nil)
	f.Must(err)
	defer pg.HangUp(conn)
	if _, err := conn.Exec(f.Ctx, "update public.t set n = 2"); err != nil {
		t.Fatalf("the app's update failed after the upgrade: %v", err)
	}
}
