package upstream

import (
	"errors"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/failover"
)

// onPostgres returns the URL of a server of a major version, whose binaries are installed in the checkout if need be.
func postgresBin(t *testing.T, major string) string {
	bin, err := exec.Command("../../../scripts/postgres.sh", major).Output()
	if err != nil {
		t.Skipf("no Postgres %s: %v", major, err)
	}
	return strings.TrimSpace(string(bin))
}

func onPostgres(t *testing.T, major string, statements ...string) string {
	url := pgtest.Server(t, localpg.Options{Bin: postgresBin(t, major)}).URL("postgres")
	pgtest.Exec(t, url, statements...)
	return url
}

func TestAColumnIsNullableUntilItsConstraintIsValidated(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "18", `create table t (id int primary key, rank int); insert into t values (1, null);
		alter table t add constraint ranked not null rank not valid;
		create table keyless (id int unique); alter table keyless add not null id not valid`), tables("t"))
	if !f.schema.Table("t").Columns[1].Nullable {
		t.Fatal("a column that has a NULL is not nullable")
	}
	if ask[bool](f, "select count(*) > 0 from levada.keys('keyless'::regclass)") {
		t.Fatal("an index that may have NULLs is taken for a key")
	}
	f.exec("update t set rank = 1", "alter table t validate constraint ranked")
	f.verify()
	if f.schema.Table("t").Columns[1].Nullable {
		t.Fatal("it is nullable after the validation")
	}
}

func TestATableWhoseUpdatesPostgresWouldRefuseIsHiddenUntilItIsMended(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "18", "create table t (id int not null unique, v text); insert into t values (1, 'a')",
		"alter table t replica identity full"), tables("t"))
	f.exec("alter table t add g int generated always as (2 * id) stored", "update t set v = 'b'")
	f.catchUp()
	if f.schema.Table("t") != nil {
		t.Fatal("it is served")
	}
	f.exec("alter table t replica identity default")
	f.await("it is served", func() bool { f.catchUp(); return columnsOf(f.schema.Table("t")) == "id v g" })
	f.exec("update t set v = 'c'")
	f.verify()
}

func TestNoSessionHasTheDatabasesTransactionTimeout(t *testing.T) {
	t.Parallel()
	f := follow(t, onPostgres(t, "17", simpleTable, "alter database postgres set transaction_timeout = '1h'"), tables("t"))
	stream, err := f.db.connector.connectReplication(f.ctx, "tailer", nil)
	f.must(err)
	defer hangUp(stream)
	control, err := f.db.connector.connect(f.ctx, "control", nil)
	f.must(err)
	defer hangUp(control)
	for _, conn := range []*pgconn.PgConn{stream, control.PgConn()} {
		results, err := conn.Exec(f.ctx, "show transaction_timeout").ReadAll()
		f.must(err)
		if timeout := string(results[0].Rows[0][0]); timeout != "0" {
			t.Errorf("the timeout is %s", timeout)
		}
	}
}

// Postgres 18 lists a session before it has a database. That list is read a moment before the list of senders, and here
// a transaction draws the moment out.
func TestALogicalStreamThatIsStartingIsNoStandby(t *testing.T) {
	t.Parallel()
	admin := newFixture(t, onPostgres(t, "18", "create database app", "create database other"), nil)
	at := func(name string) string { return strings.Replace(admin.url, "/postgres?", "/"+name+"?", 1) }
	f := followAs(t, at("app"), false, simpleTable, tables("t"))
	f.tail.Close()
	holder, watcher, connected := pgtest.Connect(t, admin.url), pgtest.Connect(t, f.url), make(chan error, 1)
	_, err := holder.Exec(f.ctx, "begin; alter database other rename to locked")
	f.must(err)
	var stream *pgconn.PgConn
	go func() {
		var err error
		stream, err = pgconn.Connect(f.ctx, at("other")+"&replication=database")
		connected <- err
	}()
	admin.awaitSQL("exists (select from pg_locks where classid = 'pg_database'::regclass and not granted)")
	_, err = watcher.Exec(f.ctx, "begin; select from pg_stat_activity")
	f.must(err)
	_, err = holder.Exec(f.ctx, "rollback")
	f.must(errors.Join(err, <-connected))
	defer hangUp(stream)
	standbys, err := failover.Read(f.ctx, watcher, false)
	f.must(err)
	if standbys.Awaited() {
		t.Fatal(standbys)
	}
}
