//go:build knownbugs

package write

import (
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestAQueuedInsertIsSavedOnceItsKeyIsNoPlainInteger(t *testing.T) {
	f := newFixture(t, `CREATE TABLE club (id serial PRIMARY KEY, author int8);
		ALTER TABLE club ALTER id TYPE text, ALTER id SET DEFAULT lpad(nextval('club_id_seq')::text, 3, '0')`)
	club := table("club", 1, "id text", "author int8")
	club.Columns[0].Serial = true
	schema := row.NewSchema([]*row.Table{row.Ledger(), club})
	schema.Rules = []byte(`{"club": {` + allColumns + `, "write": true}}`)
	f.wantOutcome(schema, `{"insert": "club", "serial": "id", "row": {"id": $A, "author": 1}}`, "<nil>")
	f.want("SELECT id FROM club", "001")
}
