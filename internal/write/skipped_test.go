package write

import (
	"fmt"
	"strings"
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

func TestAMergeThatFailsTheRuleTestsNoGuessOfAHiddenRow(t *testing.T) {
	const differs = " WHERE id = NEW.id AND name <> NEW.name"
	instead := func(change string) string {
		return pagesWith(`IF TG_OP = 'INSERT' AND NEW.id < 3 THEN ` + change + differs + `; RETURN NULL; END IF;`)
	}
	const own = `["owner", "=", "me"]`
	for name, ddl := range map[string]string{
		"merges":  instead("UPDATE page SET name = NEW.name"),
		"deletes": instead("DELETE FROM page"),
		"is a RULE": pagesWith("") +
			"; CREATE RULE merge AS ON INSERT TO page WHERE NEW.id < 3 DO INSTEAD UPDATE page SET name = NEW.name" + differs,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, ddl+"; CREATE TABLE visit (id int8 PRIMARY KEY, run serial)")
			w := f.node(Config{})
			for _, rule := range []string{own, `{"and": [` + own + `, {"exists": {"from": "page", "on": {}, "where": ["id", "=", 1]}}]}`} {
				schema := row.NewSchema([]*row.Table{row.Ledger(), table("page", 1, "id int8", "owner text", "name text"), table("visit", 1, "id int8")})
				schema.Rules = []byte(`{"visit": {` + allColumns + `, "write": true},
					"page": {` + allColumns + `, "read": ` + own + `, "write": ` + rule + `}}`)
				// guess returns all that the user can see, which includes how often the write ran.
				guess := func(name string, times int) string {
					f.exec("DELETE FROM levada.ledger; TRUNCATE visit RESTART IDENTITY")
					insert := strings.Repeat(`{"insert": "page", "row": {"id": 2, "owner": "me", "name": "`+name+`"}},`, times)
					_, ledger := f.send(w, schema, ops(1, `{"insert": "visit", "row": {"id": 1}},`+insert+`{"insert": "visit", "row": {"id": 2}}`))
					f.want("SELECT name FROM page WHERE id = 2", "hidden")
					return told(ledger, 1) + " " + f.value("SELECT concat(count(*), array_agg(run ORDER BY id)) FROM visit")
				}
				for times := 1; times == 1 || times == 2 && name != "deletes"; times++ { // a second guess needs the row
					if right, wrong := guess("hidden", times), guess("guess", times); right != wrong || !strings.HasPrefix(right, "skipped 2") {
						t.Errorf("under %s, %d right guesses gave %s, and wrong ones %s", rule, times, right, wrong)
					}
				}
			}
		})
	}
}

func TestAMergeIntoAReadableRowMustPassTheRule(t *testing.T) {
	f := newFixture(t, pagesWith(`IF TG_OP = 'INSERT' THEN UPDATE page SET name = NEW.name WHERE id = NEW.id; RETURN NULL; END IF;`))
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("page", 1, "id int8", "owner text", "name text")})
	schema.Rules = []byte(`{"page": {` + allColumns + `, "read": ["id", "=", 1], "write": ["owner", "=", "me"]}}`)
	_, ledger := f.send(f.node(Config{}), schema, ops(1, `{"insert": "page", "row": {"id": 2, "owner": "me", "name": "a"}},
		{"insert": "page", "row": {"id": 1, "owner": "me", "name": "b"}}`))
	if _, why := ledger.Outcome(1); why == nil || why.Code != protocol.Forbidden || !strings.HasPrefix(why.Message, "op 2") {
		t.Errorf("the outcome was %v", why)
	}
	f.want("SELECT string_agg(name, ' ' ORDER BY id) FROM page", "taken hidden")
}
