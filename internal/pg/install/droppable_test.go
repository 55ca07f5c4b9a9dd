package install_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
)

// A restore in place drops only what its dump has. A table that it cannot drop loses its key, and gets its rows twice.
func TestNoNewFunctionKeepsAnEarlierReleasesTableFromBeingDropped(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	holding := harness.Ask[[]string](f, `select array(select distinct proname || ' holds ' || relname
		from pg_proc p join pg_depend on (classid, objid) = ('pg_proc'::regclass, p.oid)
		join pg_class c on refobjid in (c.oid, reltype, (select typarray from pg_type where oid = reltype)),
			pg_identify_object(classid, objid, 0) holder, pg_identify_object('pg_class'::regclass, c.oid, 0) held
		where held.type || ' ' || held.identity = any ($1) and holder.type || ' ' || holder.identity <> all ($1))`, strings.Split(install.Released, "\n"))
	if len(holding) > 0 {
		t.Error(holding)
	}
}

func TestAnUpgradeMendsASealThatARestoreLoadedTwice(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, pgtest.Database(t, harness.SimpleTable), harness.Tables("t"))
	f.Tail.Close()
	f.Exec("create publication everything for all tables", "alter table levada.sealed drop constraint sealed_pkey",
		"insert into levada.sealed table levada.sealed", "update levada.meta set version = version - 1")
	_, err := f.Installation.Install(f.Ctx)
	f.Must(err)
	f.Exec("delete from levada.sealed")
}

func TestNoWriteIsRejectedBetweenAPartitionsRestoreAndTheNextLook(t *testing.T) {
	t.Parallel()
	f := harness.FollowAs(t, pgtest.Database(t), false,
		"create table t (id int primary key) partition by list (id); create table one partition of t for values in (1)", harness.Tables("t"))
	f.Tail.Close()
	f.Exec("insert into levada.written values ('t')", "drop table one", "select levada.expect_no_restorer()",
		"create table one (id int not null)", "alter table t attach partition one for values in (1)")
	err := pg.WithConn(f.Ctx, f.DB, func(conn *pgx.Conn) error {
		_, err := conn.Exec(f.Ctx, "select levada.expect_no_restorer()")
		return err
	})
	if pg.SQLState(err) != "55P03" {
		t.Errorf("a rejection does not wait: %v", err)
	}
}
