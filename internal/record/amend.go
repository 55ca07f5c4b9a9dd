package record

import (
	"bytes"

	"github.com/levada-sync/levada/protocol"
)

// Amend applies what a client has gained and lost to a record's keys. The record may be newer than the client knows,
// and so may already have some of those changes.
func Amend(recorded protocol.Items, held *protocol.Held) protocol.Items {
	if len(held.Gained)+len(held.Lost) == 0 {
		return bytes.Clone(recorded)
	}
	// The set is of the record's keys, whose number the node chose, and not of the client's lists.
	type name struct {
		table uint32
		key   string
	}
	n, _ := recorded.Count()
	unchanged := make(map[name]struct{}, n)
	for table, key := range recorded.All() {
		unchanged[name{table, string(key)}] = struct{}{}
	}
	for _, changed := range []protocol.Items{held.Gained, held.Lost} {
		for table, key := range changed.All() {
			delete(unchanged, name{table, string(key)})
		}
	}
	keys := make(protocol.Items, 0, len(recorded)+len(held.Gained))
	for k := range unchanged {
		keys = keys.Append(k.table, []byte(k.key))
	}
	return append(keys, held.Gained...)
}
