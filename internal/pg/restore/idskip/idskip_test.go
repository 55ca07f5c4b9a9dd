package idskip

import (
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func connect(t *testing.T, url string) *pgx.Conn {
	conn := pgtest.Connect(t, url)
	exec(t, conn, `set search_path = pg_catalog; create schema if not exists levada; grant usage on schema levada to public;
		create or replace function levada.legible(text) returns boolean return true;
		create table if not exists levada.skips (one bool primary key default true, ids jsonb, reached jsonb, undone jsonb,
			moved bool, heard bool, counted int);
		grant all on levada.skips to public`)
	return conn
}

func exec(t *testing.T, conn *pgx.Conn, sql string) {
	t.Helper()
	if _, err := conn.Exec(t.Context(), sql); err != nil {
		t.Fatal(err)
	}
}

func skip(t *testing.T, conn *pgx.Conn, margin int64) Report {
	t.Helper()
	r, err := skipFor(t, conn, Margins{Usual: margin}, "")
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// skipFor takes the name of the synced table, if there is one.
func skipFor(t *testing.T, conn *pgx.Conn, m Margins, synced string) (Report, error) {
	var tables []uint32
	if err := conn.QueryRow(t.Context(), "select array(select oid from pg_class where relname = $1)", synced).Scan(&tables); err != nil {
		t.Fatal(err)
	}
	p, err := m.Plan(t.Context(), conn, tables)
	if err != nil {
		return Report{}, err
	}
	return p.Skip(t.Context(), conn)
}

func insert(t *testing.T, conn *pgx.Conn) (id string) {
	t.Helper()
	if err := conn.QueryRow(t.Context(), "insert into public.t default values returning id::text").Scan(&id); err != nil {
		t.Fatal(err)
	}
	return id
}

const stampTrigger = `alter table t add updated_at timestamptz, add id_of_author int;
	create function stamp() returns trigger language plpgsql as 'begin new.updated_at := now(); new.id_of_author := 1; return new; end';
	create trigger stamp before insert or update on t for each row execute function stamp()`

func TestTheNextInsertWorksWhateverTheSequence(t *testing.T) {
	const serial, identity = "create table t (id serial primary key); ", "create table t (id int generated always as identity "
	const trigger = `create function f() returns trigger language plpgsql as 'begin new.id := lpad(new.id::text, 4, ''0''); return new; end';
		create trigger f before insert on t for each row execute function f()`
	for name, c := range map[string]struct{ ddl, next, why string }{
		"unused":                {serial, "1000001", ""},
		"used":                  {serial + "insert into t default values", "1000002", ""},
		"restarted":             {serial + "alter sequence t_id_seq restart 500", "1000500", ""},
		"an identity":           {identity + "(increment 5))", "5000001", ""},
		"descending":            {identity + "(increment -2))", "-2000001", ""},
		"with an odd name":      {`create sequence "a'; b"""; create table t (id bigint default nextval('"a''; b"""'))`, "1000001", ""},
		"partitioned by a hash": {"create table t (id serial) partition by hash (id); create table p partition of t for values with (modulus 1, remainder 0)", "1000001", ""},
		"small":                 {"create table t (id smallserial)", "328", "few values"},
		"in a narrower column":  {"create sequence s; create table t (id smallint default nextval('s'))", "328", "few values"},
		"narrowly referred to":  {serial + "create table r (t smallint references t)", "328", "few values"},
		"nearly exhausted":      {serial + "select setval('t_id_seq', 2147483646)", "2147483647", "few values"},
		"nearly at its least":   {identity + "(increment -1 minvalue -1001))", "-11", "few values"},
		"near the clients' ids": {"create table t (id bigserial); select setval('t_id_seq', (2 ^ 40)::bigint - 50)", "1099511627727", "few values"},
		"with huge steps":       {"create table t (id bigint generated always as identity (increment 9000000000000000000))", "1", "few values"},
		"cycling":               {identity + "(cycle))", "1", "cycles"},
		"padded":                {"create sequence s; create table t (id text default lpad(nextval('s')::text, 4, '0'))", "0001", "t.id is computed"},
		"in a sum":              {"create sequence s; create table t (id int default 2147000000 + nextval('s'))", "2147000001", "t.id is computed"},
		"in a short numeric":    {"create sequence s; create table t (id numeric(4) default nextval('s'))", "1", "no plain integer"},
		"checked":               {"create table t (id serial check (id < 1000))", "1", "has a check"},
		"in a generated column": {"create table t (id serial, code smallint generated always as (id) stored)", "1", "generated column"},
		"partitioned by range":  {"create table t (id serial) partition by range (id); create table p partition of t for values from (1) to (9)", "1", "partition"},
		"seen by a trigger":     {serial + trigger, "1", "trigger"},
		"beside a trigger":      {serial + stampTrigger, "1000001", ""},
		"behind a function": {`create sequence s; create function f() returns smallint language plpgsql as 'begin return nextval(''public.s''); end';
			create table t (id smallint default f())`, "1", "uses are unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conn := connect(t, pgtest.Database(t, c.ddl))
			r := skip(t, conn, Default)
			if next := insert(t, conn); next != c.next {
				t.Errorf("the next id is %s", next)
			}
			if r.Moved+len(r.Exceptions) != 1 || (r.Moved == 1) != (c.why == "") || c.why != "" && !strings.Contains(r.Exceptions[0].Why, c.why) {
				t.Errorf("the report is %+v", r)
			}
		})
	}
}

func TestRepeatsNeverExhaustASequence(t *testing.T) {
	t.Parallel()
	conn := connect(t, pgtest.Database(t, "create table t (id smallserial)"))
	for range 700 {
		skip(t, conn, math.MaxInt32)
	}
	for range 99 {
		insert(t, conn)
	}
}

func TestASequenceThatIsLockedOrForbiddenIsNamedAndTheOthersAreMoved(t *testing.T) {
	t.Parallel()
	url := pgtest.Database(t, `create table forbidden (id serial); create table locked (id serial); create table t (id serial);
		create schema levada; create sequence levada.own; grant select, update on locked_id_seq, t_id_seq to pg_monitor`)
	exec(t, connect(t, url), "begin; alter sequence public.locked_id_seq cache 2")
	conn := connect(t, url)
	exec(t, conn, "set role pg_monitor")
	r := skip(t, conn, 10)
	exec(t, conn, "reset role")
	if len(r.Exceptions) != 2 || !strings.Contains(r.Exceptions[0].Why, "lacks") || !strings.Contains(r.Exceptions[1].Why, "lock timeout") {
		t.Errorf("the report is %+v", r)
	}
	if next := insert(t, conn); r.Moved != 1 || next != "11" {
		t.Errorf("%d were moved, and the next id is %s", r.Moved, next)
	}
}

func TestASequenceThatASyncedKeyMayComeFromIsMovedOrAskedAbout(t *testing.T) {
	const s, filling = "create sequence s; ", `; create function f() returns trigger language plpgsql as
		'begin NEW."id" := nextval(''public.s''); return new; end'; create trigger f before insert on t for each row execute function f()`
	for name, c := range map[string]struct {
		ddl   string
		asked bool
	}{
		"a computed key":          {s + "create table t (id text primary key default 'INV-' || nextval('s'))", true},
		"a computed unique value": {s + "create table t (id uuid primary key, number text unique default 'N' || nextval('s'))", true},
		"a generated key":         {s + "create table t (n int default nextval('s'), id int primary key generated always as (n * 2) stored)", true},
		"a key from a trigger":    {s + "create table t (id int primary key)" + filling, true},
		"a key from the app":      {s + "create table t (id bigint primary key)", true},
		"another table's key": {s + `create table o (id text primary key default 'O' || nextval('s'));
			create table t (id text primary key references o)`, true},
		"a key beside a trigger": {"create table t (id serial primary key); " + stampTrigger, false},
		"a value that is no key": {s + "create table t (id serial primary key, label text default 'L' || nextval('s'))", false},
		"an unsynced key":        {s + "create table t (id uuid primary key); create table o (id text primary key default 'O' || nextval('s'))", false},
		"a loose sequence":       {s + "create table t (id serial primary key, token uuid unique)", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conn := connect(t, pgtest.Database(t, c.ddl))
			_, err := skipFor(t, conn, Margins{Usual: Default}, "t")
			if questions, _ := errors.AsType[Questions](err); !c.asked && err == nil {
				return
			} else if !c.asked || len(questions) != 1 || questions[0].Sequence != "public.s" {
				t.Fatalf("it says: %v", err)
			}
			for _, margin := range []int64{0, 7} {
				if _, err := skipFor(t, conn, Margins{Usual: Default, Named: map[string]int64{"s": margin}}, "t"); err != nil {
					t.Fatal(err)
				}
			}
			var next int
			if err := conn.QueryRow(t.Context(), "select nextval('public.s')").Scan(&next); err != nil || next != 8 {
				t.Errorf("the next value is %d (%v)", next, err)
			}
		})
	}
}

func TestAMarginForNoSequenceAndALockedKeyAreErrors(t *testing.T) {
	t.Parallel()
	url := pgtest.Database(t, "create table t (id serial primary key)")
	conn := connect(t, url)
	if _, err := skipFor(t, conn, Margins{Named: map[string]int64{"typo": 1}}, "t"); err == nil || !strings.Contains(err.Error(), "typo") {
		t.Errorf("for an unknown name it says: %v", err)
	}
	exec(t, pgtest.Connect(t, url), "begin; alter sequence t_id_seq cache 2")
	if _, err := skipFor(t, conn, Margins{Usual: 1}, "t"); err == nil || !strings.Contains(err.Error(), "t_id_seq") {
		t.Errorf("for a locked sequence it says: %v", err)
	}
}

func TestASequenceThatHasGoneBackIsMovedFromTheLastSkip(t *testing.T) {
	for step, next := range map[string]string{"1": "2000001", "-3": "-6000001"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			conn := connect(t, pgtest.Database(t, "create table t (id int generated always as identity (increment "+step+"))"))
			skip(t, conn, Default)
			exec(t, conn, "alter table public.t alter id restart; insert into public.t default values")
			if skip(t, conn, Default); insert(t, conn) != next {
				t.Errorf("the next id is not %s", next)
			}
		})
	}
}

func TestANamedSequenceThatTheAppHasRestartedMovesOnlyByItsMargin(t *testing.T) {
	t.Parallel()
	conn := connect(t, pgtest.Database(t, "create sequence s start 9000; create table t (id text primary key default nextval('s'))"))
	for _, want := range []string{"9005", "6"} {
		if _, err := skipFor(t, conn, Margins{Named: map[string]int64{"s": 5}}, "t"); err != nil {
			t.Fatal(err)
		}
		if next := insert(t, conn); next != want {
			t.Errorf("the next id is %s, want %s", next, want)
		}
		exec(t, conn, "alter sequence public.s restart 1")
	}
}

func TestASkipUnderWayKeepsTheFurtherOneThatANodeTellsOf(t *testing.T) {
	t.Parallel()
	conn := connect(t, pgtest.Database(t, "create table t (id serial primary key)"))
	exec(t, conn, `insert into levada.skips (ids, reached) values ('["told"]', '{"public.t_id_seq": 10000}')`)
	if err := record(t.Context(), conn, map[string]int64{"public.t_id_seq": 900}, 0); err != nil {
		t.Fatal(err)
	}
	if skip(t, conn, 5); len(insert(t, conn)) != len("10000") {
		t.Error("the next skip has ended before the one that the node told of")
	}
}
