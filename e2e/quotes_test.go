package e2e

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// A Postgres has one ICU, so the test stands in for an upgrade of that by replacing the function that asks it.
func TestAnOpenListFollowsICUWhenThatMovesTheCurlyQuotes(t *testing.T) {
	t.Parallel()
	w := start(t, app{
		ddl: `CREATE TABLE guest (id int PRIMARY KEY, name text COLLATE "und-x-icu"); CREATE INDEX ON guest (name);
			INSERT INTO guest VALUES (1, 'O’Brien'), (2, 'O''Neil'), (3, 'Zhu')`,
		config: `{"tables": {"guest": {}}, "rules": {"guest": {"read": true}}}`,
	}, devcluster.Options{})
	u := w.connect(1, client.Options{})
	q := u.complete(`{"from": "guest", "order": [["name", "asc"]], "limit": 1}`, nil)
	first := func() (id string) {
		for _, row := range q.Result().Rows {
			id = fmt.Sprint(row.Get("id"))
		}
		return id
	}
	before := w.value("(SELECT id FROM guest ORDER BY name LIMIT 1)")
	if first() != before {
		t.Fatalf("the list starts with %s, and in Postgres with %s", first(), before)
	}
	w.exec(fmt.Sprintf("CREATE OR REPLACE FUNCTION levada.quotes_apart() RETURNS boolean RETURN %t", before == "1"))
	w.until("the other name is first", func() bool { return first() == map[string]string{"1": "2", "2": "1"}[before] })
}
