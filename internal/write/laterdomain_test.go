package write

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

func TestARowWhoseTimeFailsADomainsLaterCheckIsUpdated(t *testing.T) {
	f := newFixture(t, `CREATE DOMAIN d AS timestamp; CREATE TABLE shift (id int8 PRIMARY KEY, team int8, at d, n int8);
		INSERT INTO shift VALUES (1, 1, '1999-01-01', 0); ALTER DOMAIN d ADD CHECK (VALUE > '2000-01-01') NOT VALID`)
	schema := row.NewSchema([]*row.Table{
		row.Ledger(), table("member", 2, "team int8", "person int8"), table("shift", 1, "id int8", "team int8", "at timestamp", "n int8"),
	})
	schema.Rules = json.RawMessage(`{"shift": {` + allColumns + `, "write": {"and": [["at", "is not", null], ` + inTeam + `]}}}`)
	write := pending{write: ops(1, `{"update": "shift", "row": {"id": 1, "n": 1}}`), claims: personOne, schema: func() *row.Schema { return schema }}
	_ = f.node(Config{}).settle(t.Context(), ticket{Client: "a", Issued: time.Now(), ID: 1}, write)
	f.want("SELECT rejected FROM levada.ledger", "[]")
}
