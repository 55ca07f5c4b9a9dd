package permit

import (
	"cmp"
	"fmt"

	"github.com/levada-sync/levada/internal/query"
)

// Room returns the condition on which a user may be in the room of a table's row: its read rule and its room rule. The errors
// depend on no row, and are for clients.
func (b *Book) Room(table string, claims *query.Binding) (*query.Cond, error) {
	t := b.schema.Table(table)
	if t == nil {
		return nil, errNoRooms(table)
	}
	rules := b.on(t)
	if err := cmp.Or(rules.broken.check(t, "read"), rules.broken.check(t, "room")); err != nil {
		return nil, err
	} else if rules.rooms[t.ID] == nil {
		return nil, errNoRooms(table)
	}
	return query.Combine(query.And, rules.bindRead(t, claims), claims.Rule(rules.rooms[t.ID])), nil
}

func errNoRooms(table string) error {
	return fmt.Errorf(`%.63q has no rooms: give that table a "room" rule, and run levada apply`, table)
}
