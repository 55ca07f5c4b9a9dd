package main

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/protocol"
)

const header, slab = 16, 64 << 10

var hasher = rows.Hasher{Seed: 1}

// classSize goes by 8 up to 256 bytes, and then by eight steps to each doubling.
func classSize(n int) int {
	step := 8
	if n > 256 {
		step = 1 << (bits.Len(uint(n-1)) - 4)
	}
	return (n + step - 1) / step * step
}

func itemSize(cells []byte) int { return 1 + (bits.Len(uint(len(cells))|1)+6)/7 + len(cells) }

type rowHeader struct {
	holds   atomic.Int32
	key     uint32
	version uint64
}

// table keeps each version of a row once. A slot is a key's number above a row's.
type table struct {
	memory []byte
	used   atomic.Int64
	slots  []uint64 // the spike never grows them
	each   int
	shards [1024]struct {
		sync.Mutex
		_ [56]byte
	}
}

func newTable(rows int) *table {
	t := &table{memory: must(mapped.Zeroes(8 << 30)), each: rows*3/2/1024 + 256}
	index := must(mapped.Zeroes(t.each * 1024 * 8))
	mapped.AdviseHuge(t.memory, true)
	mapped.AdviseHuge(index, true)
	t.slots = mapped.As[uint64](index)
	t.used.Store(slab)
	return t
}

func (t *table) header(ref uint32) *rowHeader {
	return (*rowHeader)(unsafe.Pointer(&t.memory[int(ref)*8]))
}

func (t *table) item(ref uint32) (table uint32, cells, item []byte) {
	b := t.memory[int(ref)*8+header:]
	id, n := binary.Uvarint(b)
	size, m := binary.Uvarint(b[n:])
	return uint32(id), b[n+m:][:size], b[:n+m+int(size)]
}

// home goes by the top 28 bits, so that all keys which could take the same number meet.
func (t *table) home(key uint32) ([]uint64, int) {
	return t.slots[int(key>>22)*t.each:][:t.each], int(uint64(key&^15<<10) * uint64(t.each) >> 32)
}

// worker has its own free blocks.
type worker struct {
	*table
	free map[int]*[]uint32
	tiny [33][]uint32
}

func (w *worker) class(size int) *[]uint32 {
	if size <= 256 {
		return &w.tiny[size/8]
	}
	if w.free[size] == nil {
		w.free[size] = new([]uint32)
	}
	return w.free[size]
}

func (t *table) worker() *worker { return &worker{table: t, free: map[int]*[]uint32{}} }

func (w *worker) alloc(size int) (ref uint32) {
	size = classSize(size)
	list := w.class(size)
	if len(*list) == 0 {
		n := max(slab/size, 1)
		for end := int(w.used.Add(int64(n * size))); n > 0; n-- {
			end -= size
			*list = append(*list, uint32(end/8))
		}
	}
	ref, *list = (*list)[len(*list)-1], (*list)[:len(*list)-1]
	return ref
}

func (w *worker) giveBack(ref uint32, size int) {
	list := w.class(classSize(size))
	*list = append(*list, ref)
}

func (w *worker) intern(hash, table uint32, key, cells []byte, version uint64) uint64 {
	lock := &w.shards[hash>>22]
	lock.Lock()
	defer lock.Unlock()
	slots, i := w.home(hash)
	taken, number, known := uint16(0), uint32(0), false
	for ; slots[i] != 0; i = next(i, len(slots)) {
		if other := uint32(slots[i] >> 32); other>>4 == hash>>4 {
			h := w.header(uint32(slots[i]))
			id, has, _ := w.item(uint32(slots[i]))
			if id == table && h.version == version && bytes.Equal(has, cells) {
				h.holds.Add(1)
				return slots[i]
			} else if id == table && bytes.HasPrefix(has, key) {
				number, known = other, true
			}
			taken |= 1 << (other & 15)
		}
	}
	if !known {
		number = hash&^15 | uint32(bits.TrailingZeros16(^taken))
	}
	ref := w.alloc(header + itemSize(cells) + min(int(table>>7), 1))
	h := w.header(ref)
	h.key, h.version = number, version
	*(*int32)(unsafe.Pointer(&h.holds)) = 1
	_ = protocol.Items(w.memory[int(ref)*8+header:][:0]).Append(table, cells)
	slots[i] = uint64(number)<<32 | uint64(ref)
	return slots[i]
}

func next(i, n int) int {
	if i+1 == n {
		return 0
	}
	return i + 1
}

// release takes the last hold only under the shard's lock, so intern never finds a row that is being freed.
func (w *worker) release(member uint64) {
	h := w.header(uint32(member))
	for n := h.holds.Load(); n > 1; n = h.holds.Load() {
		if h.holds.CompareAndSwap(n, n-1) {
			return
		}
	}
	lock := &w.shards[member>>54]
	lock.Lock()
	defer lock.Unlock()
	if h.holds.Add(-1) > 0 {
		return
	}
	slots, i := w.home(h.key)
	for slots[i] != member {
		i = next(i, len(slots))
	}
	for j := next(i, len(slots)); slots[j] != 0; j = next(j, len(slots)) {
		if _, home := w.home(uint32(slots[j] >> 32)); mayMove(home, i, j) {
			slots[i], i = slots[j], j
		}
	}
	slots[i] = 0
	_, _, item := w.item(uint32(member))
	w.giveBack(uint32(member), header+len(item))
}

func mayMove(home, gap, at int) bool {
	if gap < at {
		return home <= gap || home > at
	}
	return home <= gap && home > at
}
