package upstream

import "testing"

func TestTheAppsUpdatesWorkAfterAnUpgradeToPostgres18(t *testing.T) {
	const ddl = "create table t (id int not null unique, n int, twice int generated always as (n * 2) stored); insert into t values (1, 1)"
	f := follow(t, onPostgres(t, "17", ddl), tables("t"))
	identity := ask[string](f, `select case relreplident when 'f' then 'full' else 'using index t_id_key' end
		from pg_class where oid = 't'::regclass`)
	restored := newFixture(t, onPostgres(t, "18", ddl, "alter table t replica identity "+identity, "create publication levada for table t"), nil)
	conn, err := restored.db.connector.connect(f.ctx, "test", nil)
	f.must(err)
	defer hangUp(conn)
	if _, err := conn.Exec(f.ctx, "update public.t set n = 2"); err != nil {
		t.Fatalf("the app's update failed after the upgrade: %v", err)
	}
}
