package replica

import (
	"bytes"
	"maps"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Loader makes a replica of stored rows, and trusts none of them.
type Loader struct {
	replica *Replica    // nil once anything is wrong
	rows    [][]row.Row // by table id; a map that is made at its final size fills in half the time
}

// NewLoader takes the stored schema.
func NewLoader(schemaText []byte) *Loader {
	r, err := New(schemaText)
	if err != nil {
		return new(Loader)
	}
	return &Loader{replica: r, rows: make([][]row.Row, len(r.tables))}
}

// Add copies a row.
func (l *Loader) Add(table uint32, data []byte) {
	if r := l.replica; r == nil || !r.hasTable(table) || !validRow(r.schema.Tables[table], data) {
		l.replica = nil
		return
	}
	l.rows[table], l.replica.digest = append(l.rows[table], bytes.Clone(data)), l.replica.digest+protocol.Hash(table, data)
}

// Finish returns the replica, or nil unless its rows have this digest.
func (l *Loader) Finish(digest uint32) *Replica {
	r := l.replica
	if r == nil || r.digest != digest {
		return nil
	}
	r.confirmedDigest = digest
	var key row.Row
	for id, rows := range l.rows {
		if len(rows) == 0 {
			continue
		}
		t, whole := &r.tables[id], r.whole.Tables[id]
		t.rows = make(map[string]row.Row, len(rows))
		for _, data := range rows {
			key = r.schema.Tables[id].AppendKey(key[:0], data)
			if t.rows[string(key)] = data; whole.Families() != 0 {
				t.join(whole, string(key[:len(key)-familyCellSize]))
			}
		}
		if len(t.rows) != len(rows) {
			return nil
		}
	}
	return r
}

// Digest returns that of the confirmed rows.
func (r *Replica) Digest() uint32 { return r.confirmedDigest }

// Difference returns the confirmed rows of a replica that a former one lacks, and nil for each that only the former has.
// It includes the unsure items in any case. The former may be nil.
func Difference(former, r *Replica, unsure []Item) map[Item][]byte {
	had, changed := map[Item][]byte{}, map[Item][]byte{}
	if former != nil {
		maps.Insert(had, former.Confirmed())
	}
	for _, item := range unsure {
		had[item] = nil
	}
	for item, data := range r.Confirmed() {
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
