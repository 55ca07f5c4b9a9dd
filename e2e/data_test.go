package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

var everyType = app{
	ddl: `
CREATE TYPE mood AS ENUM ('sad', 'happy');
CREATE DOMAIN positive AS int4 CHECK (VALUE > 0);
CREATE TABLE value (id int8 PRIMARY KEY, b bool, i2 int2, i4 positive, i8 int8, f4 float4, f8 float8, n numeric,
  t text, v varchar(9), c char(4), u uuid, m mood, d date, tm time, ts timestamp, tz timestamptz, j json, jb jsonb,
  by bytea, ai int8[], at text[], am mood[], ab bytea[]);
INSERT INTO value (id) VALUES (1);
INSERT INTO value VALUES
 (2, true, -32768, 2147483647, 9223372036854775807, 0.1, 0.1, 123456789012345678901234567890.000000000000000000010,
  E'é😀\n"\\', '', 'ab', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 'happy', '2026-01-31', '23:59:59.999999',
  '1999-12-31 23:59:59.000001', '2026-01-01 00:00:00.123456+05:30', '{"b":1,"a":[]}', '{"n": 12345678901234567890.5}',
  '\x00ff', '{{1,NULL},{3,4}}', '{"a,b",NULL,"NULL","","\"\\"}', '{sad}', '{"\\x00"}'),
 (3, false, 0, 1, -9223372036854775808, 'NaN', '-Infinity', 'NaN', '', 'x', '', NULL, 'sad', 'infinity', '00:00',
  '-infinity', '0044-03-15 12:00Z BC', '"s"', '[]', '', '{}', '{}', '{}', '{}'),
 (4, NULL, NULL, NULL, 9007199254740993, '-0', 1e-320, '-0.00', repeat('long ', 2000), NULL, NULL, NULL, NULL,
  '0001-01-01 BC', '24:00', '294276-12-31 23:59:59', 'infinity', NULL, 'true', NULL, NULL, NULL, NULL, NULL);
CREATE TABLE echo (LIKE value INCLUDING ALL);`,
	config: `{"tables": {"value": {}, "echo": {}}, "rules": {"value": {"read": true}, "echo": {` + allColumns + `, "write": true}}}`,
}

// Each row reaches the client once by the first copy and once by the log, and Postgres judges what it writes back.
func TestEveryTypeMakesTheRoundTripExactly(t *testing.T) {
	t.Parallel()
	w := start(t, everyType, devcluster.Options{})
	u := w.connect(1, client.Options{})
	q := u.complete(`{"from": "value"}`, nil)
	w.exec(`CREATE TEMP TABLE again AS TABLE value; UPDATE again SET id = -id; INSERT INTO value TABLE again`)
	result, err := q.Wait(w.ctx(), func(r client.Result) bool { return len(r.Rows) == 8 })
	w.must(err)
	for _, r := range result.Rows {
		var literals map[string]json.RawMessage
		text, _ := r.MarshalJSON()
		w.must(json.Unmarshal(text, &literals))
		values := client.Values{}
		for column, literal := range literals {
			values[column] = literal
		}
		u.save(client.Insert("echo", values))
	}
	differing := w.value(`SELECT string_agg(concat(was, E'\n', echoed), E'\n')
		FROM value was LEFT JOIN echo echoed USING (id) WHERE was::text IS DISTINCT FROM echoed::text`)
	if differing != "" {
		t.Error(differing)
	}
}

var awkwardTables = app{
	ddl: `
CREATE SCHEMA "My App";
CREATE TABLE "My App"."Doc ""1""" ("Shelf" text, "select" int4, body text, n int4, PRIMARY KEY ("select", "Shelf"));
INSERT INTO "My App"."Doc ""1"""
SELECT 'a', k, (SELECT string_agg(md5(k || '.' || i), '') FROM generate_series(1, 500) i), 0
FROM generate_series(1, 3) k;
CREATE TABLE event (day int4, id int4, what text, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
CREATE TABLE early PARTITION OF event FOR VALUES FROM (0) TO (10);
CREATE TABLE late PARTITION OF event FOR VALUES FROM (10) TO (20);
INSERT INTO event VALUES (1, 1, 'a'), (2, 1, 'b'), (11, 1, 'c');`,
	config: `{"tables": {"My App.Doc \"1\"": {}, "event": {}},
"rules": {"My App.Doc \"1\"": {"read": true, ` + allColumns + `, "write": true}, "event": {"read": true, ` + allColumns + `, "write": true}}}`,
}

func TestAwkwardTablesAreFollowed(t *testing.T) {
	t.Parallel()
	w := start(t, awkwardTables, devcluster.Options{})
	u := w.connect(1, client.Options{})
	const doc = `"My App"."Doc ""1"""`
	docs, events := u.complete(`{"from": "My App.Doc \"1\""}`, nil), u.complete(`{"from": "event"}`, nil)
	u.save(
		client.Update(`My App.Doc "1"`, client.Values{"Shelf": "a", "select": 3, "n": 7}),
		client.Upsert("event", client.Values{"day": 12, "id": 1, "what": "d"}),
	)
	for _, change := range []string{
		"UPDATE " + doc + " SET n = n + 1", // leaves the TOASTed body out of the stream
		"UPDATE " + doc + ` SET "Shelf" = 'b', "select" = 9 WHERE "select" = 1`,
		"UPDATE event SET day = 15 WHERE day = 1",
		"DELETE FROM late WHERE day = 11",
		"TRUNCATE event; INSERT INTO event VALUES (3, 3, 'after')",
		"TRUNCATE " + doc,
	} {
		w.exec(change)
		u.agree(docs, "SELECT * FROM "+doc+` ORDER BY "select", "Shelf"`)
		u.agree(events, "SELECT * FROM event ORDER BY day, id")
	}
	if u.Stats().Resets > 0 {
		t.Errorf("the client had a full resync; its sockets ended with %s", u.closed())
	}
}

func TestMillionRowTransactionArrivesWhole(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	var shown []string
	u := w.connect(1, client.Options{Observer: client.Observer{Shown: func(s *client.Snapshot, _ []uint32) {
		if r := s.Results[1]; r.State == client.Complete {
			if now := fmt.Sprint(r.Rows[0].Get("id")); len(shown) == 0 || shown[len(shown)-1] != now {
				shown = append(shown, now)
			}
		}
	}}})
	q := u.complete(`{"from": "note", "where": ["team", "=", 1], "order": [["id", "desc"]], "limit": 10}`, nil)
	w.exec("INSERT INTO note SELECT n, n % 4, 'bulk' FROM generate_series(401, 1000400) n")
	u.agree(q, "SELECT * FROM note WHERE team = 1 ORDER BY id DESC LIMIT 10")
	u.Close()
	if got := strings.Join(shown, " "); got != "397 1000397" || u.Stats().Resets > 0 {
		t.Errorf("the latest note was, in turn, %s; the sockets ended with %s", got, u.closed())
	}
}
