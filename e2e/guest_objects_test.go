package e2e

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// traps makes functions and operators that fit these types better than the built-in ones, and that note who ran them.
// They note it in a sequence, which a rejected write does not roll back.
const traps = `
CREATE SEQUENCE sprung; GRANT ALL ON sprung TO PUBLIC;
DO $do$
DECLARE
  body  CONSTANT text := $$ LANGUAGE plpgsql AS 'BEGIN PERFORM pg_catalog.nextval(''public.sprung''); RAISE ''trapped''; END' $$;
  types CONSTANT text[] := '{varchar, email, mood, ident, int8[], varchar[], document, amount}';
  t text; other text; name text;
BEGIN
  FOREACH t IN ARRAY types || '{int8, text, numeric, regclass}'::text[] LOOP
    FOREACH name IN ARRAY '{to_timestamp, to_jsonb, cardinality, num_nulls, array_dims, octet_length, jsonb_typeof, json_agg,
                            to_regclass, pg_relation_size, pg_total_relation_size, unnest}'::text[] LOOP
      EXECUTE format('CREATE FUNCTION public.%s(%s) RETURNS text %s', name, t, body);
    END LOOP;
  END LOOP;
  EXECUTE 'CREATE FUNCTION public.concat(text, text, text, text, int8) RETURNS text' || body;
  EXECUTE 'CREATE FUNCTION public.json_build_array(text, text) RETURNS json' || body;
  FOREACH t IN ARRAY types LOOP
    FOREACH other IN ARRAY ARRAY[t, 'text', 'int8'] LOOP
      EXECUTE format('CREATE FUNCTION public.trap(%s, %s) RETURNS bool %s', t, other, body);
      FOREACH name IN ARRAY '{=, <>, <, <=, >, >=, ~~, ~~*, @>, &&, ->}'::text[] LOOP
        EXECUTE format('CREATE OPERATOR public.%s (FUNCTION = public.trap, LEFTARG = %s, RIGHTARG = %s)', name, t, other);
      END LOOP;
    END LOOP;
  END LOOP;
END $do$`

// asGuest runs SQL as a role that may only create objects in the schema public, as every role may in a database that was
// made before Postgres 15 and upgraded since. It owns no table, and can read none.
func (w *world) asGuest(sql string) {
	w.exec("CREATE ROLE guest LOGIN; GRANT CREATE ON SCHEMA public TO PUBLIC")
	guest, err := pgx.Connect(w.ctx(), strings.Replace(w.Upstream, "postgres@", "guest@", 1))
	w.must(err)
	defer guest.Close(w.ctx())
	_, err = guest.Exec(w.ctx(), sql)
	w.must(err)
}

func (w *world) wantNoTrapSprung() {
	w.Helper()
	if w.value("SELECT is_called FROM sprung") != "false" {
		w.Fatal("Levada ran a guest's function")
	}
}

// trapFunctions is like traps, for functions with these signatures.
func trapFunctions(signatures ...string) string {
	sql := "CREATE SEQUENCE sprung; GRANT ALL ON sprung TO PUBLIC;"
	for _, signature := range signatures {
		sql += "CREATE FUNCTION public." + signature +
			` LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_catalog.nextval('public.sprung'); RAISE 'trapped'; END $$;`
	}
	return sql
}

func TestLevadaRunsNothingThatAGuestPutInPublic(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `
CREATE EXTENSION citext; CREATE DOMAIN email AS citext; CREATE DOMAIN ident AS int8; CREATE DOMAIN document AS jsonb;
CREATE DOMAIN amount AS numeric(5, 2); CREATE TYPE mood AS ENUM ('calm', 'cross');
CREATE TABLE owner (address email PRIMARY KEY, person ident);
CREATE TABLE thing (code varchar(9) PRIMARY KEY, address email, mood mood, tags varchar[], sizes int8[], meta document,
                    price amount, n int);
CREATE TABLE line (id bigserial PRIMARY KEY);
INSERT INTO owner VALUES ('a@example.com', 1);`,
		config: `{"tables": {"owner": {}, "thing": {}, "line": {}}, "rules": {
"line": {"write": true, ` + allColumns + `},
"thing": {"read": true, "insert": {"columns": "all"}, "update": {"columns": ["n", "sizes"]}, "write": {"and": [
  {"exists": {"from": "owner", "on": {"address": "address"}, "where": ["person", "=", {"auth": "sub"}]}},
  ["code", "ilike", "k%"], ["mood", "in", ["calm"]], ["tags", "contains", ["x"]], ["price", "<", 5],
  [["meta", "open"], "=", true]]}}}}`,
	}, devcluster.Options{})
	w.asGuest(traps)
	w.restart(w.Nodes[0])

	u := w.connect(1, client.Options{})
	thing := client.Values{"code": "k1", "address": "A@example.com", "mood": "calm", "tags": []string{"x"}, "sizes": []int{1},
		"meta": map[string]any{"open": true}, "price": "1.5", "n": 1}
	line, _ := client.InsertNew("line", "id", client.Values{})
	u.save(client.Insert("thing", thing), line)
	thing["n"], thing["sizes"] = 2, []int{2}
	u.save(client.Update("thing", thing), client.Upsert("thing", thing))
	thing["mood"] = "cross"
	u.refuse(protocol.Forbidden, `"mood"`, client.Update("thing", thing))
	u.save(client.Delete("thing", client.Values{"code": "k1"}))
	w.wantNoTrapSprung()
	w.levada("doctor", "--upstream", w.Upstream, "--data", t.TempDir()).want(0, "REVOKE CREATE ON SCHEMA public FROM PUBLIC")
}

// Levada computes a default itself to learn whether the user may be told of a constraint.
func TestADefaultThatLevadaComputesRunsNothingOfAGuests(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl:    "CREATE TABLE post (id int PRIMARY KEY, n int CHECK (n > 0), state text DEFAULT concat('new', 1))",
		config: `{"tables": {"post": {}}, "rules": {"post": {"write": ["state", "=", "new1"], ` + allColumns + `}}}`,
	}, devcluster.Options{})
	w.asGuest(trapFunctions("concat(text, int) RETURNS text"))
	err := w.connect(1, client.Options{}).write(client.Insert("post", client.Values{"id": 1, "n": 0})).Wait(w.ctx())
	w.wantNoTrapSprung()
	if codeOf(err) != protocol.Constraint {
		t.Errorf("the outcome is %v", err)
	}
}

// A backfill compares keys by their type's operators, which for an extension's type may be in public.
func TestABackfillRunsNothingOfAGuests(t *testing.T) {
	t.Parallel()
	before := app{
		ddl: `
CREATE EXTENSION citext; CREATE TABLE other (id int PRIMARY KEY); CREATE DOMAIN blob AS bytea;
CREATE TABLE login (realm varchar(9), address citext, seen inet, photo blob, tags varchar[], PRIMARY KEY (realm, address));
INSERT INTO login SELECT 'r' || n % 2, 'a' || n + 10, '::1', 'x', '{x}' FROM generate_series(1, 50) n`,
		config: `{"tables": {"other": {}}, "rules": {"other": {"read": true}}}`,
	}
	w := start(t, before, devcluster.Options{})
	w.asGuest(trapFunctions("format(text, text, text, text, text, regclass) RETURNS text", "format(text, inet) RETURNS text",
		"string_agg(bytea, text) RETURNS bytea", "num_nulls(inet) RETURNS int", "octet_length(blob) RETURNS int",
		"unnest(varchar[]) RETURNS text", "array_agg(text) RETURNS text[]", "trap(varchar, varchar) RETURNS bool") +
		"CREATE OPERATOR public.> (FUNCTION = public.trap, LEFTARG = varchar, RIGHTARG = varchar)")
	after := before
	after.config = `{"tables": {"other": {}, "login": {}}, "rules": {"other": {"read": true}, "login": {"read": true}}}`
	w.apply(after)
	u := w.connect(1, client.Options{})
	const text = `{"from": "login", "select": ["realm", "address"]}`
	logins := u.open(text, nil)
	w.until("the backfill has ended", func() bool {
		w.wantNoTrapSprung()
		result := u.Snapshot().Results[logins.ID()]
		if result.State == client.Refused && result.Reason.Code != protocol.Migrating { // the node has yet to hear of the table
			logins = u.open(text, nil)
		}
		return result.State == client.Complete
	})
	u.agree(logins, "SELECT realm, address FROM login ORDER BY realm, address")
}

// Postgres takes r.title for title(r) if the table has no such column.
func TestAColumnThatIsGoneIsNotTakenForAGuestsFunction(t *testing.T) {
	t.Parallel()
	for table, column := range map[string]string{"post": "title", "seat": "role"} {
		t.Run(table, func(t *testing.T) {
			t.Parallel()
			w := start(t, app{
				ddl: `CREATE TABLE post (id int PRIMARY KEY, title text); CREATE TABLE seat (id int PRIMARY KEY, role text);
					INSERT INTO seat VALUES (1, 'author')`,
				config: `{"tables": {"post": {}, "seat": {}}, "rules": {"post": {` + allColumns + `,
					"write": {"exists": {"from": "seat", "where": ["role", "=", "author"]}}}}}`,
			}, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 1})
			w.asGuest(trapFunctions(column + "(anyelement) RETURNS text"))
			u := w.connect(1, client.Options{})
			u.save(client.Insert("post", client.Values{"id": 1}))
			w.Tailers[0].Pause()
			w.exec("ALTER TABLE " + table + " RENAME " + column + " TO away")
			trips := w.stat("write_round_trips")
			write := u.write(client.Insert("post", client.Values{"id": 2}))
			// After its attempt, a write that does not fit asks Postgres how far the log must be read.
			w.until("the write has been tried", func() bool { return w.stat("write_round_trips") > trips+1 })
			w.wantNoTrapSprung()
			w.exec("ALTER TABLE " + table + " RENAME away TO " + column)
			w.Tailers[0].Resume()
			w.must(write.Wait(w.ctx()))
		})
	}
}

// A comparison of rows finds all its operators by one name, and a guest's fits an enum better than the built-in one.
func TestAGuestsOperatorForAnEnumStopsNoBackfill(t *testing.T) {
	t.Parallel()
	before := app{
		ddl: `
CREATE EXTENSION citext; CREATE TABLE other (id int PRIMARY KEY); CREATE TYPE realm AS ENUM ('staff', 'guest');
CREATE TABLE login (realm realm, address citext, PRIMARY KEY (realm, address));
INSERT INTO login SELECT realm, chr(65 + n % 2 * 32) || n FROM unnest(enum_range(NULL::realm)) realm, generate_series(10, 49) n`,
		config: `{"tables": {"other": {}}, "rules": {"other": {"read": true}}}`,
	}
	w := start(t, before, devcluster.Options{})
	w.asGuest(trapFunctions("trap(realm, realm) RETURNS bool") +
		"CREATE OPERATOR public.> (FUNCTION = public.trap, LEFTARG = realm, RIGHTARG = realm)")
	after := before
	after.config = `{"tables": {"other": {}, "login": {}}, "rules": {"other": {"read": true}, "login": {"read": true}}}`
	w.apply(after)
	u := w.connect(1, client.Options{})
	const text = `{"from": "login"}`
	logins := u.open(text, nil)
	w.until("the backfill has ended", func() bool {
		w.wantNoTrapSprung()
		result := u.Snapshot().Results[logins.ID()]
		if result.State == client.Refused && result.Reason.Code != protocol.Migrating { // the node has yet to hear of the table
			logins = u.open(text, nil)
		}
		return result.State == client.Complete
	})
	u.agree(logins, "SELECT realm::text, address FROM login ORDER BY login.realm, address")
}
