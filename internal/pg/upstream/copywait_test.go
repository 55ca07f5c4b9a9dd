package upstream

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

// The migration holds b and then wants a, and the copy reads a and then wants b.
func TestACopyWaitsForOneTableAndHoldsNoOther(t *testing.T) {
	t.Parallel()
	for ddl, synced := range map[string][]Table{
		"create table a (id int primary key); create table b (id int primary key)": tables("a", "b"),
		`create table t (id int primary key) partition by list (id);
			create table a partition of t for values in (1); create table b partition of t for values in (2)`: tables("t"),
	} {
		f := follow(t, pgtest.Database(t, ddl, "insert into a values (1); insert into b values (2)"), synced)
		migration := pgtest.Connect(t, f.url)
		finish := sync.OnceFunc(func() { f.goOn(migration, "lock table a nowait; commit") })
		rows, awaited := 0, ""
		_, err := f.db.Copy(f.ctx, f.tail.Epoch().ID, CopyOptions{
			Begin: func(uint64, *row.Schema) error { f.goOn(migration, "begin; lock table b"); return nil },
			Sink:  func(int, *row.Table, row.Row) error { rows++; return nil },
			Progress: func(p Progress) {
				if rows > 0 && p.Awaited != "" {
					awaited = p.Awaited
					finish()
				}
			}})
		holder := fmt.Sprint("process ", migration.PgConn().PID())
		if f.must(err); rows != 2 || !strings.Contains(awaited, "public.b") || !strings.Contains(awaited, holder) {
			t.Errorf("it copied %d rows, having waited for %q", rows, awaited)
		}
	}
}

func TestATableThatCannotBeReadIsHiddenAloneUntilItCan(t *testing.T) {
	t.Parallel()
	url := pgtest.Database(t)
	f := followAs(t, url, false, `create table a (id int primary key); create table b (id int primary key);
		insert into a values (1); insert into b values (2)`, tables("a", "b"))
	for harm, remedy := range map[string][2]string{
		"revoke select on b from current_user":                              {"GRANT SELECT ON public.b", "grant select on b to current_user"},
		"alter table b enable row level security, force row level security": {"BYPASSRLS", "alter table b disable row level security"},
	} {
		f.exec(harm)
		f.await("a copy succeeds", func() bool {
			f.catchUp()
			copied, schema, version, err := f.snapshot()
			if err == nil {
				f.copy, f.schema, f.version = copied, schema, version
			}
			return err == nil
		})
		var obstacles []Obstacle
		f.await("the cause is known", func() bool {
			f.catchUp()
			obstacles, _ = f.db.Obstacles(f.ctx)
			return len(obstacles) > 0
		})
		if len(f.copy) != 1 || f.schema.Table("b") != nil || !strings.Contains(obstacles[0].String(), remedy[0]) {
			t.Fatalf("after %q the copy has %v, and the status says: %v", harm, f.copy, obstacles)
		}
		f.exec(remedy[1])
		if f.verify(); len(f.copy) != 2 {
			t.Fatalf("after %q the copy has %v", remedy[1], f.copy)
		}
	}
}
