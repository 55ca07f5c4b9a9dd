package write

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestASkippedInsertTestsNoGuessOfAHiddenRowsValues(t *testing.T) {
	f := newFixture(t, `CREATE TABLE page (id int8 PRIMARY KEY, owner text, body text);
		INSERT INTO page VALUES (1, 'you', 'secret'), (2, 'me', 'secret'), (3, 'you', 'banned');
		CREATE FUNCTION once() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  IF EXISTS (SELECT FROM page WHERE id = NEW.id) THEN RETURN NULL; END IF;
		  RETURN NEW; END $$;
		CREATE TRIGGER once BEFORE INSERT ON page FOR EACH ROW EXECUTE FUNCTION once()`)
	w := f.node(Config{})
	const allowed = `["body", "!=", "banned"]`
	const readsItsTable = `{"and": [` + allowed + `, {"exists": {"from": "page", "on": {}, "where": ["id", "=", 2]}}]}`
	for _, rule := range []string{allowed, readsItsTable} {
		schema := row.NewSchema([]*row.Table{row.Ledger(), table("page", 1, "id int8", "owner text", "body text")})
		schema.Rules = []byte(`{"page": {` + allColumns + `, "read": ["owner", "=", "me"], "write": ` + rule + `}}`)
		for id, ifWrong := range map[int]string{1: "saved", 2: "constraint", 3: "saved", 4: "saved"} { // the user may read only 2
			for _, c := range [][2]string{{"secret", "saved"}, {"guess", ifWrong}, {"banned", "forbidden"}} {
				f.exec("DELETE FROM levada.ledger")
				f.send(w, schema, ops(1, fmt.Sprintf(`{"insert": "page", "row": {"id": %d, "body": %q}}`, id, c[0])))
				if got := f.value("SELECT coalesce(rejected->0->>'code', 'saved') FROM levada.ledger"); got != c[1] {
					t.Errorf("under the rule %s, the insert of %d and %q was %s", rule, id, c[0], got)
				}
			}
		}
		f.want("SELECT string_agg(body, ' ' ORDER BY id) FROM page", "secret secret banned secret")
		f.exec("DELETE FROM page WHERE id = 4")
	}
}

func TestATriggerThatMergesOnlyNewValuesTestsNoGuessOfAHiddenRows(t *testing.T) {
	f := newFixture(t, pagesWith(`IF TG_OP = 'INSERT' THEN
		UPDATE page SET name = NEW.name WHERE id = NEW.id AND name <> NEW.name; RETURN NULL; END IF;`))
	w := f.node(Config{})
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("page", 1, "id int8", "owner text", "name text")})
	schema.Rules = []byte(`{"page": {` + allColumns + `, "read": ["owner", "=", "me"], "write": true}}`)
	for i, name := range []string{"hidden", "guess"} {
		f.send(w, schema, ops(uint64(i+1), `{"insert": "page", "row": {"id": 2, "name": "`+name+`"}}`))
		f.want("SELECT name || rejected::text FROM page, levada.ledger WHERE id = 2", name+"[]")
	}
}
