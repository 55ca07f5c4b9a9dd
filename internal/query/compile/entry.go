package compile

import (
	"fmt"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// SessionGate decides whether one token has a session.
type SessionGate struct {
	Form *Form // nil if the claims alone decide; its fact then counts as Nothing
	Want Fact  // with which there is a session

	Awaited bool // goes with an error that a backfill will end
}

// HasSessionRule reports whether a client with these claims needs a SessionGate.
func (c *Compiler) HasSessionRule(claims query.Values) bool { return c.rules.HasSessionRule(claims) }

// SessionGate returns the gate of the schema's own session rule, which it must have.
func (u *User) SessionGate() (SessionGate, error) {
	c := u.withoutRequest()
	rule, awaited, err := u.rules.Session(&c.Binding)
	gate := SessionGate{Form: c.loneGate(rule), Want: Something, Awaited: awaited}
	if rule.Op == query.True || rule.Op == query.NotExists {
		gate.Want = Nothing
	}
	return gate, err
}

func (u *User) withoutRequest() *compilation {
	u.in.Params, u.in.facts = nil, nil
	return u.newCompilation()
}

// loneGate returns the form of a subquery with no join, or nil for a constant.
func (c *compilation) loneGate(of *query.Cond) *Form {
	if of.Query == nil {
		return nil
	}
	forms := []openForm{c.gateForm(of.Query)}
	return &closeForms(forms, c.Trace.Finish())[0]
}

// RoomGate decides whether one user may be in the room of one row: the row must meet its table's read rule and room rule.
type RoomGate struct {
	Room string // the same for all spellings of the row's key
	Form *Form  // an AnyRow, or nil if the claims alone deny
}

// RoomGate returns the gate for a table's row. Its errors depend on no row, and are for clients.
func (u *User) RoomGate(table string, key query.Values) (RoomGate, error) {
	table = u.schema.PresentName(table)
	t := u.schema.Table(table)
	c := u.withoutRequest()
	rule, err := u.rules.Room(table, &c.Binding)
	if err != nil {
		return RoomGate{}, err
	}
	name, tests := append([]byte(t.Name), 0), []*query.Cond{rule}
	given := row.ByColumn(t, key)
	for _, column := range t.Key {
		value, err := t.Type(column).ParseJSON(given[column])
		if err != nil || value == nil || len(key) != len(t.Key) {
			return RoomGate{}, fmt.Errorf("a room of %s is named by the row's primary key alone, in which %s is a valid %s",
				t.Name, t.Columns[column].Name, t.Type(column).Name)
		}
		name, tests = appendRoomName(name, &t.Columns[column], value), append(tests, query.EqualTo(column, traced.Single(value)))
	}
	found := query.NewExists(query.Exists, true, &query.Query{Table: t}, nil, query.Combine(query.And, tests...))
	return RoomGate{Room: string(name), Form: c.loneGate(found)}, nil
}

// appendRoomName adds one column of the key. Nodes follow a migration at different times, so a name must not stand for
// another row under another schema, as the position of an enum's label would.
func appendRoomName(name []byte, column *row.Column, value row.Cell) []byte {
	if name = append(append(name, column.Name...), 0); column.Type.Kind == row.Enum {
		return append(append(name, value...), 0)
	}
	return column.Type.AppendJoinKey(name, value)
}
