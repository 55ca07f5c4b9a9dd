package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// saveBack starts a table v, and returns a user and all the values of the first row as the user has read them.
func saveBack(t *testing.T, ddl string) (*user, client.Values) {
	w := start(t, app{ddl, `{"tables": {"v": {}}, "rules": {"v": {"read": true, "write": true, ` + allColumns + `}}}`},
		devcluster.Options{})
	u := w.connect(1, client.Options{})
	result, err := u.open(`{"from": "v"}`, nil).Complete(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	values := client.Values{}
	for _, name := range result.Rows[0].Columns() {
		values[name] = result.Rows[0].Get(name)
	}
	return u, values
}

func TestARowWithAnIdentityOutsideItsKeyCanBeSavedBack(t *testing.T) {
	t.Parallel()
	u, values := saveBack(t, `CREATE TABLE v (id int PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY, title text);
		INSERT INTO v (id) VALUES (1)`)
	for _, op := range []func(string, client.Values) client.Op{client.Update, client.Upsert} {
		values["title"] = "new"
		u.save(op("v", values))
		u.refuse(protocol.BadWrite, "is generated", op("v", client.Values{"id": 1, "number": 2}))
	}
	u.refuse(protocol.BadWrite, "is generated", client.Upsert("v", client.Values{"id": 2, "number": 1 << 30}))
	u.agree(u.open(`{"from": "v"}`, nil), "SELECT 1 AS id, 1 AS number, 'new' AS title")
}

func TestARowWithDatesAndFarTimesCanBeSavedBack(t *testing.T) {
	t.Parallel()
	u, values := saveBack(t, `CREATE TABLE v (id int PRIMARY KEY, d date, ds date[], early timestamptz, late timestamp);
		INSERT INTO v VALUES (1, '2026-01-31', '{0044-03-15 BC,12345-01-01}', '0044-03-15 12:00:00.5Z BC', '12345-01-01 01:02:03')`)
	values["id"] = 2
	u.save(client.Insert("v", values))
	u.agree(u.open(`{"from": "v", "where": ["d", "=", "2026-01-31T00:00:00Z"], "select": ["id"]}`, nil),
		"SELECT id FROM v ORDER BY id")
	u.world.until("the copy is exact", func() bool {
		return u.world.value("SELECT count(DISTINCT (d, ds, early, late)) || '/' || count(*) FROM v") == "1/2"
	})
}
