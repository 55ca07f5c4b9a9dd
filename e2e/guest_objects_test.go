package e2e

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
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

// The role "guest" may only create objects in the schema public, as every role may in a database that was made before
// Postgres 15 and upgraded since. It owns no table, and can read none.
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
	w.exec("CREATE ROLE guest LOGIN; GRANT CREATE ON SCHEMA public TO PUBLIC")
	guest, err := pgx.Connect(w.ctx(), strings.Replace(w.Upstream, "postgres@", "guest@", 1))
	w.must(err)
	defer guest.Close(w.ctx())
	_, err = guest.Exec(w.ctx(), traps)
	w.must(err)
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
	if w.value("SELECT is_called FROM sprung") != "false" {
		t.Error("Levada ran a guest's function")
	}
	w.levada("doctor", "--upstream", w.Upstream, "--data", t.TempDir()).want(0, "REVOKE CREATE ON SCHEMA public FROM PUBLIC")
}
