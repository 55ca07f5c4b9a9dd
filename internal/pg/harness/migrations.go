package harness

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

const Migrated = `
	create type mood as enum ('sad', 'glad');
	create table m (id int primary key, n int, v varchar(5), mood mood); insert into m values (1, 1, 'a', 'sad');
	create table other (id int);` + Partitioned

var MigratedTables = append(Tables("m"), PartitionedColumns...)

// EachRole runs a test as the role that the manual asks for, with the event triggers and without.
func EachRole(t *testing.T, test func(f *Fixture, triggered bool)) {
	for _, triggered := range []bool{true, false} {
		t.Run(fmt.Sprint("triggered=", triggered), func(t *testing.T) {
			t.Parallel()
			admin := New(t, OwnDatabase(t), nil)
			url := AsRole(t, admin.URL, GrantEnough)
			if triggered {
				admin.Must(install.Setup(admin.Ctx, admin.DB))
			}
			pgtest.Exec(t, url, Migrated)
			f := Follow(t, url, MigratedTables)
			if f.Tail.Status().Epoch.Triggered != triggered {
				t.Fatal("the event trigger is not as the test needs")
			}
			test(f, triggered)
		})
	}
}

// These tests are about a partition that comes and goes between two looks. Nobody writes to it while it is attached, so
// neither the stream nor the catalog's live rows have a trace of it.

const AttachRow = "create table t3 (like t); insert into t3 values (1, 3); alter table t attach partition t3 for values in (3)"

// HiddenWhileAttached runs while no tailer does. It drops the partition t3, which has just been attached. Whatever it
// reports, the copy must be right in the end.
func (f *Fixture) HiddenWhileAttached() bool {
	f.Helper()
	during := f.Heartbeat()
	f.Exec("drop table t3")
	f.Retail(tail.Options{})
	for f.Version < during {
		_, err := f.Step()
		f.Must(err)
	}
	hidden := f.Schema.Table("t") == nil
	f.Verify()
	f.WantSameEpoch()
	return hidden
}

// OutliveGhosts has the slot let go of the catalog's dead rows.
func (f *Fixture) OutliveGhosts() {
	f.Helper()
	admin := "postgres://postgres" + f.URL[strings.Index(f.URL, "@"):]
	now := Ask[int64](f, "select pg_current_xact_id()::text::bigint")
	f.Await("the slot has moved on", func() bool {
		pgtest.Exec(f, admin, "checkpoint")
		f.CatchUp()
		f.Tail.Confirm(f.Version)
		return Ask[bool](f, fmt.Sprint("select min(catalog_xmin::text::bigint) > ", now, " from pg_replication_slots"))
	})
}

// These tests are about migrations above READ COMMITTED, whose event triggers have only the transaction's snapshot.

const Isolated = `
create type mood as enum ('sad', 'glad');
create table a (id int primary key, k int); insert into a values (1, 1);
create table b (id int primary key, k int); insert into b values (1, 1);
create table late (id int primary key, k int, moods mood[]); insert into late values (1, 1, '{sad}');
create table p (id int primary key) partition by range (id)`

// WantOnlyHidden opens the next Tail, and checks that the commits so far hide one table and spare another.
// The first may be given as TABLE.COLUMN. From Postgres 17 the tailer reads the catalog itself, and may hide just that column.
func (f *Fixture) WantOnlyHidden(hidden, spared string) {
	f.Helper()
	after := f.Heartbeat()
	f.Retail(tail.Options{})
	for f.Version < after {
		_, err := f.Step()
		f.Must(err)
	}
	hidden, column, _ := strings.Cut(hidden, ".")
	t := f.Schema.Table(hidden)
	if t != nil && column != "" && t.Column(column) < 0 && Ask[bool](f, "select levada.avoidable()") {
		t = nil
	}
	if t != nil || f.Schema.Table(spared) == nil {
		f.Fatalf("after the migration, the schema is %s", f.Schema.Text())
	}
	f.WantSameEpoch()
}

// WantNoBackfill runs migrations, and checks that each column of the tables a and b is served at every version.
func (f *Fixture) WantNoBackfill(migrate func()) {
	f.Helper()
	f.CatchUp()
	migrate()
	for end := f.Heartbeat(); f.Version < end; {
		_, err := f.Step()
		f.Must(err)
		for _, name := range []string{"a", "b"} {
			if t := f.Schema.Table(name); t == nil || len(t.Lacks) > 0 {
				f.Fatalf("%s is being backfilled: %s", name, f.Schema.Text())
			}
		}
	}
	f.WantSameEpoch()
}

func ColumnsOf(t *row.Table) string {
	if t == nil {
		return ""
	}
	var names []string
	for _, c := range t.Columns {
		names = append(names, c.Name)
	}
	return strings.Join(names, " ")
}

// These tests are about two migrations of one table that are open at the same time.

// Open runs sql on a new connection, and leaves its transaction open.
func (f *Fixture) Open(sql string) *pgx.Conn {
	f.Helper()
	conn := pgtest.Connect(f, f.URL)
	f.GoOn(conn, "begin; "+sql)
	return conn
}

func (f *Fixture) GoOn(conn *pgx.Conn, sql string) {
	f.Helper()
	_, err := conn.Exec(f.Ctx, sql)
	f.Must(err)
}

// Meanwhile starts sql, and returns once it waits for something. The function waits for its end.
func (f *Fixture) Meanwhile(conn *pgx.Conn, sql string) (finish func()) {
	pid, done := conn.PgConn().PID(), make(chan error, 1)
	go func() {
		_, err := conn.Exec(f.Ctx, sql)
		done <- err
	}()
	f.Await("it waits", func() bool {
		return len(done) > 0 || Ask[bool](f,
			"select count(*) > 0 from pg_stat_activity where pid = $1 and wait_event_type in ('Lock', 'Timeout')", pid)
	})
	return func() { f.Helper(); f.Must(<-done) }
}

func Relabel(from, to string) string {
	return "alter type mood rename value '" + from + "' to '" + to + "'"
}

// WantSameKeys compares the copy as it stands with SQL, for a served table whose key is (id, part).
func (f *Fixture) WantSameKeys(table string) {
	f.Helper()
	served, held := f.Schema.Table(table), []string{}
	for id, r := range f.Copy {
		if id.Table == Storage(served) {
			held = append(held, fmt.Sprint(r.Cell(served.Column("id")).Int(), r.Cell(served.Column("part")).Int()))
		}
	}
	want := Ask[[]string](f, "select array(select id || ' ' || part from "+table+")")
	if !slices.Equal(slices.Sorted(slices.Values(held)), slices.Sorted(slices.Values(want))) {
		f.Fatalf("the copy has the keys %q, and the table %q", held, want)
	}
}

// CopyAndFill copies t without its column z, runs some statements, and then backfills z.
func CopyAndFill(t *testing.T, url string, statements ...string) {
	f := Follow(t, url, []pg.Table{{Name: "t", Exclude: []string{"z"}}})
	f.Verify()
	birth := f.Schema.Table("t").Birth
	pgtest.Exec(t, f.URL, statements...)
	if f.Verify(); f.Schema.Table("t").Birth != birth {
		t.Fatal("an insert had the table filled again")
	}
	_, err := New(t, f.URL, Tables("t")).Installation.Apply(f.Ctx, func(*row.Schema) error { return nil })
	f.Must(err)
	if f.Verify(); !strings.Contains(ColumnsOf(f.Schema.Table("t")), "z") {
		t.Fatalf("%q are served", ColumnsOf(f.Schema.Table("t")))
	}
}

func AnySchema(*row.Schema) error { return nil }

const SimpleTable = "create table t (id int primary key, v text); insert into t values (1, 'a'), (2, 'b')"

const Partitioned = `
	create table t (id int, part int, v text, secret inet, primary key (id, part)) partition by list (part);
	create table t1 partition of t for values in (1);
	create table t2 (secret inet, junk int, v text, part int not null, id int not null) partition by hash (id);
	alter table t2 drop junk;
	create table t2a partition of t2 for values with (modulus 2, remainder 0);
	create table t2b partition of t2 for values with (modulus 2, remainder 1);
	alter table t attach partition t2 for values in (2);
	insert into t select i, 1 + i % 2, i, '10.0.0.1' from generate_series(1, 20) i`

var PartitionedColumns = []pg.Table{{Name: "t", Columns: []string{"v", "part", "id"}}}

// EachWayOfNoting runs a test with the event triggers, with polling, and with both.
func EachWayOfNoting(t *testing.T, ddl string, synced []pg.Table, test func(*Fixture)) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *Fixture{
		"triggers": func(t *testing.T) *Fixture { return FollowOwnServer(t, true, ddl, synced) },
		"polling":  func(t *testing.T) *Fixture { return FollowOwnServer(t, false, ddl, synced) },
		"both":     func(t *testing.T) *Fixture { return Follow(t, OnPostgres(t, "17", ddl), synced) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(start(t))
		})
	}
}

// WantUndisturbed fails if any of a table is backfilled because of a step.
func (f *Fixture) WantUndisturbed(table, what string, step func()) {
	f.Helper()
	birth := f.Schema.Table(table).Birth
	step()
	f.Exec("select levada.note()")
	if f.Verify(); f.Schema.Table(table).Birth != birth {
		f.Errorf("%s was backfilled after %s", table, what)
	}
}

// Only the partitions of wide have TOAST tables.
const Upkept = `create table narrow (id int primary key) partition by range (id);
	create table wide (id int primary key, v text) partition by range (id);
	do $$ declare t text; begin foreach t in array '{narrow,wide}'::text[] loop execute format('
		create table %1$s0 partition of %1$s for values from (0) to (10);
		create table %1$s1 partition of %1$s for values from (10) to (20); insert into %1$s values (1), (11);
		alter table %1$s add n int default 7; alter table %1$s alter n drop default', t); end loop; end $$`

const Archived = `create table t (id int primary key, votes int, title text); insert into t values (1, 1, 'a');
	alter table t add archived bool default false; alter table t alter archived drop default;`

// BackfilledIn returns the columns of a table whose cells a migration costs.
func (f *Fixture) BackfilledIn(table, migration string) (names []string) {
	before := f.Schema.Table(table)
	f.Exec(migration)
	f.Verify()
	for i, c := range f.Schema.Table(table).Columns {
		if c.ID != before.Columns[i].ID {
			names = append(names, c.Name)
		}
	}
	return names
}

// CallsFor counts how often the event triggers call a function for a migration.
func (f *Fixture) CallsFor(ddl, function string) (calls int) {
	migration := f.Open("set local track_functions = 'pl'; " + ddl + "; set constraints all immediate")
	defer f.GoOn(migration, "commit")
	f.Must(migration.QueryRow(f.Ctx, "select pg_stat_get_xact_function_calls($1::text::regproc)", function).Scan(&calls))
	return calls
}

// CallsToNoteANewPartition counts the same for a tailer's look at the catalog, where there are no event triggers.
func (f *Fixture) CallsToNoteANewPartition(function string) (calls int) {
	f.Verify()
	f.Tail.Close()
	f.AwaitSQL("count(*) = 1 from pg_stat_activity where usename = current_user")
	look := pgtest.Connect(f, f.URL+"&user=postgres")
	f.GoOn(look, "select levada.note()") // so that it has no other table to read
	f.Exec("create table t3 partition of t for values in (3)")
	f.GoOn(look, "begin; set local track_functions = 'pl'; select levada.note()")
	f.Must(look.QueryRow(f.Ctx, "select pg_stat_get_xact_function_calls($1::text::regproc)", function).Scan(&calls))
	f.GoOn(look, "commit")
	return calls
}
