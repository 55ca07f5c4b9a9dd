package write

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/sqlgen"
)

// A sequence is not rolled back, so a user sees in its own rows how often a trigger or a default has drawn from one.
func TestAnUpsertDoesTheSameWorkWhetherItsRowIsHiddenOrMissing(t *testing.T) {
	f := newFixture(t, `CREATE SEQUENCE revs;
		CREATE TABLE profile (email text PRIMARY KEY, org int8, bio text, rev int8 DEFAULT nextval('revs'));
		CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  NEW.email := lower(NEW.email); NEW.org := 2; NEW.rev := nextval('revs'); RETURN NEW; END $$;
		CREATE TRIGGER tidy BEFORE INSERT OR UPDATE ON profile FOR EACH ROW EXECUTE FUNCTION tidy();
		INSERT INTO profile VALUES ('ann')`)
	w := f.node(Config{})
	for _, c := range []struct{ why, rule, values string }{
		{"fails as given", `["email", "=", "me"]`, `"bio": "x"`},
		{"reads a column that is left out", `["org", "=", 1]`, `"bio": "x"`},
		{"holds only as given", `["org", "=", 1]`, `"org": 1`},
	} {
		schema := row.NewSchema([]*row.Table{row.Ledger(), table("profile", 1, "email text", "org int8", "bio text")})
		schema.Rules = []byte(`{"profile": {` + allColumns + `, "read": ` + c.rule + `, "write": ` + c.rule + `}}`)
		probe := func(email string) string {
			f.exec("DELETE FROM levada.ledger; ALTER SEQUENCE revs RESTART")
			f.send(w, schema, ops(1, fmt.Sprintf(`{"upsert": "profile", "row": {"email": %q, %s}}`, email, c.values)))
			f.want("SELECT rejected->0->>'code' FROM levada.ledger", "forbidden")
			return f.value("SELECT nextval('revs') - 1")
		}
		if hidden, missing := probe("ann"), probe("bob"); hidden != missing {
			t.Errorf("under a rule that %s, it drew %s numbers for a hidden row, and %s for a missing one", c.why, hidden, missing)
		}
	}
}

func TestAnUpsertOfAHiddenRowIsForbiddenThoughATriggerAvoidsTheConflict(t *testing.T) {
	f := newFixture(t, `CREATE TABLE page (id int8 PRIMARY KEY, owner text, body text);
		INSERT INTO page VALUES (1, 'you', 'secret');
		CREATE FUNCTION avoid() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  CASE NEW.body
		    WHEN 'merge' THEN UPDATE page SET owner = NEW.owner, body = NEW.body WHERE id = NEW.id;
		    WHEN 'replace' THEN DELETE FROM page WHERE id = NEW.id; RETURN NEW;
		    WHEN 'new' THEN RETURN NEW;
		    ELSE NULL;
		  END CASE;
		  RETURN NULL; END $$;
		CREATE TRIGGER avoid BEFORE INSERT ON page FOR EACH ROW EXECUTE FUNCTION avoid()`)
	w := f.node(Config{})
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("page", 1, "id int8", "owner text", "body text")})
	schema.Rules = []byte(`{"page": {"read": ["owner", "=", "me"], "write": ["owner", "=", "me"],
		"insert": {"after": true, "columns": "all"}, "update": {"columns": "all"}}}`)
	upsert := func(values, want string) {
		f.exec("DELETE FROM levada.ledger")
		f.send(w, schema, ops(1, `{"upsert": "page", "row": {`+values+`}}`))
		if got := f.value("SELECT coalesce(rejected->0->>'code', 'saved') FROM levada.ledger"); got != want {
			t.Errorf("the upsert of %s was %s", values, got)
		}
	}
	for _, body := range []string{"secret", "guess", "merge", "replace"} {
		upsert(`"id": 1, "body": "`+body+`"`, "forbidden")
		upsert(`"id": 1, "owner": "me", "body": "`+body+`"`, "forbidden")
	}
	upsert(`"id": 2, "owner": "me", "body": "new"`, "saved")
	f.want("SELECT owner || ' ' || body FROM page WHERE id = 1", "you secret")
}

// The check takes its snapshot, and then waits for the membership that the row's inserter has locked.
func TestAnUpsertRunsNoInsertTriggerIfItsRowComesDuringItsCheck(t *testing.T) {
	f := newFixture(t, `CREATE TABLE staff (id int8 PRIMARY KEY); INSERT INTO staff VALUES (1);
		CREATE TABLE page (id int8 PRIMARY KEY, author int8, body text); CREATE TABLE tally (id int8);
		CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO tally VALUES (NEW.id); RETURN NEW; END $$;
		CREATE TRIGGER tally BEFORE INSERT ON page FOR EACH ROW EXECUTE FUNCTION tally()`)
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("staff", 1, "id int8"), table("page", 1, "id int8", "author int8", "body text")})
	schema.Rules = []byte(`{"page": {` + allColumns + `, "write": {"exists": {"from": "staff", "on": {"id": "author"}}}}}`)
	f.upsertBehind(sqlgen.Manner{Patient: true}, "SELECT FROM staff FOR UPDATE; INSERT INTO page VALUES (1, 1, 'first')",
		schema, `{"upsert": "page", "row": {"id": 1, "author": 1, "body": "second"}}`)
	f.want("SELECT body FROM page", "second")
	f.want("SELECT count(*) FROM tally", "1")
}

func TestAnInsertWaitsForNoTableOfItsReadRule(t *testing.T) {
	f := newFixture(t, `CREATE TABLE staff (id int8 PRIMARY KEY); CREATE TABLE page (id int8 PRIMARY KEY, author int8)`)
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("staff", 1, "id int8"), table("page", 1, "id int8", "author int8")})
	schema.Rules = []byte(`{"page": {` + allColumns + `, "write": true, "read": {"exists": {"from": "staff", "on": {"id": "author"}}}}}`)
	defer f.begin("LOCK staff")()
	f.send(f.node(Config{}), schema, ops(1, `{"insert": "page", "row": {"id": 1, "author": 1}}`))
	f.want("SELECT count(*) FROM page", "1")
}
