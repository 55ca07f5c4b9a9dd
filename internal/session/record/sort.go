package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/levada-sync/levada/internal/engine/group"
)

// heldKey is a key as it is sorted. Its bytes past the head stay in the sorter's tails.
type heldKey struct {
	head  uint64
	tail  uint32
	count uint32
}

// keyRun is the keys that share a table and a length.
type keyRun struct {
	table, length uint32
	keys          []heldKey
}

// sorter puts a record's keys in order. It is kept for its buffers.
type sorter struct {
	runs   []keyRun
	places map[uint64]int // in runs, by table and length
	spare  []heldKey
	tails  []byte
}

func (s *sorter) tailOf(r *keyRun, k heldKey) []byte {
	return s.tails[k.tail:][:max(r.length, headBytes)-headBytes]
}

func (s *sorter) sort(r *group.Record) {
	s.runs, s.tails = s.runs[:0], s.tails[:0]
	clear(s.places)
	counts := r.Counts
	var run *keyRun
	for table, key := range r.Keys.All() {
		k := heldKey{tail: uint32(len(s.tails)), count: counts[0]}
		counts = counts[1:]
		if len(key) >= headBytes {
			k.head, s.tails = binary.BigEndian.Uint64(key), append(s.tails, key[headBytes:]...)
		} else {
			for _, b := range key {
				k.head = k.head<<8 | uint64(b)
			}
		}
		if run == nil || run.table != table || run.length != uint32(len(key)) {
			run = s.runOf(table, uint32(len(key)))
		}
		run.keys = append(run.keys, k)
	}
	for i := range s.runs {
		s.sortRun(&s.runs[i])
	}
}

func (s *sorter) runOf(table, length uint32) *keyRun {
	name := uint64(table)<<32 | uint64(length)
	place, ok := s.places[name]
	if !ok {
		place = len(s.runs)
		s.places[name], s.runs = place, slices.Grow(s.runs, 1)[:place+1]
		s.runs[place] = keyRun{table, length, s.runs[place].keys[:0]}
	}
	return &s.runs[place]
}

// sortRun sorts by radix on the highest bits in which the heads differ, and compares only the keys that tie in those.
// Comparing them all took nine tenths of the time to encode a record.
func (s *sorter) sortRun(r *keyRun) {
	const worthRadix, radixBits = 16, 24
	var varies uint64
	for _, k := range r.keys {
		varies |= k.head ^ r.keys[0].head
	}
	unsorted := 64
	if top := bits.Len64(varies); len(r.keys) >= worthRadix {
		unsorted = max(top-radixBits, 0)
		for shift := unsorted; shift < top; shift += 8 {
			s.distribute(r, shift)
		}
	}
	for rest := r.keys; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].head>>unsorted == rest[0].head>>unsorted {
			n++
		}
		if n > 1 {
			slices.SortFunc(rest[:n], func(a, b heldKey) int {
				return cmp.Or(cmp.Compare(a.head, b.head), bytes.Compare(s.tailOf(r, a), s.tailOf(r, b)))
			})
		}
		rest = rest[n:]
	}
}

func (s *sorter) distribute(r *keyRun, shift int) {
	var starts [256]uint32
	for _, k := range r.keys {
		starts[byte(k.head>>(shift&63))]++
	}
	var total uint32
	for digit, n := range &starts {
		starts[digit], total = total, total+n
	}
	s.spare = append(s.spare[:0], r.keys...)
	for _, k := range s.spare {
		digit := byte(k.head >> (shift & 63))
		r.keys[starts[digit]] = k
		starts[digit]++
	}
}
