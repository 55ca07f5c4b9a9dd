package tail_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

// migrations run one after another. Each has the table's columns as they are served at its very commit if there is an
// event trigger, and as they are in the end if those are others.
var migrations = []struct{ sql, table, atOnce, inTheEnd string }{
	{"alter table m add a int default 7", "m", "id n v mood a", ""},
	{"alter table m add b text default '', add c text[] default '{é,NULL}', add d mood",
		"m", "id n v mood a b c d", ""},
	{"update m set a = 8; alter table m drop b, drop c; update m set a = a + 1; alter table m drop d",
		"m", "id n v mood a", ""},
	{`alter table m add b interval default '1 day', add c box default '(1,1),(0,0)', add d bytea default '\x00',
		add e timestamptz default '2026-01-01 12:00+01', add f text default 'NULL', add g jsonb default '{"a": "\""}'`,
		"m", "id n v mood a b c d e f g", ""},
	{"alter table m drop c, drop d, drop e, drop f, drop g, alter b drop default, alter b type inet using '10.0.0.1'",
		"m", "id n v mood a", "id n v mood a b"},
	{"create type pair as (x int); alter table m drop b, add b pair default row(1)", "m", "id n v mood a b", ""},
	{"alter type pair add attribute y int", "m", "id n v mood a", "id n v mood a b"},
	{"alter table m drop b", "m", "id n v mood a", ""},
	{"alter table m add g text generated always as (v || id) stored", "m", "id n v mood a", "id n v mood a g"},
	{"alter table m rename g to h", "m", "id n v mood a", "id n v mood a h"},
	{"alter table m disable trigger levada_generated; update m set v = 'quiet'", "m", "id n v mood a", "id n v mood a h"},
	{"alter table m drop h", "m", "id n v mood a", ""},
	{"vacuum full m", "m", "id n v mood a", ""},
	{"alter table m add r float8 default random()", "m", "id n v mood a", "id n v mood a r"},
	{"alter table m alter n type int using n + 1", "m", "id v mood a r", "id n v mood a r"},
	{"alter table m alter a type int using a + 1", "m", "id n v mood r", "id n v mood a r"},
	{"alter table m add s int default 1; alter table m alter s type int using id",
		"m", "id n v mood a r", "id n v mood a r s"},
	{"alter table m alter v type text, drop r, drop s", "m", "id n v mood a", ""},
	{"alter table m drop a, add a int", "m", "id n v mood a", ""},
	{"alter table m rename a to z; alter table m rename n to a; alter table m rename z to n", "m", "id v mood", ""},
	{`select levada.want(jsonb_agg(note->'wanted'), null, '["m.a", "m.n"]') from levada.synced`, "m", "id v mood", "id a v mood n"},
	{"alter table m alter a set not null, add relation regclass", "m", "id a v mood n", ""},
	{"create index concurrently on m (mood, v)", "m", "id a v mood n", ""},
	{"alter type mood add value 'calm' before 'glad'", "m", "id a v mood n", ""},
	{"alter type mood rename value 'sad' to 'blue'", "m", "id a v n", "id a v mood n"},
	{"alter table m alter id type bigint", "m", "", "id a v mood n"},
	{"alter table m drop constraint m_pkey, add primary key (a, id)", "m", "", "id a v mood n"},
	{"alter table m rename to old; create table m (like old including all); insert into m table old",
		"m", "", "id a v mood n"},
	{"alter publication levada drop table m; update m set v = 'q'; alter publication levada add table m",
		"m", "", "id a v mood n"},
	{"create table t4 partition of t for values in (4); insert into t values (1, 4)", "t", "id part v", ""},
	{"alter table t alter v type text using v || '!'", "t", "id part", "id part v"},
	{"truncate t2a", "t", "", "id part v"},
	{"create table t3 (like t); insert into t3 values (99, 3); alter table t attach partition t3 for values in (3)",
		"t", "", "id part v"},
	{"alter table t detach partition t1", "t", "id part v", ""},
	{"drop table t3", "t", "id part v", ""},
	{"drop table m", "m", "", ""},
}

func TestEveryMigrationIsFollowedWithinTheEpoch(t *testing.T) {
	t.Parallel()
	harness.EachRole(t, func(f *harness.Fixture, triggered bool) {
		f.Exec("insert into m select i, i, i, 'glad' from generate_series(2, 40) i", "analyze m, t") // see levada.unretyped
		for _, m := range migrations {
			f.Log(m.sql)
			f.CatchUp()
			before := f.Schema
			f.Exec(m.sql, "update t set v = v || 'x' where id % 3 = 0")
			if m.sql != "drop table m" {
				f.Exec("update m set v = 'x' where id % 3 = 0")
			}
			pruned := false
			for triggered && m.sql != "vacuum full m" && !strings.HasPrefix(m.sql, "create table t4") && f.Schema == before && !pruned {
				tx, err := f.Step()
				f.Must(err)
				pruned = slices.ContainsFunc(tx.Ops, func(op row.Op) bool { return op.Kind == row.Prune })
			}
			if got := harness.ColumnsOf(f.Schema.Table(m.table)); triggered && got != m.atOnce {
				f.Fatalf("at once, %q are served; want %q", got, m.atOnce)
			}
			if loses := strings.Contains(m.sql, "detach") || m.sql == "drop table t3"; triggered && pruned != loses {
				f.Fatalf("at once, pruned is %v", pruned)
			} else if pruned {
				f.WantSameKeys("t")
			}
			f.Verify()
			if got := harness.ColumnsOf(f.Schema.Table(m.table)); got != cmp.Or(m.inTheEnd, m.atOnce) {
				f.Fatalf("in the end, %q are served", got)
			}
		}
		f.WantSameEpoch() // which replays it all, since nothing was confirmed
	})
}

func TestNoChangeOfAMigratedTableComesBeforeItsSchema(t *testing.T) {
	t.Parallel()
	harness.EachRole(t, func(f *harness.Fixture, _ bool) {
		for _, migration := range [][]string{
			{"alter table m alter n type int using n + 1", "update m set v = 'x'"},
			{"alter table m add added int default 1; update m set v = 'y'"},
			{"alter type mood add value 'calm'", "update m set mood = 'calm'"},
		} {
			f.Exec("update m set n = n + 1")
			f.Verify()
			f.Exec(migration...)
			for before := f.Schema; f.Schema == before; {
				tx, err := f.Step()
				f.Must(err)
				for _, op := range tx.Ops {
					if op.Kind == row.Migrate {
						break
					} else if op.Table == before.Table("m").ID {
						f.Fatalf("after %q, %+v came under the former schema", migration, op)
					}
				}
			}
			f.Verify()
		}
	})
}

func TestChangesBesideAMigrationInItsTransactionAreKept(t *testing.T) {
	t.Parallel()
	harness.EachRole(t, func(f *harness.Fixture, _ bool) {
		for _, migration := range []string{
			"create table t3 partition of t for values in (3); insert into t values (1, 3)",
			"alter table m rename v to w; update m set w = 'z'; alter table m rename w to v",
		} {
			f.Exec(migration)
			f.Verify()
		}
		if got := harness.ColumnsOf(f.Schema.Table("m")); got != "id n v mood" {
			f.Fatalf("%q are served", got)
		}
	})
}

func TestAbsencesAreExplained(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.Migrated), harness.MigratedTables)
	f.Exec("alter table m drop n; alter table m rename v to w;" +
		"alter table m alter mood type regclass using null; drop table t")
	f.Verify()
	got := fmt.Sprint(f.Schema.Table("m").Lacks, f.Schema.Lacks)
	want := `map[mood:{it was changed to a type that cannot be synced false false} n:{it was dropped false false} ` +
		`v:{it was renamed to "w" false false}] map[t:{it was dropped or renamed false false}]`
	if got != want {
		t.Fatal(got)
	}
}

func TestAColumnThatIsNoLongerListedIsWithdrawn(t *testing.T) {
	f := harness.Follow(t, pgtest.Database(t, harness.Migrated), harness.MigratedTables)
	narrower := harness.New(f.TB, f.URL, []pg.Table{{Name: "m", Columns: []string{"id", "n"}}}).DB
	_, err := install.New(narrower).Apply(f.Ctx, func(*row.Schema) error { return nil })
	f.Must(err)
	if f.Verify(); !f.Schema.Table("m").Lacks["v"].Withdrawn {
		t.Fatal("it may still be sent under the old schema:", f.Schema.Table("m").Lacks)
	}
}

func TestStoredConfigurationHoldsUntilAnotherIsApplied(t *testing.T) {
	t.Parallel()
	harness.EachRole(t, func(f *harness.Fixture, _ bool) {
		f.Exec("alter table other add primary key (id); insert into other values (1)")
		wider := harness.New(f.TB, f.URL, []pg.Table{
			{Name: "other", Rules: []byte(`{"read": true}`)}, {Name: "t", Columns: []string{"id", "part"}},
		}).DB
		identity, err := install.New(wider).Install(f.Ctx)
		f.Must(err)
		f.Use(wider)
		f.WantSameEpoch()
		if !identity.Differs || f.Schema.Number != 0 {
			f.Fatal("starting with another configuration should only be noticed")
		}
		changed, err := install.New(wider).Apply(f.Ctx, func(*row.Schema) error { return nil })
		f.Must(err)
		f.Verify()
		got := fmt.Sprint(changed.Tables, harness.ColumnsOf(f.Schema.Table("t")), string(f.Schema.Rules), len(f.Copy), f.Schema.Lacks)
		if got != `[m other t]id part{"other":{"read":true}}21 map[m:{it was taken out of the configuration false false}]` {
			f.Fatal(got)
		}
		f.AwaitSQL("not exists (select from pg_publication_rel where prrelid = 'm'::regclass)")
		if identity, err = install.New(wider).Install(f.Ctx); err != nil || identity.Differs {
			f.Fatal("it still differs", err)
		}
	})
}

func TestCopyWaitsForTheTailerToFollowAMigration(t *testing.T) {
	t.Parallel()
	harness.EachRole(t, func(f *harness.Fixture, _ bool) {
		f.Tail.Close()
		f.Exec("alter table m alter n type int using n + 1")
		_, _, _, err := f.Snapshot()
		f.WantError(err, schema.ErrMigrating)
		f.WantSameEpoch()
	})
}

// A copy's slot waits for every transaction that is open anywhere in the server, which can take minutes. VACUUM FULL
// fires no event trigger, so its note comes at any later time, such as during that wait.
func TestACopyOutlastsANoteThatComesWhileItWaitsForATransaction(t *testing.T) {
	t.Parallel()
	server := pgtest.Server(t, localpg.Options{}) // of its own, since the open transaction would hold up other tests
	url, err := server.CreateDatabase(t.Context(), "app")
	if err != nil {
		t.Fatal(err)
	}
	pgtest.Exec(t, url, harness.Migrated)
	f := harness.Follow(t, url, harness.MigratedTables)
	open := pgtest.Connect(t, server.URL("postgres"))
	_, err = open.Exec(f.Ctx, "begin; select pg_current_xact_id()")
	f.Must(err)
	copied := make(chan error)
	go func() { _, _, _, err := f.Snapshot(); copied <- err }()
	f.AwaitSQL("exists (select from pg_replication_slots where slot_name like 'levada_copy_%')")

	f.Exec("vacuum full m", "select levada.note()")
	f.CatchUp()
	_, err = open.Exec(f.Ctx, "commit")
	f.Must(errors.Join(err, <-copied))
}

// Rows with large values move to keys behind the fill, which is the one change that the stream does not carry whole.
func TestFillIsExactUnderWritesAndAcrossTailers(t *testing.T) {
	t.Parallel()
	url := harness.OwnDatabase(t)
	pgtest.Exec(t, url, `create extension citext; create type size as enum ('s', 'l'); create domain sized as size;
		create table t (id int, name citext, size sized, n int, large text, primary key (name, size, id));
		alter table t alter large set storage external;
		insert into t select i, (array['a', 'B', 'c'])[1 + i % 3], 'l', 0, repeat('x', 3000 * (i % 2))
		from generate_series(1, 1500) i; create index on t (id); insert into t values (0, 'last', 'l')`)
	f := harness.New(t, url, harness.Tables("t"))
	f.Source.BackfillRate = 600
	f.Install()
	f.Recopy()
	var stop atomic.Bool
	var writer sync.WaitGroup
	conn := pgtest.Connect(t, url)
	f.Tail.Close()
	f.Exec("alter table t add r float8 default random()")
	lastRow := f.Open("select from t where id = 0 for update") // a fill that has ended leaves no trace of its progress
	f.Retail(tail.Options{})
	writer.Go(func() {
		for i := 1500; i > 0 && !stop.Load(); i-- {
			sql := []string{"update t set name = 'A', id = -id", "update t set n = n + 1", "delete from t"}[i%3]
			if _, err := conn.Exec(f.Ctx, sql+" where id = $1 and pg_sleep(0.002) is not null", i); err != nil {
				t.Error(err)
			}
		}
	})
	for _, rows := range []int{200, 400} {
		f.Await("the fill has moved on", func() bool {
			f.CatchUp()
			return harness.Ask[int](f, "select coalesce(max(rows), 0) from levada.fill") > rows
		})
		f.Tail.Confirm(f.Version)
		f.Retail(tail.Options{})
	}
	forged := fmt.Sprintf("levada.fill %s %d", f.Tail.Epoch().ID, f.Schema.Tables[2].Birth)
	f.Exec(fmt.Sprintf("select pg_logical_emit_message(true, '%s', 'junk')", forged))
	f.GoOn(lastRow, "commit")
	f.Await("most of the fill is done", func() bool {
		f.CatchUp() // a fill goes no faster than the stream is read
		return harness.Ask[bool](f, "select count(*) = 0 from levada.fill where not ended and rows < 900")
	})
	stop.Store(true)
	writer.Wait()
	f.Verify()
	if !slices.ContainsFunc(f.Schema.Table("t").Columns, func(c row.Column) bool { return c.Name == "r" }) {
		t.Fatal("the column never came")
	}
}

// To other sessions, a commit that only the stream shows so far is a transaction that is still open.
func TestATransactionIsVisibleOnlyOnceItHasEnded(t *testing.T) {
	t.Parallel()
	f := harness.New(t, pgtest.Database(t, harness.SimpleTable), nil)
	mover, err := pgtest.Connect(t, f.URL).Begin(f.Ctx)
	f.Must(err)
	var xid uint32
	f.Must(mover.QueryRow(f.Ctx, "update t set id = 0 where id = 2 returning xmin::text::oid").Scan(&xid))
	conn := pgtest.Connect(t, f.URL)
	want := func(want bool) {
		t.Helper()
		shown, err := tail.Visible(f.Ctx, conn, xid)
		f.Must(err)
		if shown != want {
			t.Fatalf("visible is %v", shown)
		}
	}
	want(false)
	f.Exec("update t set v = 'later' where id = 1")
	want(false)
	f.Must(mover.Commit(f.Ctx))
	want(true)
}
