package snapshot_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
)

// The migration holds b and then wants a, and the copy reads a and then wants b.
func TestACopyWaitsForOneTableAndHoldsNoOther(t *testing.T) {
	t.Parallel()
	for ddl, synced := range map[string][]pg.Table{
		"create table a (id int primary key); create table b (id int primary key)": harness.Tables("a", "b"),
		`create table t (id int primary key) partition by list (id);
			create table a partition of t for values in (1); create table b partition of t for values in (2)`: harness.Tables("t"),
	} {
		f := harness.Follow(t, pgtest.Database(t, ddl, "insert into a values (1); insert into b values (2)"), synced)
		migration := pgtest.Connect(t, f.URL)
		finish := sync.OnceFunc(func() { f.GoOn(migration, "lock table a nowait; commit") })
		rows, awaited := 0, ""
		_, err := snapshot.Copy(f.Ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{
			Begin: func(uint64, *row.Schema) error { f.GoOn(migration, "begin; lock table b"); return nil },
			Sink:  func(int, *row.Table, row.Row) error { rows++; return nil },
			Progress: func(p snapshot.Progress) {
				if rows > 0 && p.Awaited != "" {
					awaited = p.Awaited
					finish()
				}
			}})
		holder := fmt.Sprint("process ", migration.PgConn().PID())
		if f.Must(err); rows != 2 || !strings.Contains(awaited, "public.b") || !strings.Contains(awaited, holder) {
			t.Errorf("it copied %d rows, having waited for %q", rows, awaited)
		}
	}
}

func TestATableThatCannotBeReadIsHiddenAloneUntilItCan(t *testing.T) {
	t.Parallel()
	url := pgtest.Database(t)
	f := harness.FollowAs(t, url, false, `create table a (id int primary key); create table b (id int primary key);
		insert into a values (1); insert into b values (2)`, harness.Tables("a", "b"))
	for harm, remedy := range map[string][2]string{
		"revoke select on b from current_user":                              {"GRANT SELECT ON public.b", "grant select on b to current_user"},
		"alter table b enable row level security, force row level security": {"BYPASSRLS", "alter table b disable row level security"},
	} {
		f.Exec(harm)
		f.Await("a copy succeeds", func() bool {
			f.CatchUp()
			copied, schema, version, err := f.Snapshot()
			if err == nil {
				f.Copy, f.Schema, f.Version = copied, schema, version
			}
			return err == nil
		})
		var obstacles []snapshot.Obstacle
		f.Await("the cause is known", func() bool {
			f.CatchUp()
			obstacles, _ = snapshot.Obstacles(f.Ctx, f.DB)
			return len(obstacles) > 0
		})
		if len(f.Copy) != 1 || f.Schema.Table("b") != nil || !strings.Contains(obstacles[0].String(), remedy[0]) {
			t.Fatalf("after %q the copy has %v, and the status says: %v", harm, f.Copy, obstacles)
		}
		f.Exec(remedy[1])
		if f.Verify(); len(f.Copy) != 2 {
			t.Fatalf("after %q the copy has %v", remedy[1], f.Copy)
		}
	}
}
