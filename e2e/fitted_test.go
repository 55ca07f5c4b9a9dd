package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAPendingValueIsTheOneThatPostgresStores(t *testing.T) {
	t.Parallel()
	var cases struct {
		Types   string
		Columns []struct {
			Type   string
			Values []any
		}
	}
	text, _ := os.ReadFile("../testdata/fitted.json")
	if err := json.Unmarshal(text, &cases); err != nil {
		t.Fatal(err)
	}
	ddl := cases.Types + "; CREATE TABLE t (id int PRIMARY KEY, fee numeric(9,2) DEFAULT 0.995"
	for i, column := range cases.Columns {
		ddl += fmt.Sprintf(", c%d %s", i, column.Type)
	}
	w := start(t, openTables(ddl+")", "t"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	all, id := u.complete(`{"from": "t", "where": ["fee", "=", "1"]}`, nil), 0
	for i, column := range cases.Columns {
		name := fmt.Sprint("c", i)
		shown := func() string {
			r := all.Result()
			if r.State != client.Complete || len(r.Rows) != id {
				t.Fatalf("%v %s", r.State, show(r))
			}
			return fmt.Sprint(r.Rows[id-1].Get(name))
		}
		for _, value := range column.Values {
			id++
			write := u.write(client.Insert("t", client.Values{"id": id, name: value}))
			pending := shown()
			if w.must(write.Wait(w.ctx())); pending != shown() {
				t.Errorf("%v as %s showed as %s, and then as %s", value, column.Type, pending, shown())
			}
		}
	}
}
