package protocol

import (
	"encoding/binary"
	"math/bits"
)

// Salt is the key of the fingerprints in one Content. A client draws it at random, and tells only the node.
//
// Without one, whoever may write a row can prepare two versions of it with the same fingerprint and the same Hash, and a
// client that was offline would keep the older. The zero Salt is for clients that have none, and gives the plain Fingerprint.
type Salt uint64

const saltSize = 8

// Fingerprint is HalfSipHash-2-4, with 64 bits of output, of the table's name, a zero byte and the row. That hash needs no
// 64-bit integers. Its key is the salt in little-endian bytes, and the first word of its output is the low half.
func (s Salt) Fingerprint(table string, row []byte) uint64 {
	if s == 0 {
		return Fingerprint(table, row)
	}
	k0, k1 := uint32(s), uint32(s>>32)
	h := halfSip{k0, k1 ^ 0xee, k0 ^ 0x6c796765, k1 ^ 0x74656462}
	var room [128]byte
	// The head is filled up to a whole word, so that the row is not copied.
	head := append(append(room[:0], table...), 0)
	length, fill := len(head)+len(row), min(-len(head)&3, len(row))
	var last [4]byte
	for _, part := range [...][]byte{append(head, row[:fill]...), row[fill:]} {
		for ; len(part) >= 4; part = part[4:] {
			h = h.absorb(binary.LittleEndian.Uint32(part))
		}
		copy(last[:], part)
	}
	last[3] = byte(length)
	h = h.absorb(binary.LittleEndian.Uint32(last[:]))
	h.v2 ^= 0xee
	h = h.rounds(4)
	low := h.v1 ^ h.v3
	h.v1 ^= 0xdd
	h = h.rounds(4)
	return uint64(h.v1^h.v3)<<32 | uint64(low)
}

// NewContent describes the rows that have these fingerprints under the salt.
func (s Salt) NewContent(fingerprints []uint64, brief bool) Content {
	if s == 0 {
		return NewContent(fingerprints, brief)
	}
	return binary.LittleEndian.AppendUint64(NewContent(fingerprints, brief), uint64(s))
}

type halfSip struct{ v0, v1, v2, v3 uint32 }

func (h halfSip) absorb(word uint32) halfSip {
	h.v3 ^= word
	h = h.rounds(2)
	h.v0 ^= word
	return h
}

func (h halfSip) rounds(n int) halfSip {
	for range n {
		h.v0 += h.v1
		h.v1, h.v0 = bits.RotateLeft32(h.v1, 5)^h.v0, bits.RotateLeft32(h.v0, 16)
		h.v2 += h.v3
		h.v3 = bits.RotateLeft32(h.v3, 8) ^ h.v2
		h.v0 += h.v3
		h.v3 = bits.RotateLeft32(h.v3, 7) ^ h.v0
		h.v2 += h.v1
		h.v1, h.v2 = bits.RotateLeft32(h.v1, 13)^h.v2, bits.RotateLeft32(h.v2, 16)
	}
	return h
}
