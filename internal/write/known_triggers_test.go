//go:build knownbugs

package write

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestARuleThatReadsADefaultIsMetBesideARuleInsteadOfInserts(t *testing.T) {
	f := newFixture(t, `ALTER TABLE notice ALTER author SET DEFAULT 1;
		CREATE RULE ignore AS ON INSERT TO notice WHERE NEW.id < 0 DO INSTEAD NOTHING`)
	if got := f.outcomeOf(f.node(Config{}), 1, `{"insert": "notice", "row": {"id": 3}}`); got.Code != "" {
		t.Errorf("a valid insert was rejected: %v", got)
	}
}

func TestARuleThatReadsADefaultIsMetThoughATriggerTruncatesItsTable(t *testing.T) {
	f := newFixture(t, `ALTER TABLE doc ALTER team SET DEFAULT 1;
		CREATE FUNCTION empty() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE member; RETURN NULL; END';
		CREATE TRIGGER empty AFTER INSERT ON doc FOR EACH ROW EXECUTE FUNCTION empty()`)
	if got := f.outcomeOf(f.node(Config{}), 1, `{"insert": "doc", "row": {"id": 3, "title": "new"}}`); got.Code != "" {
		t.Errorf("a valid insert was rejected: %v", got)
	}
}

func TestAMergeThatFailsTheRuleTestsNoGuessOfAHiddenRow(t *testing.T) {
	f := newFixture(t, pagesWith(`IF TG_OP = 'INSERT' THEN
		UPDATE page SET name = NEW.name WHERE id = NEW.id AND name <> NEW.name; RETURN NULL; END IF;`))
	w := f.node(Config{})
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("page", 1, "id int8", "owner text", "name text")})
	schema.Rules = []byte(`{"page": {` + allColumns + `, "read": ["owner", "=", "me"], "write": ["owner", "=", "me"]}}`)
	guess := func(id uint64, name string) string {
		_, ledger := f.send(w, schema, ops(id, `{"insert": "page", "row": {"id": 2, "owner": "me", "name": "`+name+`"}}`))
		return told(ledger, id)
	}
	if right, wrong := guess(1, "hidden"), guess(2, "guess"); right != wrong {
		t.Errorf("a right guess was %s, and a wrong one %s", right, wrong)
	}
}
