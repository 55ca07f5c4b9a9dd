package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/protocol"
)

// The collation unpunctuated ignores spaces and punctuation, much as the C library's en_US.UTF-8 does.
var bands = app{
	ddl: `
CREATE COLLATION unpunctuated (provider = icu, locale = 'en-US-u-ka-shifted');
CREATE TABLE band (code text COLLATE "sv-SE-x-icu" PRIMARY KEY, n int, plain text COLLATE "C", english text,
  swedish text COLLATE "sv-SE-x-icu", unpunctuated text COLLATE unpunctuated);
INSERT INTO band SELECT n, length(n) % 2, n, n, n, n
FROM unnest(ARRAY['A Cor Do Som', 'Aaron', 'Åberg', 'Berg', 'eels', 'Östlund', 'Zorn']) n;`,
	config: `{"tables": {"band": {}}, "rules": {"band": {"read": true}}}`,
}

func (a app) inPostgresOrder() app { return a.with("text_order", `"postgres"`) }

// usesOfOrder has the queries that depend on the order of the column %[1]s, each with its SQL under the collation %[2]s.
var usesOfOrder = [][2]string{
	{`{"from": "band", "order": [["%[1]s", "asc"]], "limit": 3}`, `SELECT * FROM band ORDER BY %s COLLATE %s LIMIT 3`},
	{`{"from": "band", "where": ["%[1]s", "<", "B"], "order": [["plain", "asc"]]}`,
		`SELECT * FROM band WHERE %s < 'B' COLLATE %s ORDER BY plain`},
	{`{"from": "band", "order": [["%[1]s", "desc"]], "after": {"%[1]s": "P"}}`,
		`SELECT * FROM band WHERE %s < 'P' COLLATE %s ORDER BY %[1]s COLLATE %[2]s DESC`},
	{`{"from": "band", "aggregate": ["max", "%[1]s"]}`, `SELECT max(%s COLLATE %s) FROM band`},
}

func TestAnOrderOfTextIsPostgresOwnOrRefusedOrAskedFor(t *testing.T) {
	t.Parallel()
	w := start(t, bands.inPostgresOrder(), devcluster.Options{})
	agreeAs := func(column, collation string) {
		u := w.connect(1, client.Options{})
		for _, use := range usesOfOrder {
			u.agree(u.open(fmt.Sprintf(use[0], column), nil), fmt.Sprintf(use[1], column, collation))
		}
	}
	refuses := func(column string) {
		u := w.connect(1, client.Options{})
		for _, use := range usesOfOrder {
			u.refused(u.open(fmt.Sprintf(use[0], column), nil), protocol.BadQuery, `set "text_order": "levada"`)
		}
	}
	agreeAs("plain", `"C"`)
	for _, column := range []string{"code", "english", "swedish", "unpunctuated"} {
		refuses(column)
	}

	w.apply(bands)
	w.settled()
	agreeAs("swedish", `"und-x-icu"`)
	inBytes := bands
	inBytes.config = strings.Replace(bands.config, `"band": {}`, `"band": {"byte_order": ["unpunctuated"]}`, 1)
	w.apply(inBytes)
	agreeAs("unpunctuated", `"C"`)

	// A query that is open loses its answer when the setting goes, or when its column gets another collation.
	u := w.connect(2, client.Options{})
	swedish := u.complete(fmt.Sprintf(usesOfOrder[0][0], "swedish"), nil)
	plain := u.complete(fmt.Sprintf(usesOfOrder[0][0], "plain"), nil)
	w.apply(inBytes.inPostgresOrder())
	u.refused(swedish, protocol.BadQuery, `"sv-SE"`)
	agreeAs("unpunctuated", `"C"`)
	w.exec(`ALTER TABLE band ALTER plain TYPE text COLLATE "da-x-icu"`)
	u.refused(plain, protocol.BadQuery, `"da"`)
}

func TestTextWhoseOrderIsRefusedIsStillTestedGroupedAndPagedThrough(t *testing.T) {
	t.Parallel()
	w := start(t, bands.inPostgresOrder(), devcluster.Options{})
	u := w.connect(1, client.Options{})
	const byKey = `code COLLATE "und-x-icu"`
	for text, sql := range map[string]string{
		`"where": ["swedish", "=", "Zorn"]`:         "* FROM band WHERE swedish = 'Zorn'",
		`"where": ["swedish", "like", "A%"]`:        "* FROM band WHERE swedish LIKE 'A%' ORDER BY " + byKey,
		`"aggregate": ["count"], "group": ["code"]`: "code, count(*) FROM band GROUP BY code ORDER BY " + byKey,
		`"order": [["n", "asc"]], "limit": 5`:       "* FROM band ORDER BY n, " + byKey + " LIMIT 5",
		`"order": [["n", "asc"]], "after": {"n": 0, "code": "Berg"}`: "* FROM band WHERE (n, " + byKey +
			") > (0, 'Berg') ORDER BY n, " + byKey,
		`"order": [["n", "asc"]], "through": {"n": 1, "code": "B"}`: "" +
			"* FROM band WHERE (n, " + byKey + ") <= (1, 'B') ORDER BY n, " + byKey,
	} {
		u.agree(u.open(`{"from": "band", `+text+`}`, nil), "SELECT "+sql)
	}
	for _, text := range []string{`"after": {"code": "B"}`, `"where": ["code", "<=", "B"]`,
		`"where": {"or": [["n", "is not", 1], ["swedish", "<=", "B"]]}`,
		`"where": {"or": [["n", "is not", null], ["code", "<=", "B"]]}`,
		`"order": [["plain", "asc"]], "where": {"or": [["n", "is not", 1], ["code", "<=", "B"]]}`,
		`"order": [["n", "asc"]], "where": {"or": [["n", "is not", 1], {"exists": {"from": "band", "where": ["code", "<=", "B"]}}]}`,
		`"order": [["n", "asc"]], "where": {"and": [["n", "<=", 1], {"or": [["n", "is not", 1], ["code", "<=", "B"]]}]}`,
		`"order": [["n", "asc"]], "where": {"or": [["n", "is not", 1], ["code", "<=", "B"]]}`,
		`"order": [["n", "asc"]], "where": {"and": [["n", "<=", 2], {"or": [["n", "is not", 1], ["code", "<=", "B"]]}]}`,
	} {
		u.refused(u.open(`{"from": "band", `+text+`}`, nil), protocol.BadQuery, "text_order")
	}
}

func TestARuleOrADeclarationCannotDependOnAnOrderThatIsRefused(t *testing.T) {
	t.Parallel()
	w := start(t, bands.inPostgresOrder(), devcluster.Options{})
	w.apply(bands.inPostgresOrder().with("queries", `{"all": {"from": "band", "order": [["n", "asc"]], "limit": 2, "paged": true}}`))
	refuses := func(a app, remedy string) {
		t.Helper()
		if err := w.Apply(w.ctx(), a.configText()); err == nil || !strings.Contains(err.Error(), remedy) {
			t.Errorf("applying %s gave %v", a.config, err)
		}
	}
	sorted := bands.with("queries", `{"all": {"from": "band", "order": [["english", "asc"]]}}`)
	refuses(sorted.inPostgresOrder(), "text_order")
	w.apply(sorted)

	for _, rule := range []string{
		`"read": ["english", "<", "B"]`,
		`"read": true, "delete": {"not": ["english", ">=", {"auth": "sub"}]}`,
		`"read": {"exists": {"from": "band", "order": [["english", "asc"]], "after": {"english": "B"}}}`,
	} {
		ranged := bands
		ranged.config = strings.Replace(ranged.config, `"read": true`, rule, 1)
		refuses(ranged, "byte_order")
		ranged.config = strings.Replace(ranged.config, `"band": {}`, `"band": {"byte_order": ["english"]}`, 1)
		w.apply(ranged)
	}
}

// In WIN1252 the euro sign comes before é, and in UTF-8 after it.
func TestARangeOfBytesInARuleMeansTheSameForReadsAndWritesInAnyEncoding(t *testing.T) {
	t.Parallel()
	w := startInDatabase(t, app{
		ddl: `CREATE TABLE sign (id int PRIMARY KEY, name text, doc jsonb)`,
		config: `{"tables": {"sign": {}}, "rules": {"sign": {"read": ["name", ">", "é"],
			"insert": {"after": {"and": [["name", ">", "é"], [["doc", "a"], ">", "é"]]}, "columns": "all"}}}}`,
	}, "", "LOCALE_PROVIDER libc LOCALE 'C' ENCODING 'WIN1252'", true)
	u := w.connect(1, client.Options{})
	u.save(client.Insert("sign", client.Values{"id": 1, "name": "€", "doc": map[string]string{"a": "€"}}))
	u.agree(u.open(`{"from": "sign", "select": ["id"]}`, nil), "SELECT id FROM sign")
}

func TestIlikeGoesByTheColumnsCollation(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `
CREATE EXTENSION citext;
CREATE TABLE word (id serial PRIMARY KEY, bytes text COLLATE "C", simple text COLLATE "C.utf8", icu text, padded char(9),
  folded citext, doc jsonb, turkish text COLLATE "tr-TR-x-icu", torn citext COLLATE "C");
INSERT INTO word (bytes, simple, icu, padded, folded, doc, turkish, torn) SELECT w, w, w, w, w, jsonb_build_object('a', w), w, w
FROM unnest(ARRAY['Crash', 'école', 'ÉCOLE', 'ΟΔΟΣ', 'οδος', 'οδοσ', 'İstanbul', 'istanbul', 'ISPARTA', 'ısparta']) w;
CREATE TABLE road (id int PRIMARY KEY, name text);`,
		config: `{"tables": {"word": {}, "road": {}}, "rules": {"word": {"read": true},
			"road": {"read": ["name", "ilike", "οδος"], "insert": {"after": ["name", "ilike", "οδος"], "columns": ["name"]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	const all = "SELECT id, bytes, simple, icu, padded::text, folded, doc, turkish, torn FROM word WHERE "
	for subject, sql := range map[string]string{`"bytes"`: "bytes", `"simple"`: "simple", `"icu"`: "icu",
		`"padded"`: "padded", `"folded"`: "folded", `["doc", "a"]`: "doc ->> 'a'"} {
		for _, pattern := range []string{"crash%", "école%", "οδος%", "ΟΔΟΣ", "%σ%", "istanbul%", "İ%", "i_stanbul%", "ısparta"} {
			q := u.open(fmt.Sprintf(`{"from": "word", "where": [%s, "ilike", %q]}`, subject, pattern), nil)
			u.agree(q, all+sql+" ILIKE '"+pattern+"' ORDER BY id")
		}
	}
	for _, test := range []string{`"turkish", "ilike"`, `"torn", "like"`} {
		u.refused(u.open(`{"from": "word", "where": [`+test+`, "ısparta"]}`, nil), protocol.BadQuery, "lower(...)")
	}
	u.agree(u.open(`{"from": "word", "where": ["turkish", "like", "ı%"]}`, nil), all+"turkish LIKE 'ı%'")

	u.save(client.Insert("road", client.Values{"id": 1, "name": "ΟΔΟΣ"}))
	u.refuse(protocol.Forbidden, "", client.Insert("road", client.Values{"id": 2, "name": "οδοσ"}))
	u.agree(u.open(`{"from": "road"}`, nil), "SELECT * FROM road")
}

func TestInitLetsANewUserSortTextOfAnyCollation(t *testing.T) {
	a := newCheckout(t)
	url := pgtest.Server(t, localpg.Options{}).URL("postgres")
	pgtest.Exec(t, url, bands.ddl)
	a.write(".env", fmt.Sprintf("DATABASE_URL=%q\n", url))
	a.run("levada init").want(0, `"text_order": "levada"`, "apple, Banana")
	a.edit("levada/rules.ts", "read: false", "read: true")
	a.dev("")
	a.sees(`'{"from": "band", "order": [["swedish", "desc"]], "limit": 1}'`, "Zorn")
}

// A query's own test can stand in for a joined table's rule only if the two columns lowercase alike.
func TestAnIlikeOfAnotherCollationDoesNotLiftARule(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE word (icu text PRIMARY KEY); CREATE TABLE twin (bytes text COLLATE "C" PRIMARY KEY);
			INSERT INTO word VALUES ('école'), ('ÉCOLE'); INSERT INTO twin TABLE word`,
		config: `{"tables": {"word": {}, "twin": {}}, "rules": {"word": {"read": true},
			"twin": {"read": {"or": [["bytes", "ilike", "école"], {"exists": {"from": "word", "where": ["icu", "=", "all"]}}]}}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	u.agree(u.complete(`{"from": "word", "where": ["icu", "ilike", "école"], "related": {"twins": {"from": "twin", "on": {"bytes": "icu"}}}}`, nil),
		`SELECT icu, array(SELECT twin FROM twin WHERE bytes = icu AND bytes ILIKE 'école') AS twins FROM word ORDER BY icu`)
}

// initdb makes such a database under the locale C, unless it is given an encoding.
func TestAPatternCountsBytesInADatabaseWithoutAnEncoding(t *testing.T) {
	t.Parallel()
	w := startInDatabase(t, openTables(`CREATE TABLE word (id serial PRIMARY KEY, plain text, padded char(6), doc jsonb);
		INSERT INTO word (plain, padded, doc) SELECT w, w, jsonb_build_object('a', w)
		FROM unnest(ARRAY['cafe', 'café', 'CAFÉ', 'Café', 'cafés']) w`, "word"),
		"", "LOCALE_PROVIDER libc LOCALE 'C' ENCODING 'SQL_ASCII'", true)
	u := w.connect(1, client.Options{})
	for subject, sql := range map[string]string{`"plain"`: "plain", `"padded"`: "padded", `["doc", "a"]`: "doc ->> 'a'"} {
		for _, test := range []string{"like", "ilike"} {
			for _, pattern := range []string{"caf_", "caf__", "café%", "café ", "______"} {
				u.agree(u.open(fmt.Sprintf(`{"from": "word", "where": [%s, %q, %q], "select": ["id"]}`, subject, test, pattern), nil),
					fmt.Sprintf("SELECT id FROM word WHERE %s %s '%s' ORDER BY id", sql, test, pattern))
			}
		}
	}
}
