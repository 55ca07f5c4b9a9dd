//go:build knownbugs

package write

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestAnIDIsToldIfADeferredTriggerShowsItsRow(t *testing.T) {
	f := newFixture(t, `CREATE TABLE club (id int8 PRIMARY KEY DEFAULT 7, author int8);
		CREATE FUNCTION adopt() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE public.club SET author = 1; RETURN NEW; END';
		CREATE TRIGGER early BEFORE INSERT ON club FOR EACH ROW EXECUTE FUNCTION adopt();
		CREATE CONSTRAINT TRIGGER late AFTER INSERT ON club INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION adopt()`)
	schema := row.NewSchema([]*row.Table{row.Ledger(), table("club", 1, "id int8", "author int8")})
	schema.Rules = []byte(`{"club": {` + allColumns + `, "write": true, "read": ` + isAuthor + `}}`)
	f.wantOutcome(schema, `{"insert": "club", "serial": "id", "row": {"id": $A}}`, "[[club 7]]")
}
