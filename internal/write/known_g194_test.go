//go:build knownbugs

package write

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// The rule holds as the row is given, but the trigger lets the user write no row at all.
func TestADuplicateTellsNoStrangerWhetherAnUpsertsRowIsHidden(t *testing.T) {
	f := newFixture(t, `CREATE TABLE page (id int8 PRIMARY KEY, owner text, name text UNIQUE);
		INSERT INTO page VALUES (1, 'you', 'taken'), (2, 'you', 'hidden');
		CREATE FUNCTION own() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.owner := 'you'; RETURN NEW; END $$;
		CREATE TRIGGER own BEFORE INSERT OR UPDATE ON page FOR EACH ROW EXECUTE FUNCTION own()`)
	w := f.node(Config{})
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("page", 1, "id int8", "owner text", "name text")})
	schema.Rules = []byte(`{"page": {` + allColumns + `, "read": ["owner", "=", "me"], "write": ["owner", "=", "me"]}}`)
	probe := func(id string) string {
		f.exec("DELETE FROM levada.ledger")
		f.send(w, schema, ops(1, `{"upsert": "page", "row": {"id": `+id+`, "owner": "me", "name": "taken"}}`))
		return f.value("SELECT rejected->0->>'code' FROM levada.ledger")
	}
	if hidden, missing := probe("2"), probe("3"); hidden != missing {
		t.Errorf("a hidden key was told %s, and a missing one %s", hidden, missing)
	}
}

func TestASkippedInsertTestsNoGuessOfAHiddenRowsValues(t *testing.T) {
	f := newFixture(t, `CREATE TABLE page (id int8 PRIMARY KEY, owner text, body text);
		INSERT INTO page VALUES (1, 'you', 'secret'), (2, 'me', 'secret'), (3, 'you', 'banned');
		CREATE FUNCTION once() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  IF EXISTS (SELECT FROM page WHERE id = NEW.id) THEN RETURN NULL; END IF;
		  RETURN NEW; END $$;
		CREATE TRIGGER once BEFORE INSERT ON page FOR EACH ROW EXECUTE FUNCTION once()`)
	w := f.node(Config{})
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("page", 1, "id int8", "owner text", "body text")})
	schema.Rules = []byte(`{"page": {` + allColumns + `, "read": ["owner", "=", "me"], "write": ["body", "!=", "banned"]}}`)
	for _, c := range []struct {
		id         int
		body, want string
	}{
		{1, "secret", "constraint"}, {1, "guess", "constraint"}, {3, "guess", "constraint"},
		{2, "secret", "saved"}, {2, "guess", "constraint"}, {4, "new", "saved"},
	} {
		f.exec("DELETE FROM levada.ledger")
		f.send(w, schema, ops(1, fmt.Sprintf(`{"insert": "page", "row": {"id": %d, "body": %q}}`, c.id, c.body)))
		if got := f.value("SELECT coalesce(rejected->0->>'code', 'saved') FROM levada.ledger"); got != c.want {
			t.Errorf("the insert of %d and %q was %s", c.id, c.body, got)
		}
	}
}
