package record

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"sync"

	"github.com/levada-sync/levada/internal/engine/patch"
)

// A stored record, in varints unless a width is given:
//
//	format, epoch (length and bytes), version, step
//	n, then n queries: id, 8-byte hash
//	n, then n runs of the keys that share a table and a length: table, length, n, then n keys in order
//	n, then n counts other than 1: how many keys further on, count
//	4-byte CRC-32C of the client id and all of the above
//
// A key is its head, the first 8 bytes as a number, less the head of the key before it; and then its other bytes.
// Integer keys that are near each other thus take one or two bytes.
const (
	format    = 1
	headBytes = 8
)

var (
	errDamaged = errors.New("the record is damaged, or of another format")
	sorters    = sync.Pool{New: func() any { return &sorter{places: map[uint64]int{}} }}
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Encode returns the value that is stored for a record.
func Encode(r *patch.Record) []byte { return appendRecord(nil, r) }

func appendRecord(dst []byte, r *patch.Record) []byte {
	start := len(dst)
	dst = appendNumbers(dst, format, uint64(len(r.Position.Epoch)))
	dst = append(dst, r.Position.Epoch...)
	dst = appendNumbers(dst, r.Position.Version, r.Position.Step, uint64(len(r.Queries)))
	for _, q := range r.Queries {
		dst = binary.LittleEndian.AppendUint64(appendNumbers(dst, uint64(q.ID)), q.Hash)
	}
	s := sorters.Get().(*sorter)
	defer sorters.Put(s)
	s.sort(r)
	dst = s.appendCounts(s.appendClasses(dst))
	return binary.LittleEndian.AppendUint32(dst, checksum(r.Client, dst[start:]))
}

func (s *sorter) appendClasses(dst []byte) []byte {
	dst = appendNumbers(dst, uint64(len(s.classes)))
	for i := range s.classes {
		class, previous := &s.classes[i], uint64(0)
		dst = appendNumbers(dst, uint64(class.table), uint64(class.length), uint64(len(class.keys)))
		for _, k := range class.keys {
			dst, previous = append(binary.AppendUvarint(dst, k.head-previous), s.tailOf(class, k)...), k.head
		}
	}
	return dst
}

func (s *sorter) appendCounts(dst []byte) []byte {
	counts := make([]byte, 0, 1024)
	var n, further uint64
	for _, class := range s.classes {
		for _, k := range class.keys {
			if k.count != 1 {
				counts, n, further = appendNumbers(counts, further, uint64(k.count)), n+1, 0
			}
			further++
		}
	}
	return append(appendNumbers(dst, n), counts...)
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func checksum(client string, body []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(client), castagnoli), castagnoli, body)
}

// Decode fails unless the value is whole, and is this client's.
func Decode(client string, value []byte) (*patch.Record, error) {
	end := len(value) - crc32.Size
	if end < 0 || binary.LittleEndian.Uint32(value[end:]) != checksum(client, value[:end]) {
		return nil, errDamaged
	}
	d := decoder{rest: value[:end]}
	if d.number() != format {
		return nil, errDamaged
	}
	// Room for keys of two or three stored bytes each, which is usual.
	r := &patch.Record{Client: client, Keys: make([]byte, 0, 3*end), Counts: make([]uint32, 0, end/2)}
	r.Position.Epoch = string(d.take(d.number()))
	r.Position.Version, r.Position.Step = d.number(), d.number()
	for n := d.number(); n > 0 && !d.bad; n-- {
		if id, hash := d.small(), d.take(8); !d.bad {
			r.Queries = append(r.Queries, patch.RecordedQuery{ID: id, Hash: binary.LittleEndian.Uint64(hash)})
		}
	}
	for n := d.number(); n > 0 && !d.bad; n-- {
		d.run(r)
	}
	for n, at := d.number(), uint64(0); n > 0 && !d.bad; n-- {
		if at += uint64(d.small()); at >= uint64(len(r.Counts)) {
			return nil, errDamaged
		}
		r.Counts[at] = d.small()
	}
	if d.bad || len(d.rest) > 0 {
		return nil, errDamaged
	}
	return r, nil
}

// decoder consumes stored bytes. Once it is bad, what it returns means nothing.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) run(r *patch.Record) {
	table, length := d.small(), uint64(d.small())
	split := min(length, headBytes)
	lead := appendNumbers(make([]byte, 0, 2*binary.MaxVarintLen32), uint64(table), length) // of each item
	keys, head := r.Keys, uint64(0)
	for n := d.number(); n > 0 && !d.bad; n-- {
		head += d.number()
		for _, b := range lead {
			keys = append(keys, b)
		}
		keys = binary.BigEndian.AppendUint64(keys, head<<(8*(headBytes-split)))[:len(keys)+int(split)]
		if r.Counts = append(r.Counts, 1); length > split {
			keys = append(keys, d.take(length-split)...)
		}
	}
	r.Keys = keys
}

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint(d.rest)
	d.bad = d.bad || size <= 0
	d.rest = d.rest[max(size, 0):]
	return n
}

func (d *decoder) small() uint32 {
	n := d.number()
	d.bad = d.bad || n > math.MaxUint32
	return uint32(n)
}

func (d *decoder) take(n uint64) []byte {
	if n > uint64(len(d.rest)) {
		d.bad = true
		return nil
	}
	taken := d.rest[:n]
	d.rest = d.rest[n:]
	return taken
}
