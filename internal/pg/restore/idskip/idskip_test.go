package idskip

import (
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
		create or replace function levada.legible(text) returns boolean return true`)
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
	r, err := Skip(t.Context(), conn, margin)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func insert(t *testing.T, conn *pgx.Conn) (id string) {
	t.Helper()
	if err := conn.QueryRow(t.Context(), "insert into public.t default values returning id::text").Scan(&id); err != nil {
		t.Fatal(err)
	}
	return id
}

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
