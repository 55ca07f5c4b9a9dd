package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/levada-sync/levada/internal/engine/patch"
)

// sortKey is a key as it is sorted. Its bytes past the head stay in the sorter's tails.
type sortKey struct {
	head  uint64
	tail  uint32
	count uint32
}

// keyClass is the keys that share a table and a length.
type keyClass struct {
	table, length uint32
	keys          []sortKey
}

// sorter puts a record's keys in order. It is kept for its buffers.
type sorter struct {
	classes []keyClass
	places  map[uint64]int // in runs, by table and length
	spare   []sortKey
	tails   []byte
}

func (s *sorter) tailOf(c *keyClass, k sortKey) []byte {
	return s.tails[k.tail:][:max(c.length, headBytes)-headBytes]
}

func (s *sorter) sort(r *patch.Record) {
	s.classes, s.tails = s.classes[:0], s.tails[:0]
	clear(s.places)
	counts := r.Counts
	var class *keyClass
	for table, key := range r.Keys.All() {
		k := sortKey{tail: uint32(len(s.tails)), count: counts[0]}
		counts = counts[1:]
		if len(key) >= headBytes {
			k.head, s.tails = binary.BigEndian.Uint64(key), append(s.tails, key[headBytes:]...)
		} else {
			for _, b := range key {
				k.head = k.head<<8 | uint64(b)
			}
		}
		if class == nil || class.table != table || class.length != uint32(len(key)) {
			class = s.classOf(table, uint32(len(key)))
		}
		class.keys = append(class.keys, k)
	}
	for i := range s.classes {
		s.sortClass(&s.classes[i])
	}
}

func (s *sorter) classOf(table, length uint32) *keyClass {
	name := uint64(table)<<32 | uint64(length)
	place, ok := s.places[name]
	if !ok {
		place = len(s.classes)
		s.places[name], s.classes = place, slices.Grow(s.classes, 1)[:place+1]
		s.classes[place] = keyClass{table, length, s.classes[place].keys[:0]}
	}
	return &s.classes[place]
}

// sortClass sorts by radix on the highest bits in which the heads differ, and compares only the keys that tie in those.
// Comparing them all took nine tenths of the time to encode a record.
func (s *sorter) sortClass(c *keyClass) {
	const worthRadix, radixBits = 16, 24
	var varies uint64
	for _, k := range c.keys {
		varies |= k.head ^ c.keys[0].head
	}
	unsorted := 64
	if top := bits.Len64(varies); len(c.keys) >= worthRadix {
		unsorted = max(top-radixBits, 0)
		for shift := unsorted; shift < top; shift += 8 {
			s.distribute(c, shift)
		}
	}
	for rest := c.keys; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].head>>unsorted == rest[0].head>>unsorted {
			n++
		}
		if n > 1 {
			slices.SortFunc(rest[:n], func(a, b sortKey) int {
				return cmp.Or(cmp.Compare(a.head, b.head), bytes.Compare(s.tailOf(c, a), s.tailOf(c, b)))
			})
		}
		rest = rest[n:]
	}
}

func (s *sorter) distribute(c *keyClass, shift int) {
	var starts [256]uint32
	for _, k := range c.keys {
		starts[byte(k.head>>(shift&63))]++
	}
	var total uint32
	for digit, n := range &starts {
		starts[digit], total = total, total+n
	}
	s.spare = append(s.spare[:0], c.keys...)
	for _, k := range s.spare {
		digit := byte(k.head >> (shift & 63))
		c.keys[starts[digit]] = k
		starts[digit]++
	}
}
