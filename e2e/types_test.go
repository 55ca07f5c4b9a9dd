package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

// rentals lists no synced columns, although it has types that Levada knows nothing of, and a table with no primary key.
var rentals = app{
	ddl: `
CREATE SCHEMA extensions; CREATE EXTENSION ltree SCHEMA extensions;
CREATE TYPE pair AS (a numeric, b uuid);
CREATE TABLE film (
  id int PRIMARY KEY, title text NOT NULL, length interval, topic extensions.ltree, run tstzrange, extra pair,
  rate int NOT NULL DEFAULT 2, origin regclass, notes text,
  words tsvector GENERATED ALWAYS AS (to_tsvector('simple', title)) STORED,
  free bool GENERATED ALWAYS AS (rate = 0) STORED);
CREATE TABLE kiosk (address inet NOT NULL UNIQUE, takings money);
INSERT INTO film (id, title, length, topic, extra) VALUES
  (1, 'Alien', '117 minutes', 'film.horror', '(,)'), (2, 'Shoah', '9 hours 26 minutes', 'film.history', NULL);
INSERT INTO kiosk VALUES ('10.0.0.1', 5);`,
	config: `{"tables": {"film": {"exclude": ["notes"]}, "kiosk": {}}, "rules": {
		"film": {"read": ["free", "=", false],
			"update": {"columns": ["title", "run"]},
			"write": {"and": [["topic", "in", ["film.horror", "film.new"]], ["extra", "is not", null], ["length", "<", "1 day"]]},
			"insert": {"columns": ["title", "length", "topic", "extra"]}},
		"kiosk": {"read": true, ` + allColumns + `, "write": ["address", "!=", "10.0.0.9"]}}}`,
}

func TestEveryTypeAndGeneratedColumnsSyncWithNoListOfColumns(t *testing.T) {
	t.Parallel()
	w := start(t, rentals, devcluster.Options{})
	const films = `SELECT id, title, length::text, topic::text, run::text, extra::text, rate, words::text, free
		FROM film WHERE NOT free AND length > '1 hour' ORDER BY film.length DESC`
	w.exec("ALTER DATABASE " + w.value("current_database()") + " SET timezone = 'UTC'")
	w.db.Reset()
	u := w.connect(1, client.Options{})
	q := u.complete(`{"from": "film", "where": ["length", ">", "1 hour"], "order": [["length", "desc"]]}`, nil)
	u.agree(q, films)

	const uuid = "550e8400-e29b-41d4-a716-446655440000"
	u.save(client.Update("film", client.Values{"id": 1, "title": "Aliens", "run": "[2026-01-01 01:00+01,)"}),
		client.Insert("film", client.Values{"id": 3, "title": "Up", "length": "PT96M", "topic": "film.new", "extra": "(1," + uuid + ")"}))
	u.agree(q, films)
	for _, c := range []struct {
		values client.Values
		want   protocol.Code
	}{
		{client.Values{"id": 2, "title": "of another topic"}, protocol.Forbidden},
		{client.Values{"id": 1, "rate": 0}, protocol.Forbidden}, // it is not listed
		{client.Values{"id": 1, "free": true}, protocol.BadWrite},
		{client.Values{"id": 1, "run": "soon"}, protocol.BadWrite},
		{client.Values{"id": 3, "title": "Up", "run": nil}, ""},
	} {
		if err := u.write(client.Update("film", c.values)).Wait(w.ctx()); codeOf(err) != c.want {
			t.Errorf("%v has the outcome %v, want %q", c.values, err, c.want)
		}
	}
	huge := client.Values{"id": 4, "title": "", "length": "1 hour", "topic": "film.new", "extra": `("1e"131071,)`}
	if err := u.write(client.Insert("film", huge)).Wait(w.ctx()); codeOf(err) != protocol.BadWrite {
		t.Errorf("a number that expands inside a composite value has the outcome %v", err)
	}
	w.exec("UPDATE film SET rate = 0 WHERE id = 2")
	u.agree(q, films)

	kiosks := u.complete(`{"from": "kiosk", "where": ["address", "in", ["10.0.0.1", "::1"]]}`, nil)
	u.save(client.Update("kiosk", client.Values{"address": "10.0.0.1", "takings": "7.50"}),
		client.Upsert("kiosk", client.Values{"address": "0::1"}))
	u.agree(kiosks, "SELECT * FROM kiosk ORDER BY address")
	_, err := u.open(`{"from": "kiosk", "where": ["address", "=", "0::1"]}`, nil).Complete(w.ctx())
	if err == nil || !strings.Contains(err.Error(), "spell it as Postgres prints") {
		t.Errorf("an address in another spelling: %v", err)
	}

	log, err := os.ReadFile(w.Nodes[0].LogFile)
	w.must(err)
	if !strings.Contains(string(log), `origin\" of \"film\" is left out`) {
		t.Errorf("the log does not tell of the column that cannot be synced:\n%s", log)
	}
}

func TestTextIsInHumanOrderUnlessByteOrderIsAskedFor(t *testing.T) {
	t.Parallel()
	a := app{
		ddl: `
CREATE TABLE song (title text COLLATE "en-x-icu" PRIMARY KEY, position text COLLATE "en-x-icu" NOT NULL);
CREATE INDEX ON song (position);
INSERT INTO song VALUES ('Banana', 'a0'), ('Zebra', 'Zz'), ('apple', 'aV'), ('Éclair', 'aa'), ('egg', 'b');`,
		config: `{"tables": {"song": {}}, "rules": {"song": {"read": true, ` + allColumns + `, "write": ["title", "!=", "Ñu"]}}}`,
	}
	w := start(t, a, devcluster.Options{})
	u := w.connect(1, client.Options{})
	page := u.complete(`{"from": "song", "after": {"title": "apple"}, "limit": 2}`, nil)
	const pageSQL = "SELECT * FROM song WHERE title > 'apple' ORDER BY title LIMIT 2"
	u.agree(page, pageSQL)
	u.save(client.Insert("song", client.Values{"title": "çava", "position": "c"}))
	u.agree(page, pageSQL)
	u.refuse(protocol.Forbidden, "", client.Insert("song", client.Values{"title": "Ñu", "position": "d"}))

	first := u.complete(`{"from": "song", "order": [["position", "asc"]], "limit": 3}`, nil)
	u.agree(first, "SELECT * FROM song ORDER BY position LIMIT 3")
	a.config = strings.Replace(a.config, `"song": {}`, `"song": {"byte_order": ["position"]}`, 1)
	w.apply(a)
	u.agree(first, `SELECT * FROM song ORDER BY position COLLATE "C" LIMIT 3`)
	w.exec(`ALTER TABLE song ALTER title TYPE text COLLATE "C"`)
	u.agree(page, pageSQL)
}

func TestADatabaseIsServedWhateverItsDefaultCollation(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"C": localpg.ByteOrder, "C.utf8": "template template0 locale_provider libc locale 'C.utf8'", "en-US": "",
	} {
		t.Run(name, func(t *testing.T) { serveDatabase(t, options) })
	}
}

func serveDatabase(t *testing.T, options string) {
	t.Parallel()
	url, err := pgtest.Server(t, localpg.Options{}).CreateDatabase(t.Context(), "app", options)
	if err != nil {
		t.Fatal(err)
	}
	w := start(t, app{
		ddl:    `CREATE TABLE song (title text PRIMARY KEY); INSERT INTO song VALUES ('Banana'), ('Zebra'), ('apple')`,
		config: `{"tables": {"song": {"sync_new_columns": true}}, "rules": {"song": {"read": true, "insert": {"after": true, "columns": "all"}}}}`,
	}, devcluster.Options{Upstream: url})
	u := w.connect(1, client.Options{})
	first := u.complete(`{"from": "song", "limit": 3}`, nil)
	u.save(client.Insert("song", client.Values{"title": "Éclair"}))
	u.agree(first, "SELECT * FROM song ORDER BY title LIMIT 3")
	w.exec("ALTER TABLE song ADD artist text DEFAULT 'Anon'")
	u.agree(first, "SELECT * FROM song ORDER BY title LIMIT 3")
}

func TestArraysAndJSONPathsInQueriesAndRules(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `
CREATE TABLE doc (id int PRIMARY KEY, readers int[] NOT NULL, meta jsonb, due date);
INSERT INTO doc SELECT n, ARRAY[n % 3, 9], jsonb_build_object('size', n % 5, 'tags', ARRAY['t' || n % 2]),
  CASE WHEN n % 4 > 0 THEN date '2026-01-01' + n END FROM generate_series(1, 60) n;`,
		config: `{"tables": {"doc": {}}, "rules": {"doc": {"read": ["readers", "contains", [{"auth": "sub"}]],
			"insert": {"columns": "all"}, "write": [["meta", "locked"], "is not", true], "update": {"columns": ["meta", "due"]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	q := u.complete(`{"from": "doc", "where": {"and": [[["meta", "size"], ">=", 2], [["meta", "tags"], "overlaps", ["t0", "new"]]]},
		"order": [["due", "desc", "nulls last"]], "start": {"due": "2026-02-16"}, "limit": 4}`, nil)
	const sql = `SELECT * FROM doc WHERE readers @> '{1}' AND meta->'size' >= '2' AND meta->'tags' ?| '{t0,new}'
		AND (due <= '2026-02-16' OR due IS NULL) ORDER BY due DESC NULLS LAST, id LIMIT 4`
	u.agree(q, sql)
	u.save(client.Update("doc", client.Values{"id": 1, "meta": json.RawMessage(`{"size": 2.5e1, "tags": ["new"]}`)}))
	u.agree(q, sql)
	w.exec(`UPDATE doc SET readers = '{1}' WHERE id = 42; UPDATE doc SET meta = meta || '{"locked": true}' WHERE id = 22`)
	u.agree(q, sql)
	u.refuse(protocol.Forbidden, "", client.Update("doc", client.Values{"id": 22, "due": nil}))
}

func TestMoneyAndSingleBytesAreTestedForEqualityInQueriesAndRules(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE fare (id int PRIMARY KEY, price money, class "char");
			INSERT INTO fare VALUES (1, 1200, 'a'), (2, 1200, '\351'), (3, 5, 'a'), (4, -5, 'x')`,
		config: `{"tables": {"fare": {}}, "rules": {"fare": {"read": ["class", "!=", "x"], "update": {"columns": ["price"]},
			"insert": {"columns": "all"}, "write": {"and": [["class", "in", ["\\351", "b"]], ["price", "!=", "$0.00"]]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	q := u.complete(`{"from": "fare", "where": ["price", "in", ["$1,200.00", "-$5.00"]]}`, nil)
	const sql = `SELECT id, price::text, class::text FROM fare WHERE price IN ('1200', '-5') AND class <> 'x' ORDER BY id`
	u.agree(q, sql)
	u.save(client.Update("fare", client.Values{"id": 2, "price": "-5"}))
	w.exec("UPDATE fare SET price = 1200 WHERE id = 3")
	u.agree(q, sql)
	u.refuse(protocol.Forbidden, "", client.Update("fare", client.Values{"id": 1, "price": "1"}))
	u.refuse(protocol.Forbidden, "", client.Update("fare", client.Values{"id": 2, "price": "0"}))
}

func TestARangeInsideJSONGetsAnIndexThatFollowsCommitsAndARestart(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE doc (id int PRIMARY KEY, meta jsonb);
			INSERT INTO doc SELECT n, jsonb_build_object('size', CASE n % 10 WHEN 0 THEN to_jsonb(n::text) ELSE to_jsonb(n / 4.0 - 99) END)
			FROM generate_series(1, 40000) n`,
		config: `{"tables": {"doc": {}}, "rules": {"doc": {"read": true}}, "grace_s": 0}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	const (
		small = `{"from": "doc", "select": [], "where": [["meta", "size"], "<=", %d], "order": [["id", "desc"]], "limit": 20}`
		sql   = `SELECT id FROM doc WHERE jsonb_typeof(meta->'size') = 'number' AND meta->'size' <= '%d' ORDER BY id DESC LIMIT 20`
	)
	usesIndex := func() bool { return strings.Contains(w.explained(fmt.Sprintf(small, -97)), "index (meta.size)") }
	open := func(most int) *client.Query {
		return u.complete(fmt.Sprintf(small, most), nil)
	}
	for most := -99; most < -90; most++ {
		u.agree(open(most), fmt.Sprintf(sql, most))
	}
	w.until("the node has built the index", usesIndex)
	q := open(-90)
	w.exec(`UPDATE doc SET meta = '{"size": -90}' WHERE id = 30000; UPDATE doc SET meta = '{"size": "-95"}' WHERE id = 35`)
	u.agree(q, fmt.Sprintf(sql, -90))
	u.agree(open(-89), fmt.Sprintf(sql, -89))
	w.Nodes[0].Kill()
	w.exec(`UPDATE doc SET meta = '{"size": -1e30}' WHERE id = 20000`)
	w.restart(w.Nodes[0])
	u.agree(q, fmt.Sprintf(sql, -90))
}

func TestANullInAnArrayIsSavedAsOneWhateverTheDatabaseSets(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl:    `CREATE TABLE post (id int PRIMARY KEY, tags text[]); ALTER DATABASE app SET array_nulls = off`,
		config: `{"tables": {"post": {}}, "rules": {"post": {"read": true, "insert": {"after": true, "columns": ["tags"]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.save(client.Insert("post", client.Values{"id": 1, "tags": []any{nil, "NULL"}}))
	u.agree(u.open(`{"from": "post"}`, nil), "SELECT 1 AS id, ARRAY[NULL, 'NULL'] AS tags")
}
