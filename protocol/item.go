package protocol

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"
)

// Items is a run of rows or keys, each with its table. In JSON it is base64.
type Items []byte

// Append adds one row or key.
func (s Items) Append(table uint32, data []byte) Items {
	s = binary.AppendUvarint(s, uint64(table))
	s = binary.AppendUvarint(s, uint64(len(data)))
	return append(s, data...)
}

// All yields each item's table and bytes, up to the first that is malformed.
func (s Items) All() iter.Seq2[uint32, []byte] {
	return func(yield func(uint32, []byte) bool) {
		for at := 0; at < len(s); {
			table, start, end := s.itemAt(at)
			if at = end; end < 0 || !yield(table, s[start:end:end]) {
				return
			}
		}
	}
}

// Count returns the number of items, and whether all are well formed.
func (s Items) Count() (n int, ok bool) {
	at := 0
	for ; 0 <= at && at < len(s); n++ {
		_, _, at = s.itemAt(at)
	}
	return n, at >= 0
}

// itemAt returns the table of the item that begins at a place, and where its bytes are. End is -1 if it is malformed.
func (s Items) itemAt(at int) (table uint32, start, end int) {
	if start = at + 2; start <= len(s) && s[at]|s[at+1] < 0x80 { // as for most keys and short rows
		if end = start + int(s[at+1]); end <= len(s) {
			return uint32(s[at]), start, end
		}
	}
	r := reader{rest: s[at:]}
	table, data := r.item()
	if end = len(s) - len(r.rest); r.bad {
		return 0, 0, -1
	}
	return table, end - len(data), end
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Hash is a row's or a key's term in a digest. The finalizer keeps the linear structure of a CRC from cancelling in a sum.
func Hash(table uint32, data []byte) uint32 {
	return mix(crc32.Checksum(data, castagnoli) + table*0x9e3779b1)
}

// mix is the 32-bit finalizer of MurmurHash3.
func mix(h uint32) uint32 {
	h = (h ^ h>>16) * 0x85ebca6b
	h = (h ^ h>>13) * 0xc2b2ae35
	return h ^ h>>16
}

// reader consumes untrusted bytes. After the first mistake it is empty and bad, and returns zero values.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) fail() { r.rest, r.bad = nil, true }

func (r *reader) uvarint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) id() uint32 {
	v := r.uvarint()
	if v > math.MaxUint32 {
		r.fail()
	}
	return uint32(v)
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.fail()
		return nil
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) string() string { return string(r.take(r.uvarint())) }

func (r *reader) item() (uint32, []byte) { return r.id(), r.take(r.uvarint()) }

func (r *reader) items() (Items, int) {
	n := r.uvarint()
	start := r.rest
	for i := uint64(0); i < n && !r.bad; i++ {
		r.item()
	}
	return start[:len(start)-len(r.rest)], int(n)
}
