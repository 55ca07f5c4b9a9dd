package rows

import (
	"encoding/binary"
	"math/bits"
)

// Hasher hashes keys and join values. All the sets of one node must use the same one. Its seed is secret, so that no
// client can write rows that collide. A collision costs time, and never changes an answer.
type Hasher struct {
	Seed uint64
	// Distinct, if it is not 0, is the number of different hashes. Tests use it to make collisions common.
	Distinct uint64
}

// Bytes hashes b. Different salts give unrelated hashes.
func (h Hasher) Bytes(salt uint64, b []byte) uint64 {
	const odd1, odd2 = 0x9e3779b97f4a7c15, 0xd6e8feb86659fd93
	fold := func(x, y uint64) uint64 { high, low := bits.Mul64(x, y); return high ^ low }
	state := fold(h.Seed^salt^odd2, odd1) + uint64(len(b))
	for ; len(b) >= 8; b = b[8:] {
		state = fold(state^binary.LittleEndian.Uint64(b), odd2) + state
	}
	var tail uint64
	for i, c := range b {
		tail |= uint64(c) << (8 * i)
	}
	state = fold(fold(state^tail, odd2)+state, odd1)
	if h.Distinct > 0 {
		return (state%h.Distinct + 1) * odd1
	}
	return state
}

// Key hashes a table and the cells of a key. A row's Key has the high bits of that.
func (h Hasher) Key(table uint32, key []byte) uint32 {
	return uint32(h.Bytes(uint64(table), key) >> 32)
}
