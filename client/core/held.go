package core

import (
	"cmp"
	"maps"
	"slices"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

const (
	// The tracker gives up when it has this many more keys than the replica: sending its content is then shorter.
	trackerSlack = 256
	// The content grows by a third in base64, and shares the hello with its queries.
	maxContentBytes = protocol.MaxHelloBytes / 2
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

// offer describes the replica for a hello, in the shorter of two ways. With neither, the hello asks for a reset.
func (c *Core) offer() (*protocol.Held, protocol.Content) {
	if c.replica == nil || c.distrust {
		return nil, nil
	}
	content := c.content(c.link.Brief(false))
	if len(content) > maxContentBytes {
		return nil, nil
	}
	if !c.tracker.recorded {
		return nil, content
	}
	held, lost := &protocol.Held{Rows: new(uint32)}, maps.Clone(c.tracker.moved)
	for item, data := range c.Confirmed() {
		*held.Rows += protocol.Hash(item.Table, data)
		held.Digest += protocol.Hash(item.Table, []byte(item.Key))
		if _, moved := lost[item]; moved {
			held.Gained = held.Gained.Append(item.Table, []byte(item.Key))
			delete(lost, item)
		}
	}
	for _, item := range slices.SortedFunc(maps.Keys(lost), compareItems) {
		held.Lost = held.Lost.Append(item.Table, []byte(item.Key))
	}
	if len(held.Gained)+len(held.Lost) > protocol.ContentSize(c.replica.Len(), c.link.Brief(false)) {
		return nil, content
	}
	return held, nil
}

// holds reports whether the rows that a node is about to keep are the ones that it means.
func (c *Core) holds(v *protocol.Verify) bool {
	if v.Digest == nil {
		return v.Holds(c.fingerprints())
	}
	place, digest := 0, uint32(0)
	for item, data := range c.Confirmed() {
		if v.Kept.Has(place) {
			digest += protocol.Hash(item.Table, data)
		}
		place++
	}
	return digest == *v.Digest
}

func compareItems(a, b replica.Item) int {
	return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Key, b.Key))
}

// content describes the replica. Two rows that a brief content cannot tell apart would both be sent again, which
// happens under up to one salt in eight, so it then draws another.
func (c *Core) content(brief bool) protocol.Content {
	const mostDraws = 4
	for draws := 1; ; draws++ {
		fingerprints := c.fingerprints()
		content := c.salt.NewContent(fingerprints, brief)
		if !brief || draws == mostDraws || content.TellsApart(fingerprints) {
			return content
		}
		c.salt = protocol.Salt(c.config.Rand.Uint64() | 1)
		c.replica.Salt = c.salt
	}
}

func (c *Core) fingerprints() []uint64 {
	if c.replica == nil {
		return nil
	}
	return c.replica.Fingerprints()
}
