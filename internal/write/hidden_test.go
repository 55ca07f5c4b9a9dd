package write

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/row"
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
