package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

type fittedCases struct {
	Types   string
	Columns []struct {
		Type   string
		Values []any
	}
	Respelled []struct{ Type, Written, Printed string }
}

func readFitted(t *testing.T) (cases fittedCases) {
	text, _ := os.ReadFile("../testdata/fitted.json")
	if err := json.Unmarshal(text, &cases); err != nil {
		t.Fatal(err)
	}
	return cases
}

func TestAnAnswerThatTurnsOnAPendingSpellingIsPartial(t *testing.T) {
	t.Parallel()
	cases, ddl := readFitted(t).Respelled, "CREATE TABLE t (id int PRIMARY KEY"
	for i, c := range cases {
		ddl += fmt.Sprintf(", c%d %s", i, c.Type)
	}
	w := start(t, openTables(ddl+")", "t"), devcluster.Options{})
	u := w.connect(1, client.Options{})
	all := u.complete(`{"from": "t"}`, nil)
	for i, c := range cases {
		name := fmt.Sprint("c", i)
		found := u.complete(fmt.Sprintf(`{"from": "t", "where": [%q, "=", %q]}`, name, c.Printed), nil)
		write := u.write(client.Insert("t", client.Values{"id": i, name: c.Written}))
		if r := found.Result(); all.Result().State != client.Complete || r.State == client.Complete && len(r.Rows) != 1 {
			t.Errorf("%s left the table %v, and its test %v %s", c.Type, all.Result().State, r.State, show(r))
		}
		if w.must(write.Wait(w.ctx())); found.Result().State != client.Complete || len(found.Result().Rows) != 1 {
			t.Errorf("%s was saved as %v %s", c.Type, found.Result().State, show(found.Result()))
		}
	}
}

func TestAPendingValueIsTheOneThatPostgresStores(t *testing.T) {
	t.Parallel()
	cases := readFitted(t)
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
