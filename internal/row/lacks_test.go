package row

import (
	"fmt"
	"testing"
)

func TestClientsAreToldWhichLostColumnsWillComeBack(t *testing.T) {
	id := Column{Name: "id", Type: Type{Kind: Int, Name: "int8"}}
	text := func(name, typeName string) Column { return Column{Name: name, Type: Type{Kind: Text, Name: typeName}} }
	before := NewSchema([]*Table{Ledger(), {
		Name: "t", Key: []int{0}, Columns: []Column{id, text("retyped", "varchar"), text("dropped", "text")},
		Lacks: map[string]Absence{"filled": {Reason: "secret", Passing: true}, "excluded": {Reason: "secret"}},
	}})
	later := NewSchema([]*Table{Ledger(), {
		Name: "t", Key: []int{0}, Columns: []Column{id, text("retyped", "text"), text("filled", "text")},
	}})
	for table, want := range map[*Table]string{
		before.Table("t"): "map[filled:{ true false}]",
		before.Table("t").Narrow(later).Narrow(later): "map[filled:{ true false} retyped:{ true false}]",
	} {
		if got := fmt.Sprint(table.Public().Lacks); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
