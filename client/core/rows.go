package core

import (
	"encoding/json"
	"iter"
	"maps"
	"slices"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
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

// syncedRows is the replica, with what lets a node resume it.
type syncedRows struct {
	driver   *driver
	schema   schema
	replica  *replica.Replica // nil before the first patch
	salt     protocol.Salt    // of every content that it sends
	claims   replica.Values   // that the replica's rows follow
	toll     replica.Toll
	tracker  tracker
	distrust bool // the replica is not offered for a resume, until a patch has reset it

	converted replica.Converted // in this run
}

// Schema returns the replica's tables as queries name them, or nil.
func (c *Core) Schema() *row.Schema {
	if c.synced.replica == nil {
		return nil
	}
	return c.synced.replica.Schema()
}

func (h *syncedRows) confirmed() iter.Seq2[replica.Item, []byte] {
	if h.replica == nil {
		return func(func(replica.Item, []byte) bool) {}
	}
	return h.replica.Confirmed()
}

// offer describes the replica for a hello, in the shorter of two ways. With neither, the hello asks for a reset.
func (h *syncedRows) offer() (*protocol.Held, protocol.Content) {
	if h.replica == nil || h.distrust {
		return nil, nil
	}
	if held := h.held(); held != nil {
		return held, nil
	}
	if content := h.content(h.driver.link.Brief(false)); len(content) <= maxContentBytes {
		return nil, content
	}
	return nil, nil
}

// held describes the replica by how it differs from the node's record. It returns nil if its content is shorter.
func (h *syncedRows) held() *protocol.Held {
	contentSize := protocol.ContentSize(h.replica.Len(), h.driver.link.Brief(false))
	if !h.tracker.recorded || contentSize > maxContentBytes {
		return nil
	}
	held, gained := &protocol.Held{Rows: new(h.replica.Digest())}, map[replica.Item]bool{}
	for item := range h.replica.Unordered {
		held.Digest += protocol.Hash(item.Table, []byte(item.Key))
		if _, moved := h.tracker.moved[item]; moved {
			gained[item] = true
		}
	}
	for _, item := range slices.SortedFunc(maps.Keys(h.tracker.moved), replica.Item.Compare) {
		if gained[item] {
			held.Gained = held.Gained.Append(item.Table, []byte(item.Key))
		} else {
			held.Lost = held.Lost.Append(item.Table, []byte(item.Key))
		}
	}
	if len(held.Gained)+len(held.Lost) > contentSize {
		return nil
	}
	return held
}

// showsAnyOf reports false if the replica has no row that could be in a query's answer.
func (h *syncedRows) showsAnyOf(query json.RawMessage) bool {
	var root struct {
		From      string
		Aggregate json.RawMessage
	}
	return h.replica != nil && (json.Unmarshal(query, &root) != nil || root.Aggregate != nil || h.replica.HasConfirmed(root.From))
}

// verifies reports whether the rows that a node is about to keep are the ones that it means.
func (h *syncedRows) verifies(v *protocol.Verify) bool {
	if v.Digest == nil {
		return v.Holds(h.fingerprints())
	}
	place, digest := 0, uint32(0)
	for item, data := range h.confirmed() {
		if v.Kept.Has(place) {
			digest += protocol.Hash(item.Table, data)
		}
		place++
	}
	return digest == *v.Digest
}

// content describes the replica. Two rows that a brief content cannot tell apart would both be sent again, which
// happens under up to one salt in eight, so it then draws another.
func (h *syncedRows) content(brief bool) protocol.Content {
	const mostDraws = 4
	for draws := 1; ; draws++ {
		fingerprints := h.fingerprints()
		content := h.salt.NewContent(fingerprints, brief)
		if !brief || draws == mostDraws || content.TellsApart(fingerprints) {
			return content
		}
		h.salt = protocol.Salt(h.driver.random.Uint64() | 1)
		h.replica.Salt = h.salt
	}
}

func (h *syncedRows) fingerprints() []uint64 {
	if h.replica == nil {
		return nil
	}
	return h.replica.Fingerprints()
}

func (h *syncedRows) apply(w *protocol.Welcome, p *protocol.Patch) error {
	if !p.Reset && w.SchemaID == h.schema.id {
		moved, err := h.replica.Apply(p)
		if err == nil {
			h.tracker.add(moved, p.FromStep+1, h.replica.Len())
		}
		return err
	}
	next := h.schema
	if w.SchemaID != next.id {
		next = schema{w.SchemaID, w.Schema}
	}
	fresh, err := replica.New(next.text)
	if err != nil {
		return err
	}
	if fresh.Salt, fresh.Indexed, fresh.Toll = h.salt, h.driver.stored, h.toll; !p.Reset {
		fresh.Inherit(h.replica, p)
	}
	if _, err := fresh.Apply(&protocol.Patch{Deletes: p.Deletes, Puts: p.Puts, Digest: p.Digest}); err != nil {
		return err
	}
	h.replica, h.schema, h.distrust, h.tracker = fresh, next, false, tracker{since: p.FromStep + 1}
	return nil
}
