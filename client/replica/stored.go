package replica

import (
	"bytes"
	"iter"
	"maps"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Load makes a replica of stored rows, or returns nil unless they all fit the schema and have this digest. It keeps their bytes,
// which saves a copy of each. So a batch stays in memory until its last row has changed.
// Sizes is what the method of that name gave, or nil.
func Load(schemaText []byte, batches iter.Seq[protocol.Items], sizes map[uint32]int, digest uint32) *Replica {
	r, err := New(schemaText)
	if err != nil {
		return nil
	}
	var key row.Row
	loaded := 0
	for batch := range batches {
		for id, data := range batch.All() {
			if !r.hasTable(id) || !validRow(r.schema.Tables[id], data) {
				return nil
			}
			t, whole := &r.tables[id], r.whole.Tables[id]
			if t.rows == nil {
				t.rows = make(map[string]row.Row, sizes[id]) // which then fills in half the time
			}
			key, loaded, r.digest = r.schema.Tables[id].AppendKey(key[:0], data), loaded+1, r.digest+protocol.Hash(id, data)
			if t.rows[string(key)] = data; whole.Families() != 0 {
				t.join(whole, string(key[:len(key)-familyCellSize]))
			}
		}
	}
	if r.confirmedDigest = digest; r.digest != digest || r.Len() != loaded {
		return nil
	}
	return r
}

// Sizes returns about how many rows each large table has, by its id.
func (r *Replica) Sizes() map[uint32]int {
	sizes := map[uint32]int{}
	for id := range r.tables {
		if n := len(r.tables[id].rows); n >= leastIndexed {
			sizes[uint32(id)] = n
		}
	}
	return sizes
}

// Digest returns that of the confirmed rows.
func (r *Replica) Digest() uint32 { return r.confirmedDigest }

// Difference returns the confirmed rows of a replica that a former one lacks, and nil for each that only the former has.
// It includes the unsure items in any case. The former may be nil.
func Difference(former, r *Replica, unsure []Item) map[Item][]byte {
	had, changed := map[Item][]byte{}, map[Item][]byte{}
	if former != nil {
		maps.Insert(had, former.Unordered)
	}
	for _, item := range unsure {
		had[item] = nil
	}
	for item, data := range r.Unordered {
		if !bytes.Equal(had[item], data) {
			changed[item] = data
		}
		delete(had, item)
	}
	for item := range had {
		changed[item] = nil
	}
	return changed
}
