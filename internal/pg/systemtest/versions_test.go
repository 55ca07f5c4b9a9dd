package systemtest

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/harness"
)

func TestAColumnIsNullableUntilItsConstraintIsValidated(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "18", `create table t (id int primary key, rank int); insert into t values (1, null);
		alter table t add constraint ranked not null rank not valid;
		create table keyless (id int unique); alter table keyless add not null id not valid`), harness.Tables("t"))
	if !f.Schema.Table("t").Columns[1].Nullable {
		t.Fatal("a column that has a NULL is not nullable")
	}
	if harness.Ask[bool](f, "select count(*) > 0 from levada.keys('keyless'::regclass)") {
		t.Fatal("an index that may have NULLs is taken for a key")
	}
	f.Exec("update t set rank = 1", "alter table t validate constraint ranked")
	f.Verify()
	if f.Schema.Table("t").Columns[1].Nullable {
		t.Fatal("it is nullable after the validation")
	}
}

func TestATableWhoseUpdatesPostgresWouldRefuseIsHiddenUntilItIsMended(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "18", "create table t (id int not null unique, v text); insert into t values (1, 'a')",
		"alter table t replica identity full"), harness.Tables("t"))
	f.Exec("alter table t add g int generated always as (2 * id) stored", "update t set v = 'b'")
	f.CatchUp()
	if f.Schema.Table("t") != nil {
		t.Fatal("it is served")
	}
	f.Exec("alter table t replica identity default")
	f.Await("it is served", func() bool { f.CatchUp(); return harness.ColumnsOf(f.Schema.Table("t")) == "id v g" })
	f.Exec("update t set v = 'c'")
	f.Verify()
}

func TestNoSessionHasTheDatabasesTransactionTimeout(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", harness.SimpleTable, "alter database postgres set transaction_timeout = '1h'"), harness.Tables("t"))
	stream, err := f.DB.ConnectReplication(f.Ctx, "tailer", nil)
	f.Must(err)
	defer pg.HangUp(stream)
	control, err := f.DB.Connect(f.Ctx, "control", nil)
	f.Must(err)
	defer pg.HangUp(control)
	for _, conn := range []*pgconn.PgConn{stream, control.PgConn()} {
		results, err := conn.Exec(f.Ctx, "show transaction_timeout").ReadAll()
		f.Must(err)
		if timeout := string(results[0].Rows[0][0]); timeout != "0" {
			t.Errorf("the timeout is %s", timeout)
		}
	}
}

// Postgres 18 lists a session before it has a database. That list is read a moment before the list of senders, and here
// a transaction draws the moment out.
func TestALogicalStreamThatIsStartingIsNoStandby(t *testing.T) {
	t.Parallel()
	admin := harness.New(t, harness.OnPostgres(t, "18", "create database app", "create database other"), nil)
	at := func(name string) string { return strings.Replace(admin.URL, "/postgres?", "/"+name+"?", 1) }
	f := harness.FollowAs(t, at("app"), false, harness.SimpleTable, harness.Tables("t"))
	f.Tail.Close()
	holder, watcher, connected := pgtest.Connect(t, admin.URL), pgtest.Connect(t, f.URL), make(chan error, 1)
	_, err := holder.Exec(f.Ctx, "begin; alter database other rename to locked")
	f.Must(err)
	var stream *pgconn.PgConn
	go func() {
		var err error
		stream, err = pgconn.Connect(f.Ctx, at("other")+"&replication=database")
		connected <- err
	}()
	admin.AwaitSQL("exists (select from pg_locks where classid = 'pg_database'::regclass and not granted)")
	_, err = watcher.Exec(f.Ctx, "begin; select from pg_stat_activity")
	f.Must(err)
	_, err = holder.Exec(f.Ctx, "rollback")
	f.Must(errors.Join(err, <-connected))
	defer pg.HangUp(stream)
	standbys, err := failover.Read(f.Ctx, watcher, false)
	f.Must(err)
	if standbys.Awaited() {
		t.Fatal(standbys)
	}
}
