package write

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

const listDDL = `
CREATE TABLE list (id int8 PRIMARY KEY);
CREATE TABLE item (id int8 PRIMARY KEY, list int8 REFERENCES list ON DELETE CASCADE, author int8);
INSERT INTO list SELECT generate_series(1, 9);
INSERT INTO item SELECT id, id, 1 FROM list`

func itemTable() *row.Table { return table("item", 1, "id int8", "list int8", "author int8") }

// listSchema lets anybody write the lists and the events.
func listSchema(itemRules string, items ...*row.Table) *row.Schema {
	s := row.NewSchema(append([]*row.Table{row.Ledger(), table("list", 1, "id int8"), table("event", 1, "id int8", "n int8")}, items...))
	open := `{` + allColumns + `, "write": true}`
	s.Rules = json.RawMessage(`{"list": ` + open + `, "event": ` + open + `, "item": {` + allColumns + `, ` + itemRules + `}}`)
	return s
}

// deleteUnder deletes a row under one schema, or under the next once the write has been turned back twice.
func (f *fixture) deleteUnder(first, next *row.Schema, table string, id int) (waited, saved bool) {
	w, client := f.node(Config{}), fmt.Sprint(table, id)
	p := pending{write: ops(1, fmt.Sprintf(`{"delete": %q, "row": {"id": %d}}`, table, id)), claims: personOne}
	p.schema = func() *row.Schema {
		if w.retried.Load() < 2 {
			return first
		}
		return next
	}
	if refusal := w.settle(f.Context(), ticket{Client: client, Issued: time.Now(), ID: 1}, p); refusal != nil {
		f.Fatal(refusal)
	}
	return w.retried.Load() >= 2, f.value(fmt.Sprintf("SELECT id FROM %s WHERE id = %d", table, id)) == ""
}

func TestABackfillRejectsNoDelete(t *testing.T) {
	f := newFixture(t, listDDL)
	shadow := itemTable()
	shadow.Hidden = true
	for i, served := range []*row.Table{table("item", 1, "id int8", "list int8"), row.Vacancy()} {
		schema := listSchema(`"write": `+isAuthor, served, shadow)
		for j, table := range []string{"item", "list"} {
			if _, saved := f.deleteUnder(schema, schema, table, 1+2*i+j); !saved {
				t.Errorf("a delete from %s was rejected while the served table was %q", table, served.Name)
			}
		}
	}
}

func TestATablesOwnDeleteRuleLetsNoCascadePastABrokenRule(t *testing.T) {
	f := newFixture(t, listDDL)
	reading := func(column string) *row.Schema {
		s := listSchema(`"write": true`, itemTable())
		s.Rules = json.RawMessage(`{"list": {` + allColumns + `, "write": true}, "item": {"read": ["` + column + `", "=", 1],
			"write": true, "insert": {"columns": ["list"]}, "update": false, "delete": ["list", "=", 2]}}`)
		return s
	}
	broken, mended := reading("owner"), reading("author")
	if waited, saved := f.deleteUnder(broken, mended, "list", 1); !waited || saved {
		t.Errorf("a cascade that would reset the author: waited %v, saved %v", waited, saved)
	}
	if waited, saved := f.deleteUnder(broken, mended, "item", 2); !waited || !saved {
		t.Errorf("a delete that the table's own rule allows: waited %v, saved %v", waited, saved)
	}
}

func TestADeleteThatCascadesIntoAClosedTableWaits(t *testing.T) {
	f := newFixture(t, listDDL, "INSERT INTO event SELECT id FROM list")
	keyless := listSchema(`"write": true`)
	keyless.Lacks = map[string]row.Absence{"item": {Reason: "it has no key", Passing: true}}
	mended, denied := listSchema(`"write": `+isAuthor, itemTable()), listSchema(`"write": false`, itemTable())
	broken := listSchema(`"write": ["owner", "=", {"auth": "sub"}]`, itemTable())
	for i, closed := range []*row.Schema{
		broken, keyless,
		listSchema(`"write": true, "read": ["owner", "=", 1]`, itemTable()), // a cascade may reset what that was meant to read
	} {
		if waited, saved := f.deleteUnder(closed, mended, "list", 1+i); !waited || !saved {
			t.Errorf("schema %d, then a rule that allows it: waited %v, saved %v", i, waited, saved)
		}
		if waited, saved := f.deleteUnder(closed, denied, "list", 4+i); !waited || saved {
			t.Errorf("schema %d, then a rule that denies it: waited %v, saved %v", i, waited, saved)
		}
		if waited, saved := f.deleteUnder(closed, mended, "event", 1+i); waited || !saved {
			t.Errorf("schema %d, with no cascade: waited %v, saved %v", i, waited, saved)
		}
	}

	f.exec("CREATE TABLE audit (item int8 REFERENCES item ON DELETE CASCADE)")
	if waited, saved := f.deleteUnder(broken, mended, "list", 7); waited || saved {
		t.Errorf("a cascade that goes on into an unsynced table: waited %v, saved %v", waited, saved)
	}
}
