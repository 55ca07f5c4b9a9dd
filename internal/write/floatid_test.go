package write

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

func TestATemporaryIDIsFoundInAFloat(t *testing.T) {
	f := newFixture(t, "CREATE TABLE card (id serial PRIMARY KEY, place float8)")
	card := table("card", 1, "id int8", "place float8")
	card.Columns[0].Serial = true
	schema := row.NewSchema([]*row.Table{row.Ledger(), card})
	schema.Rules = []byte(`{"card": {` + allColumns + `, "write": true}}`)
	_, ledger := f.send(f.node(Config{}), schema, ops(1, `{"insert": "card", "serial": "id", "row": {"id": 5701935328392000}},
		{"update": "card", "row": {"id": 5701935328392000, "place": 5701935328392000}}`))
	if len(ledger.Rejected) != 1 || !strings.Contains(ledger.Rejected[0].Message, "not an integer") {
		t.Errorf("the rejections are %+v, and the row is %s", ledger.Rejected, f.value("SELECT card FROM card"))
	}
}
