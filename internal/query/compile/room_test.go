package compile

import (
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
)

func TestAMigrationGivesNoRowTheRoomOfAnother(t *testing.T) {
	room := func(column, value string, labels ...string) string {
		schema := row.NewSchema([]*row.Table{row.Ledger(), {Name: "stage", Key: []int{0}, Columns: []row.Column{
			{Name: column, ID: 1, Type: row.Type{Kind: row.Enum, Name: "kind", Labels: labels}},
		}}})
		schema.Rules = []byte(`{"stage": {"read": true, "room": true}}`)
		rules, err := permit.RulesOf(schema)
		if err != nil {
			t.Fatal(err)
		}
		gate, err := NewCompiler(schema, rules).For(query.Values{"sub": []byte("1")}).RoomGate("stage", query.Values{column: []byte(value)})
		if err != nil {
			t.Fatal(err)
		}
		return gate.Room
	}
	secret := room("id", `"secret"`, "open", "secret")
	if room("id", `"open"`, "new", "open", "secret") == secret || room("id", `"secret"`, "new", "open", "secret") != secret {
		t.Error("a new label moved the rooms")
	}
	if room("next", `"secret"`, "open", "secret") == secret {
		t.Error("a new primary key led to the room of the old one")
	}
}
