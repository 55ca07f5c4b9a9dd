//go:build knownbugs

package write

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// The trigger lets the user write no row at all, and asks for its table's id, so it gets no stand-in.
func TestADuplicateTellsNoStrangerOfAHiddenKeyWithoutAStandIn(t *testing.T) {
	f := newFixture(t, pagesWith("IF TG_RELID > 0 THEN NEW.owner := 'you'; END IF;"))
	w := f.node(Config{})
	probe := func(id string) string {
		return f.writePage(w, `{"upsert": "page", "row": {"id": `+id+`, "owner": "me", "name": "taken"}}`)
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
