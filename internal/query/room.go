package query

import (
	"fmt"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// RoomGate decides whether one user may be in the room of one row: the row must meet its table's read rule and room rule.
type RoomGate struct {
	Room string // the same for all spellings of the row's key
	Form *Form  // an AnyRow, or nil if the claims alone deny
}

// RoomGate returns the gate for a table's row. Its errors depend on no row, and are for clients.
func (u *User) RoomGate(table string, key Values) (RoomGate, error) {
	t := u.schema.Table(table)
	if t == nil {
		return RoomGate{}, errNoRooms(table)
	}
	rules := u.rules.on(t)
	for _, kind := range []string{"read", "room"} {
		if err := rules.broken.check(t, kind); err != nil {
			return RoomGate{}, err
		}
	}
	if rules.rooms[t.ID] == nil {
		return RoomGate{}, errNoRooms(table)
	}
	c := &compilation{rules: u.rules, binding: binding{in: inputs{claims: &u.claims}, trace: traced.New()}}
	name, tests := append([]byte(t.Name), 0), []*Cond{}
	for _, column := range t.Key {
		value, err := t.Type(column).ParseJSON(key[t.Columns[column].Name])
		if err != nil || value == nil || len(key) != len(t.Key) {
			return RoomGate{}, fmt.Errorf("a room of %s is named by the row's primary key alone, in which %s is a valid %s",
				t.Name, t.Columns[column].Name, t.Type(column).Name)
		}
		name, tests = appendRoomName(name, &t.Columns[column], value), append(tests, equalTo(column, single(value)))
	}
	where := combine(And, append(tests, rules.bindRead(t, c.binder()), c.binder().bindRule(rules.rooms[t.ID]))...)
	gate := RoomGate{Room: string(name)}
	if found := exists(Exists, true, &Query{Table: t}, nil, where); found.Query != nil {
		forms := []openForm{c.gateForm(found.Query)}
		gate.Form = &closeForms(forms, c.trace.Finish())[0]
	}
	return gate, nil
}

// appendRoomName adds one column of the key. Nodes follow a migration at different times, so a name must not stand for
// another row under another schema, as the position of an enum's label would.
func appendRoomName(name []byte, column *row.Column, value row.Cell) []byte {
	if name = append(append(name, column.Name...), 0); column.Type.Kind == row.Enum {
		return append(append(name, value...), 0)
	}
	return column.Type.AppendJoinKey(name, value)
}

func errNoRooms(table string) error {
	return fmt.Errorf(`%.63q has no rooms: give that table a "room" rule, and run levada apply`, table)
}
