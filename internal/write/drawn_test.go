package write

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestDefaultsAreJudgedWhereAnInsertCannotReturnThem(t *testing.T) {
	for name, obstacle := range map[string]string{
		"a RULE": "CREATE RULE ignore AS ON INSERT TO page WHERE NEW.name = '' DO INSTEAD NOTHING",
		"a truncating trigger": `CREATE FUNCTION empty() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN TRUNCATE crew; INSERT INTO crew VALUES (NEW.crew); RETURN NULL; END';
			CREATE TRIGGER empty AFTER INSERT ON page FOR EACH ROW EXECUTE FUNCTION empty()`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE crew (id int8 PRIMARY KEY); INSERT INTO crew VALUES (1);
				CREATE TABLE usual (crew int8, draws int); INSERT INTO usual VALUES (1, 0);
				CREATE FUNCTION usual_crew() RETURNS int8 LANGUAGE sql AS 'UPDATE usual SET draws = draws + 1 RETURNING crew';
				CREATE DOMAIN price AS numeric(4, 1) NOT NULL DEFAULT 1.26;
				CREATE TABLE page (id text PRIMARY KEY DEFAULT gen_random_uuid(), crew int8 DEFAULT usual_crew(), name text, cost price, gone text);`+obstacle)
			w := f.node(Config{})
			schema := row.NewSchema([]*row.Table{
				row.Ledger(), table("page", 1, "id text", "crew int8", "name text", "cost numeric", "gone text"), table("crew", 1, "id int8"),
			})
			schema.Rules = []byte(`{"page": {` + allColumns + `, "read": true, "write":
				{"and": [["cost", "=", "1.3"], ["gone", "is", null], {"exists": {"from": "crew", "on": {"id": "crew"}}}]}}}`)
			for i, c := range []struct {
				usual    int
				op, want string
			}{
				{1, `"insert": "page", "row": {"id": "a", "name": "keyed"}`, "saved"},
				{1, `"insert": "page", "row": {"name": "keyless"}`, "saved"},
				{1, `"upsert": "page", "row": {"id": "b", "name": "new"}`, "saved"},
				{2, `"upsert": "page", "row": {"id": "b", "name": "upserted"}`, "saved"},
				{2, `"insert": "page", "row": {"name": "strange"}`, "forbidden"},
				{2, `"upsert": "page", "row": {"id": "c", "name": "strange"}`, "forbidden"},
				{2, `"insert": "page", "row": {"id": "a", "name": "strange"}`, "forbidden"},
				{1, `"insert": "page", "row": {"id": "a", "name": "twice"}`, "constraint"},
			} {
				f.exec(fmt.Sprint("UPDATE usual SET crew = ", c.usual))
				id := uint64(i + 1)
				if _, ledger := f.send(w, schema, ops(id, "{"+c.op+"}")); told(ledger, id) != c.want {
					t.Errorf("with the default %d, %s was %s", c.usual, c.op, told(ledger, id))
				}
			}
			f.want("SELECT string_agg(concat(name, crew, cost), ' ' ORDER BY name) FROM page", "keyed11.3 keyless11.3 upserted11.3")
			f.want("SELECT draws FROM usual", "3")
		})
	}
}

func TestADrawnKeyIsRoundedAsItsColumnRoundsIt(t *testing.T) {
	f := newFixture(t, `CREATE TABLE page (id numeric(4, 1) PRIMARY KEY DEFAULT 1.26 + 0 * random(), name text);
		CREATE RULE ignore AS ON INSERT TO page WHERE NEW.name = '' DO INSTEAD NOTHING`)
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("page", 1, "id numeric", "name text")})
	schema.Rules = []byte(`{"page": {` + allColumns + `, "read": true, "write": true}}`)
	if _, ledger := f.send(f.node(Config{}), schema, ops(1, `{"insert": "page", "row": {"name": "a"}}`)); told(ledger, 1) != "saved" {
		t.Errorf("the insert was %s", told(ledger, 1))
	}
	f.want("SELECT id::text FROM page", "1.3")
}
