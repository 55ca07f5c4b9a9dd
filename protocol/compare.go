package protocol

import (
	"encoding/binary"
	"encoding/json"
	"iter"
	"slices"
)

// Whole tells a client that has a subset of the schema the id of all of it.
type Whole struct {
	ID string `json:"id"`
}

// Compare asks which tables are not as an app knows them.
type Compare struct {
	Tables []byte `json:"tables"` // for each, the hash of its name and its digest, in 4 little-endian bytes each
}

// All yields each table's digest, by the hash of its name.
func (c *Compare) All() iter.Seq2[uint32, uint32] {
	return func(yield func(name, digest uint32) bool) {
		for table := range slices.Chunk(c.Tables, 8) {
			if len(table) < 8 || !yield(binary.LittleEndian.Uint32(table), binary.LittleEndian.Uint32(table[4:])) {
				return
			}
		}
	}
}

// Compared answers Compare.
type Compared struct {
	ID      string          `json:"id"`                // as in Whole
	Schema  json.RawMessage `json:"schema"`            // a subset with the tables that have other digests
	Missing []uint32        `json:"missing,omitempty"` // the hashes of the names that no synced table has
}
