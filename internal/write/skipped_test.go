package write

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// told returns a write's outcome in one word.
func told(ledger protocol.Ledger, id uint64) string {
	result, rejection := ledger.Outcome(id)
	if rejection != nil {
		return string(rejection.Code)
	} else if result.Skipped {
		return "skipped"
	}
	return "saved"
}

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
		for id, want := range map[int]struct{ ifRight, ifWrong string }{ // the user may read only 2
			1: {"skipped", "skipped"}, 2: {"saved", "constraint"}, 3: {"skipped", "skipped"}, 4: {"saved", "skipped"},
		} {
			for _, c := range [][2]string{{"secret", want.ifRight}, {"guess", want.ifWrong}, {"banned", "forbidden"}} {
				f.exec("DELETE FROM levada.ledger")
				_, ledger := f.send(w, schema, ops(1, fmt.Sprintf(`{"insert": "page", "row": {"id": %d, "body": %q}}`, id, c[0])))
				if got := told(ledger, 1); got != c[1] {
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
		f.want("SELECT concat_ws(' ', name, rejected->-1->>'id', rejected->-1->>'code', rejected->-1->>'message') "+
			"FROM page, levada.ledger WHERE id = 2", fmt.Sprint(name, " ", i+1, ` saved {"ids":[],"skipped":true}`))
	}
}

func TestOnlyAnInsertThatIsSkippedBesideAHiddenRowIsInDoubt(t *testing.T) {
	f := newFixture(t, `CREATE TABLE page (id int8 PRIMARY KEY, owner text, body text);
		CREATE TABLE part () INHERITS (page);
		INSERT INTO page VALUES (1, 'you', ''), (2, 'me', '');
		CREATE FUNCTION route() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE page SET body = NEW.body WHERE id = NEW.id;
		  IF NOT FOUND THEN INSERT INTO part VALUES (NEW.*); END IF;
		  RETURN NULL; END $$;
		CREATE TRIGGER route BEFORE INSERT ON page FOR EACH ROW EXECUTE FUNCTION route()`)
	w := f.node(Config{Connections: 2})
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("page", 1, "id int8", "owner text", "body text")})
	schema.Rules = []byte(`{"page": {` + allColumns + `, "read": ["owner", "=", "me"], "write": true}}`)
	insert := func(id int) string { return fmt.Sprintf(`{"insert": "page", "row": {"id": %d, "body": "new"}}`, id) }
	for i, c := range [][2]string{{insert(1) + "," + insert(3), "skipped"}, {insert(2), "saved"}, {insert(4), "saved"}} {
		id := uint64(i + 1)
		if _, ledger := f.send(w, schema, ops(id, c[0])); told(ledger, id) != c[1] {
			t.Errorf("%s was %s", c[0], told(ledger, id))
		}
	}
	f.want("SELECT count(*) FROM page WHERE body = 'new'", "4")
}
