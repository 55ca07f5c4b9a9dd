package record

import (
	"bytes"
	"slices"

	"github.com/levada-sync/levada/internal/group"
)

// heldKey is a key as it is sorted. Its bytes past the head stay in the sorter's tails.
type heldKey struct {
	run   uint64 // the table, then the length
	head  uint64
	tail  uint32
	count uint32
}

// sorter puts a record's keys in order. It is kept for its buffers.
type sorter struct {
	keys, spare []heldKey
	tails       []byte
}

func (s *sorter) tailOf(k heldKey) []byte {
	return s.tails[k.tail:][:max(uint32(k.run), headBytes)-headBytes]
}

// sort is by radix: comparing keys took nine tenths of the time to encode a record.
func (s *sorter) sort(r *group.Record) {
	s.keys, s.tails = s.keys[:0], s.tails[:0]
	var varies heldKey // the bits in which some key differs from the first
	for table, key := range r.Keys.All() {
		k := heldKey{run: uint64(table)<<32 | uint64(len(key)), tail: uint32(len(s.tails)), count: r.Counts[len(s.keys)]}
		split := min(len(key), headBytes)
		for _, b := range key[:split] {
			k.head = k.head<<8 | uint64(b)
		}
		s.keys, s.tails = append(s.keys, k), append(s.tails, key[split:]...)
		varies.head, varies.run = varies.head|(k.head^s.keys[0].head), varies.run|(k.run^s.keys[0].run)
	}
	for place := range 16 {
		if varies.digit(place) != 0 {
			s.distribute(place)
		}
	}
	for rest := s.keys; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].head == rest[0].head && rest[n].run == rest[0].run {
			n++
		}
		if n > 1 {
			slices.SortFunc(rest[:n], func(a, b heldKey) int { return bytes.Compare(s.tailOf(a), s.tailOf(b)) })
		}
		rest = rest[n:]
	}
}

// digit returns a byte of the head, or from place 8 on of the run, counting from the least significant.
func (k *heldKey) digit(place int) byte {
	if place < 8 {
		return byte(k.head >> (8 * place))
	}
	return byte(k.run >> (8 * (place - 8)))
}

func (s *sorter) distribute(place int) {
	var starts [256]uint32
	for i := range s.keys {
		starts[s.keys[i].digit(place)]++
	}
	var total uint32
	for digit, n := range starts {
		starts[digit], total = total, total+n
	}
	s.spare = slices.Grow(s.spare[:0], len(s.keys))[:len(s.keys)]
	for i := range s.keys {
		digit := s.keys[i].digit(place)
		s.spare[starts[digit]] = s.keys[i]
		starts[digit]++
	}
	s.keys, s.spare = s.spare, s.keys
}
