package write

import (
	"testing"
	"time"
)

// To plan a query of either table, Postgres parses the body of norm, as it would for an index on it.
func TestATableWhoseFunctionsNeedTheAppsPathIsWritten(t *testing.T) {
	f := newFixture(t, `
		CREATE FUNCTION helper(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
		CREATE FUNCTION norm(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT helper($1)';
		CREATE STATISTICS of_doc ON (norm(title)), id FROM doc;
		CREATE STATISTICS of_member ON (norm(person::text)), team FROM member`)
	w := f.node(Config{})
	f.settle(w, "a", time.Now(), ops(1, `{"insert": "doc", "row": {"id": 3, "team": 1, "title": "new"}}`))
	f.settle(w, "a", time.Now(), ops(2, `{"update": "doc", "row": {"id": 3, "title": "newer"}}`))
	f.settle(w, "a", time.Now(), ops(3, `{"insert": "member", "row": {"team": 1, "person": 3}}`))
	f.want("SELECT rejected FROM levada.ledger", "[]")
	f.want("SELECT title FROM doc WHERE id = 3", "newer")

	f.exec("BEGIN; SELECT levada.look_back()")
	f.want("SELECT count(*) FROM doc WHERE levada.was_there('doc', tableoid, ctid)", "3")
}
