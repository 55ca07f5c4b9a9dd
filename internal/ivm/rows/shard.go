package rows

import (
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/slab"
)

const shardBits = 8

// shard is the live rows whose keys have the same top bits. It is a hash table with linear probing, kept in the order of
// the keys, so a search for a row that is absent stops early. Each shard grows by itself, which takes little time.
//
// Invariant: each live Key has one slot, at its home or after it with no gap between. The last slot is empty. A slot has
// the newest version of its row. While older versions live they have one reference to it between them, since it reserves their Key.
type shard struct {
	sync.Mutex
	block        slab.Block
	homes, count int32
	ownBits      Key // as in the Table
	heap         *slab.Heap
	older        map[Key]int32 // how many live versions are not in a slot; no entry is 0
	// Where the slots are and how many are homes, for those who only prefetch, and take no lock.
	start atomic.Uintptr
	width atomic.Int32
	// atEnd says that a row may have reached the last slot but one. Looking there would cost each insert a wait for memory.
	atEnd bool
	_     [4]byte // fills a cache line
}

// A shard is laid out with usualLoad, and again when it is outside the other two. They are percentages.
const leastLoad, usualLoad, mostLoad = 30, 64, 86

var noSlots = make([]Row, 1)

func (s *shard) slots() []Row {
	if s.block == 0 {
		return noSlots
	}
	return slab.Slice[Row](s.block)
}

func (s *shard) home(key Key) int {
	return int(uint64(key&^s.ownBits<<shardBits) * uint64(s.homes) >> 32)
}

// span returns the slots in which a key is sought, to be fetched ahead. A node has far more than its caches have room for.
func (s *shard) span(key Key) mapped.Span {
	offset := slab.SizeOf[Row](int(uint64(key<<shardBits) * uint64(s.width.Load()) >> 32))
	return mapped.Span(s.start.Load()) + mapped.Span(offset&^(mapped.CacheLine-1))
}

// seek returns the place that a key has, or would have.
func (s *shard) seek(slots []Row, key Key) int {
	i := s.home(key)
	for slots[i].block != 0 && slots[i].Key < key {
		i++
	}
	return i
}

func (s *shard) insert(r Row) {
	slots := s.slots()
	if 100*int(s.count) >= mostLoad*int(s.homes) || s.atEnd && slots[len(slots)-2].block != 0 {
		slots = s.layOut()
	}
	i := s.seek(slots, r.Key)
	for ; r.block != 0; i++ {
		r, slots[i] = slots[i], r
	}
	s.count, s.atEnd = s.count+1, s.atEnd || i == len(slots)-1
}

// layOut moves the rows to a block of the right size, which has room for another.
func (s *shard) layOut() []Row {
	const fewestHomes, tail = 8, 8
	old, oldBlock := s.slots(), s.block
	if len(s.older) == 0 {
		s.older = nil // a map never shrinks
	}
	s.homes = int32(max(100*int(s.count)/usualLoad, fewestHomes))
	end := 0
	for _, r := range old {
		if r.block != 0 {
			end = max(end, s.home(r.Key)) + 1
		}
	}
	s.block = s.heap.Alloc(slab.SizeOf[Row](max(end, int(s.homes)) + tail + int(s.homes)/64))
	slots := s.slots()
	s.start.Store(uintptr(mapped.SpanOf(&slots[0], 2)))
	s.width.Store(s.homes)
	end, s.atEnd = 0, false
	for _, r := range old {
		if r.block != 0 {
			end = max(end, s.home(r.Key)) + 1
			slots[end-1] = r
		}
	}
	s.heap.Free(oldBlock)
	return slots
}

// addVersion takes another version of a slot's row.
func (s *shard) addVersion(slot *Row, added Row, newest bool) Row {
	older := s.older[slot.Key]
	if older == 0 {
		slot.Retain()
	}
	if replaced := *slot; newest {
		if *slot = added.Retain(); replaced.refs().Add(-1) == 0 {
			s.heap.Free(replaced.block)
			return added
		}
	}
	if s.older == nil {
		s.older = map[Key]int32{}
	}
	s.older[slot.Key] = older + 1
	return added
}

func (s *shard) release(r Row) {
	s.Lock()
	defer s.Unlock()
	if refs := r.refs().Add(-1); refs > 0 {
		return
	} else if refs < 0 {
		panic("rows: a row is released more often than it was retained")
	}
	slots := s.slots()
	i := s.seek(slots, r.Key)
	if slots[i] != r {
		s.heap.Free(r.block)
		if older := s.older[r.Key] - 1; older > 0 {
			s.older[r.Key] = older
			return
		}
		if delete(s.older, r.Key); slots[i].refs().Add(-1) > 0 {
			return
		}
	}
	s.heap.Free(slots[i].block)
	for ; slots[i+1].block != 0 && s.home(slots[i+1].Key) <= i; i++ {
		slots[i] = slots[i+1]
	}
	slots[i] = Row{}
	if s.count--; s.count == 0 {
		s.heap.Free(s.block)
		s.block, s.homes, s.older = 0, 0, nil
	} else if 100*int(s.count+8) < leastLoad*int(s.homes) {
		s.layOut()
	}
}
