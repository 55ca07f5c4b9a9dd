package core

import (
	"cmp"
	"maps"
	"slices"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

const (
	// The tracker gives up when it has this many more keys than the replica: sending every key is then shorter.
	trackerSlack = 256
	// Key lists grow by a third in base64, and share the hello with its queries.
	maxKeyListBytes = protocol.MaxHelloBytes / 2
)

// tracker knows which keys entered or left the replica since the record was last stored.
type tracker struct {
	moved    map[replica.Item]uint64 // the last step at which each did
	since    uint64                  // moved has every key that moved after this step
	recorded bool                    // a record of that step, or of a later one, is stored
}

func (t *tracker) add(moved []replica.Item, step uint64, rows int) {
	if t.moved == nil {
		t.moved = map[replica.Item]uint64{}
	}
	for _, item := range moved {
		t.moved[item] = step
	}
	if len(t.moved) > rows+trackerSlack {
		*t = tracker{since: step}
	}
}

func (t *tracker) stored(step, present uint64) {
	if step < t.since || step > present {
		return
	}
	maps.DeleteFunc(t.moved, func(_ replica.Item, at uint64) bool { return at <= step })
	t.since, t.recorded = step, true
}

// held describes the replica's keys for a hello, or returns nil to ask for a reset.
func (c *Core) held() *protocol.Held {
	if c.replica == nil || c.distrust {
		return nil
	}
	held := &protocol.Held{All: !c.tracker.recorded}
	lost, size := maps.Clone(c.tracker.moved), 0
	for item := range c.Confirmed() {
		held.Digest += protocol.Hash(item.Table, []byte(item.Key))
		if _, moved := lost[item]; moved || held.All {
			held.Gained = held.Gained.Append(item.Table, []byte(item.Key))
			delete(lost, item)
		}
		size += len(item.Key) + 4
	}
	if !held.All {
		for _, item := range slices.SortedFunc(maps.Keys(lost), compareItems) {
			held.Lost = held.Lost.Append(item.Table, []byte(item.Key))
		}
	}
	if size+len(held.Lost) > maxKeyListBytes { // all keys count, because need_keys may follow
		return nil
	}
	return held
}

func compareItems(a, b replica.Item) int {
	return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Key, b.Key))
}

func (c *Core) keys() (keys protocol.Items) {
	for item := range c.Confirmed() {
		keys = keys.Append(item.Table, []byte(item.Key))
	}
	return keys
}
