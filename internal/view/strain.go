package view

import (
	"hash/crc32"
	"hash/maphash"
	"math"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Strain makes what is rare on a node common enough to be met on a test's few rows. It changes no answer. A node leaves
// it zero.
type Strain struct {
	Hashes       Hashes `json:"hashes,omitempty"`
	History      int    `json:"history,omitempty"`       // in place of maxHistory
	Arena        int    `json:"arena,omitempty"`         // in place of its capacity
	FirstAttempt int    `json:"first_attempt,omitempty"` // in place of firstAttempt
	Listed       int    `json:"listed,omitempty"`        // in place of maxListed and leastRanked
	LongList     int    `json:"long_list,omitempty"`     // in place of longList
	FutileHits   int    `json:"futile_hits,omitempty"`   // in place of futileHits
	Drift        int    `json:"drift,omitempty"`         // in place of leastDrift
	ViaReads     int    `json:"via_reads,omitempty"`     // in place of viaReads
}

// Hashes is how many different hashes there are, the same in every process. With 0 they have 32 bits and are keyed,
// unlike the protocol's, so that no client can write rows that collide.
type Hashes uint32

// AllHashes hardly ever collide, and then in every process alike.
const AllHashes Hashes = math.MaxUint32

var hashSeed = maphash.MakeSeed()

func (n Hashes) of(key []byte, salt uint32) uint32 {
	if n != 0 {
		return crc32.ChecksumIEEE(key) % uint32(n)
	}
	return uint32(maphash.Bytes(hashSeed, key)) + salt
}

// route may collide, which only shows a window a row that it then turns down.
func (n Hashes) route(route *query.Route, key []byte) uint32 {
	if n == AllHashes {
		return n.of(append([]byte(route.Name), key...), 0)
	}
	return n.of(key, uint32(route.ID))
}

func (n Hashes) content(table uint32, r row.Row) uint32 { return n.of(r, table) }
