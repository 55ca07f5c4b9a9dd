package upstream

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

const restoreDDL = `create table item (id int primary key, n int); create index item_n on item (n);
	create table job (id int); create materialized view board as select 'a'::text;
	create schema report; create table report.item (id int primary key);
	create table report.visit (item int constraint visited references item)`

func followRestorable(t *testing.T) *fixture {
	t.Parallel()
	return follow(t, pgtest.Database(t, restoreDDL), tables("item"))
}

func (f *fixture) pgRestore(statements ...string) {
	f.Helper()
	conn := pgtest.Connect(f, f.url+"&application_name=pg_restore")
	for _, sql := range statements {
		_, err := conn.Exec(f.ctx, sql)
		f.must(err)
	}
	f.must(conn.Close(f.ctx))
	f.awaitSQL("count(*) = 0 from pg_stat_activity where application_name = 'pg_restore' and datname = current_database()")
}

const writesWaitSQL = "select restoring is not null from levada.meta"

func TestARestoreOfUnsyncedTablesLeavesTheEpochAndWritesAlone(t *testing.T) {
	f := followRestorable(t)
	f.pgRestore("alter table report.visit drop constraint visited", "drop table report.visit",
		"alter table report.item drop constraint item_pkey", "drop table report.item")
	if ask[bool](f, writesWaitSQL) {
		t.Error("writes wait")
	}
	f.wantSameEpoch()
}

func TestARestoreThatBeginsDuringAMintEndsThatEpochToo(t *testing.T) {
	f := followRestorable(t)
	f.pgRestore("drop index item_n")
	f.exec("delete from levada.ended") // as the mint does
	f.wantNewEpoch(TailOptions{})
	if ask[bool](f, writesWaitSQL) {
		t.Error("writes still wait")
	}
}

// restoreItem replaces the table in a session with that name and these settings, which stays connected.
func (f *fixture) restoreItem(program string, statements ...string) *pgx.Conn {
	conn := pgtest.Connect(f, f.url+"&application_name="+program)
	for _, sql := range append(statements, "create table item (id int primary key, n int)") {
		f.goOn(conn, sql)
	}
	return conn
}

const (
	dumpHeader = "set check_function_bodies = false; set xmloption = content; set row_security = off"
	secretSQL  = "select secret::text from levada.meta"
)

func TestADumpThatMakesADroppedTableExpiresTheClientIDs(t *testing.T) {
	f := followRestorable(t)
	secret := ask[string](f, secretSQL)
	f.exec("drop table item cascade")
	f.catchUp()
	f.restoreItem("a-driver", dumpHeader)
	f.wantNewEpoch(TailOptions{})
	if ask[string](f, secretSQL) == secret {
		t.Error("the secret has stayed")
	}
}

func TestPgRestoreIsNoticedWithoutTheEventTrigger(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, false, restoreDDL, tables("item"))
	secret := ask[string](f, secretSQL)
	restorer := f.restoreItem("pg_restore", "drop table item cascade")
	f.awaitSQL("restoring is not null from levada.meta")
	f.must(restorer.Close(f.ctx))
	f.awaitSQL("count(*) = 0 from pg_stat_activity where application_name = 'pg_restore'")
	f.wantNewEpoch(TailOptions{})
	if ask[string](f, secretSQL) == secret {
		t.Error("the secret has stayed")
	}
}

func TestRoutineWorkIsNotTakenForARestore(t *testing.T) {
	for name, work := range map[string]func(round int) string{
		"lock":    func(int) string { return "begin; lock job; select pg_sleep(0.1); commit" },
		"refresh": func(int) string { return "begin; refresh materialized view board; select pg_sleep(0.1); commit" },
		"scratch": func(round int) string {
			return fmt.Sprintf("create table s%d (id text primary key); drop table if exists s%d; select pg_sleep(0.1)", round+1, round)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := followRestorable(t)
			f.tail.Close()
			f.exec("drop publication levada")
			worker := pgtest.Connect(t, f.url)
			checked := make(chan error, 1)
			go func() {
				err := errRestoring
				for tries := 0; tries < 10 && errors.Is(err, errRestoring); tries++ { // a busy machine can prolong a lock
					err = f.db.CheckInstalled(f.ctx)
				}
				checked <- err
			}()
			for round := 0; len(checked) == 0; round++ {
				_, err := worker.Exec(f.ctx, work(round))
				f.must(err)
			}
			f.must(<-checked)
		})
	}
}

func TestEachStepOfARestoreChangesWhatTablesHave(t *testing.T) {
	f := followRestorable(t)
	conn := pgtest.Connect(t, f.url)
	f.tail.Close()
	for _, step := range []string{
		"create index on job (id)", "alter table job add foreign key (id) references item", "create policy p on job",
		"create trigger t before update on job for each row execute function suppress_redundant_updates_trigger()",
		"alter table report.visit drop constraint visited", "create publication p", "alter publication p add table job",
	} {
		before, err := readTableParts(f.ctx, conn)
		f.must(err)
		f.exec(step)
		after, err := readTableParts(f.ctx, conn)
		f.must(err)
		if !before.differ(after) {
			t.Errorf("%q goes unseen", step)
		}
	}
}
