package upstream

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// DROP TRIGGER, like much DDL, locks the partitions in another order than a copy does. Here the DDL has t2 and waits for
// t1, which the copy has while it waits for t2. The copy must give way, and say that it can be tried again.
func TestACopyGivesWayToDDLThatLocksPartitionsInAnotherOrder(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, true, withGenerated, tables("t"))
	exec := func(conn *pgx.Conn, sql string) {
		t.Helper()
		_, err := conn.Exec(f.ctx, sql)
		f.must(err)
	}
	exporter, ddl := pgtest.Connect(t, f.url), pgtest.Connect(t, f.url)
	var snapshot string
	exec(exporter, "begin isolation level repeatable read")
	f.must(exporter.QueryRow(f.ctx, "select pg_export_snapshot()").Scan(&snapshot))
	exec(ddl, "begin; set deadlock_timeout = '1min'; lock table t2")
	c, added := &copier{db: f.db, state: f.tail.state.Load()}, make(chan error, 1)
	defer c.close()
	go func() { added <- c.addWorker(f.ctx, snapshot) }()
	f.await("the copy waits, or has given up", func() bool {
		return len(added) > 0 || ask[bool](f, "select exists (select from pg_locks where not granted)")
	})
	exec(ddl, "lock table t1; commit")
	f.wantError(<-added, errMigrating)
	f.verify()
}
