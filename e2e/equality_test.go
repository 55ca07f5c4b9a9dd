package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/protocol"
)

const notBanned = `{"not": {"exists": {"from": "ban", "where": ["email", "=", {"auth": "email"}]}}}`

var mailingList = app{
	ddl: `
CREATE EXTENSION citext;
CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE person (email citext PRIMARY KEY, handle text COLLATE loose, nick text, score real);
CREATE INDEX ON person (nick);
CREATE TABLE post (id int PRIMARY KEY, author citext REFERENCES person);
CREATE TABLE ban (email citext PRIMARY KEY);
INSERT INTO person VALUES ('Ann@Example.com', 'Ann', 'Annie', 0.1), ('bob@example.com', 'Bob', 'bobby', 2);
INSERT INTO post VALUES (1, 'ann@example.COM'), (2, 'BOB@example.com');`,
	config: `{"tables": {"person": {}, "post": {}, "ban": {}}, "rules": {
		"person": {"read": true, ` + allColumns + `, "write": ["email", "=", {"auth": "email"}]},
		"post": {"read": ` + notBanned + `, ` + allColumns + `, "write": ` + notBanned + `}}}`,
}

func (w *world) connectByEmail(email string) *user {
	claims := query.Values{"email": []byte(`"` + email + `"`)}
	return w.connect(1, client.Options{Token: client.StaticToken(sign(1, time.Hour, claims))})
}

func TestCitextIgnoresCaseInFiltersJoinsKeysAndRules(t *testing.T) {
	t.Parallel()
	w := start(t, mailingList, devcluster.Options{})
	u := w.connectByEmail("ann@example.com")
	me := u.complete(`{"from": "person", "where": ["email", "=", {"auth": "email"}]}`, nil)
	posts := u.complete(`{"from": "post", "where": {"exists": {"from": "person", "on": {"email": "author"}}}}`, nil)
	const ann = "SELECT * FROM person WHERE email = 'ann@example.com'"
	u.agree(me, ann)
	u.agree(posts, "SELECT * FROM post ORDER BY id")
	if score := me.Result().Rows[0].Get("score"); score != 0.1 {
		t.Errorf("the real 0.1 reads as %v", score)
	}

	u.save(client.Update("person", client.Values{"email": "ANN@EXAMPLE.COM", "score": 3}))
	u.agree(me, ann+" AND score = 3")
	w.exec("UPDATE person SET email = 'aNN@example.com' WHERE score = 3") // the same key, spelled otherwise
	u.agree(me, ann)
	u.agree(posts, "SELECT * FROM post ORDER BY id")

	w.exec("INSERT INTO ban VALUES ('Ann@Example.com')")
	u.agree(posts, "SELECT * FROM post WHERE false")
	if err := u.write(client.Insert("post", client.Values{"id": 3})).Wait(w.ctx()); codeOf(err) != protocol.Forbidden {
		t.Errorf("a banned user's write has the outcome %v", err)
	}
}

func TestEqualityFollowsAColumnThroughMigrations(t *testing.T) {
	t.Parallel()
	w := start(t, mailingList.inPostgresOrder(), devcluster.Options{})
	u := w.connectByEmail("ann@example.com")
	refusal := func(q *client.Query) string {
		u.await("the query is refused", func(s *client.Snapshot) bool { return s.Results[q.ID()].State == client.Refused })
		return q.Result().Reason.Error()
	}
	reason := refusal(u.open(`{"from": "person", "where": ["handle", "=", "ann"]}`, nil))
	if !strings.Contains(reason, `person.handle is compared by the collation "loose"`) {
		t.Errorf("a test under a nondeterministic collation is refused with %q", reason)
	}
	byHandle := u.open(`{"from": "person", "order": [["handle", "desc"]]}`, nil)
	u.refused(byHandle, protocol.BadQuery, "text_order")
	w.apply(mailingList)
	w.settled()
	byHandle = u.complete(`{"from": "person", "order": [["handle", "desc"]], "limit": 9}`, nil)
	u.agree(byHandle, "SELECT * FROM person ORDER BY handle DESC")

	// Neither of these rewrites the table, and yet each changes what = means.
	const annie = `{"from": "person", "where": ["nick", "=", "ANNIE"]}`
	q := u.complete(annie, nil)
	u.agree(q, "SELECT * FROM person WHERE false")
	w.exec("ALTER TABLE person ALTER nick TYPE citext")
	u.agree(q, "SELECT * FROM person WHERE nick = 'ANNIE'")
	w.exec("ALTER TABLE person ALTER nick TYPE text")
	u.agree(q, "SELECT * FROM person WHERE false")
	w.exec("ALTER TABLE person ALTER nick TYPE text COLLATE loose")
	u.refused(q, protocol.BadQuery, "loose") // once the column has been filled in its new order
}

// Unicode 16 brought U+0897, a mark, so it depends on Postgres's ICU whether the Σ before it ends its word.
const rareSigmas = `CREATE EXTENSION citext; CREATE TABLE tag (id int PRIMARY KEY, name citext);
	INSERT INTO tag VALUES (1, U&'AΣ\0897b'), (2, lower(U&'AΣ\0897b')), (3, 'ΟΔΟΣ')`

func TestCitextWithASigmaBesideARareCharacterIsComparedAsInPostgres(t *testing.T) {
	t.Parallel()
	u := start(t, openTables(rareSigmas, "tag"), devcluster.Options{}).connect(1, client.Options{})
	for test, sql := range map[string]string{
		`["name", "=", "AΣ\u0897b"]`:         `name = U&'AΣ\0897b'`,
		`["name", "!=", "aς\u0897b"]`:        `name != U&'aς\0897b'`,
		`["name", "in", ["x", "aσ\u0897b"]]`: `name IN ('x', U&'aσ\0897b')`,
		`["name", "like", "aς%"]`:            `name LIKE 'aς%'`,
		`["name", "ilike", "aσ%"]`:           `name ILIKE 'aσ%'`,

		`{"exists": {"from": "tag", "on": {"name": "name"}, "where": ["id", "=", 2]}}`: `name IN (SELECT name FROM tag WHERE id = 2)`,
	} {
		u.agree(u.open(`{"from": "tag", "where": `+test+`}`, nil), "SELECT * FROM tag WHERE "+sql+" ORDER BY id")
	}
	u.agree(u.open(`{"from": "tag", "where": ["name", "=", "οδος"]}`, nil), "SELECT * FROM tag WHERE name = 'οδος'")
}
