package load

import (
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// saltedRows lets a replica follow a full client through a resume by content. That client salts its fingerprints, which
// can then be computed only from the rows' bytes.
type saltedRows struct {
	salt protocol.Salt       // of the last content that the client sent
	rows map[uint64]plainRow // by plain fingerprint: all that the replica holds, and some that it has dropped
}

type plainRow struct {
	table string
	data  row.Row
}

// note keeps a row that is being put.
func (s *saltedRows) note(r *replica, fingerprint uint64, table string, data row.Row) {
	if s.rows == nil {
		s.rows = map[uint64]plainRow{}
	} else if len(s.rows) > 2*r.rows.len+1024 {
		held := slices.Sorted(slices.Values(r.fingerprints()))
		maps.DeleteFunc(s.rows, func(f uint64, _ plainRow) bool {
			_, found := slices.BinarySearch(held, f)
			return !found
		})
	}
	s.rows[fingerprint] = plainRow{table, slices.Clone(data)}
}

// keptBy returns a test of whether a patch by content keeps one of the replica's rows.
func (r *replica) keptBy(p *protocol.Patch) func(*heldRow) bool {
	asOffered := func(fingerprint uint64) uint64 {
		if r.salted == nil {
			return fingerprint
		}
		plain := r.salted.rows[fingerprint]
		return r.salted.salt.Fingerprint(plain.table, plain.data)
	}
	fingerprints := r.fingerprints()
	for i, f := range fingerprints {
		fingerprints[i] = asOffered(f)
	}
	content, _ := protocol.NewContent(fingerprints, p.Brief).Index()
	return func(h *heldRow) bool { return p.Keeps(content, asOffered(h.fingerprint)) }
}

// offeredSalt returns the salt of the content in a client's frame, if that has one.
func offeredSalt(frame []byte) (_ protocol.Salt, ok bool) {
	var content protocol.Content
	switch m, _ := protocol.Unmarshal(frame); m := m.(type) {
	case *protocol.Hello:
		content = m.Content
	case *protocol.Have:
		content = m.Content
	}
	index, ok := content.Index()
	return index.Salt, ok && len(content) > 0
}
