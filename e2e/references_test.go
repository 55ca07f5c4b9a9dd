package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/protocol"
)

// referenceCase is of testdata/references.json. packages/client/test/references.test.ts describes that, and runs it too.
type referenceCase struct {
	Name, Parent, Child, Status string
	On                          json.RawMessage
	Write                       []protocol.Op
}

func referenceCases(t *testing.T) (app, []referenceCase) {
	var shared struct {
		SQL, Tables []string
		Cases       []referenceCase
	}
	if text, err := os.ReadFile("../testdata/references.json"); err != nil || json.Unmarshal(text, &shared) != nil {
		t.Fatal("the cases cannot be read", err)
	}
	return openTables(strings.Join(shared.SQL, "; "), shared.Tables...), shared.Cases
}

func spellRows(q *client.Query) string {
	text, _ := json.Marshal(q.Result().Rows)
	return string(text)
}

// check makes the write beside each kind of query over the relation.
func (c referenceCase) check(u *user, ops ...client.Op) {
	for _, op := range c.Write {
		ops = append(ops, client.RawOp(op))
	}
	key := map[bool]string{false: "id", true: "a"}[c.Parent == "pair"]
	u.world.exec(fmt.Sprintf("DELETE FROM %s WHERE %s = 9", c.Parent, key))
	u.world.must(u.CatchUp(u.world.ctx()))
	parents, child := fmt.Sprintf(`"from": %q`, c.Parent), fmt.Sprintf(`"from": %q, "on": %s`, c.Child, c.On)
	wanted := fmt.Sprintf(`[%q, "in", [9]]`, key)
	if c.Write != nil && c.Write[0].Insert == "" { // so that the device lacks the row that is replaced
		wanted = `["region", "=", 7]`
	} else if c.Write == nil {
		wanted = `true`
	}
	var open []*client.Query
	for _, form := range []string{
		`{%s, "where": %s, "related": {"more": {%s}}}`,
		`{%s, "where": %s, "related": {"more": {%s, "aggregate": ["count"]}}}`,
		`{%s, "where": {"and": [%s, {"exists": {%s}}]}}`,
		`{%s, "where": {"and": [%s, {"not": {"exists": {%s}}}]}}`,
	} {
		q := u.open(fmt.Sprintf(form, parents, wanted, child), nil)
		u.world.until("it is complete", func() bool { return q.Result().State == client.Complete })
		open = append(open, q)
	}
	guessed := make([]string, len(open))
	u.whilePending([]string{c.Parent}, ops, func() {
		for i, q := range open {
			if guessed[i] = spellRows(q); q.Result().State.String() != c.Status {
				u.world.Errorf("%s: query %d is %s, want %s", c.Name, i, q.Result().State, c.Status)
			}
		}
	})
	for i, q := range open {
		if saved := spellRows(q); c.Write != nil && c.Status == "complete" && saved != guessed[i] {
			u.world.Errorf("%s: query %d was %s, and is %s once the write is saved", c.Name, i, guessed[i], saved)
		}
		q.Close()
	}
}

func TestANewRowsRelationsAreKnownOnlyAlongAValidatedForeignKey(t *testing.T) {
	t.Parallel()
	tables, cases := referenceCases(t)
	w := start(t, tables, devcluster.Options{})
	for _, c := range cases {
		u := w.connect(1, client.Options{})
		c.check(u)
		u.Close()
	}
	insert, _ := client.InsertNew("made", "id", client.Values{})
	temporary := referenceCase{Name: "a temporary id", Parent: "made", Child: "loose", On: []byte(`{"x": "id"}`), Status: "complete"}
	temporary.check(w.connect(1, client.Options{}), insert)
}

func TestAConnectedClientFollowsAForeignKeyThroughMigrations(t *testing.T) {
	t.Parallel()
	tables, cases := referenceCases(t)
	for _, superuser := range []bool{true, false} {
		t.Run(fmt.Sprint("event triggers ", superuser), func(t *testing.T) {
			t.Parallel()
			w := startInDatabase(t, tables, "", "", superuser)
			u, c := w.connect(1, client.Options{}), cases[1]
			for _, step := range [][3]string{
				{"ALTER TABLE valid DROP CONSTRAINT valid_x_fkey, ADD FOREIGN KEY (x) REFERENCES shop NOT VALID", "valid", "partial"},
				{"ALTER TABLE valid VALIDATE CONSTRAINT valid_x_fkey", "valid", "complete"},
				{"ALTER TABLE shop DROP CONSTRAINT shop_region_id_key CASCADE", "regional", "partial"},
			} {
				w.exec(step[0])
				w.until("it is noted", func() bool {
					return w.value("SELECT note->'shape' = levada.table_shape(note->'wanted') FROM levada.synced WHERE name = $1", step[1]) == "true"
				})
				w.settled()
				c.Name, c.Child, c.Status = step[0], step[1], step[2]
				c.check(u)
			}
		})
	}
}
