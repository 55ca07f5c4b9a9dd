package slab

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// number names a slab, or a block that is larger than one. No slab has the number 0.
type number uint32

// place is what a reader needs to know of a slab. It changes only while the slab has no live block.
type place struct {
	start uintptr
	size  uint32 // of each block
	heap  uint32 // 0 while the slab is unused
}

// These tables have no pointers, so the collector passes them over, and only the parts in use take memory.
var (
	places [mostSlabs]place
	states [mostSlabs]state
)

// space is the slabs of the process.
//
// Invariant: each number up to issued is in use, warm or free. Memory that has given its pages back keeps no number, so that
// Full is right whatever sizes were in use before.
var space = struct {
	sync.Mutex
	issued number
	free   []number
	warm   []number // unused slabs that still have their pages
	pages  pages
	cold   []uintptr         // the starts of those that have given them back
	kept   map[int][]uintptr // and of freed large blocks that are still mapped, by their mappedSize
	used   atomic.Int32
	taken  atomic.Int64
}{kept: map[int][]uintptr{}}

const mostWarm = 64

// Full reports whether the process has used most of the numbers for blocks, which cover 16 GiB. Whoever takes on new work
// must then refuse it, since Alloc panics once they are all gone.
func Full() bool { return space.used.Load() > mostSlabs/8*7 }

// Taken returns the bytes of all heaps' slabs and large blocks, with their free room.
func Taken() int64 { return space.taken.Load() }

func count(n number, more int32) {
	space.used.Add(more)
	space.taken.Add(int64(more) * int64(max(places[n].size, slabSize)))
}

func pop[T any](stack *[]T) (top T) {
	if last := len(*stack) - 1; last >= 0 {
		top, *stack = (*stack)[last], (*stack)[:last]
	}
	return top
}

func newNumber() number {
	if n := pop(&space.free); n != 0 {
		return n
	} else if space.issued+1 == mostSlabs {
		panic("slab: out of block numbers")
	}
	space.issued++
	return space.issued
}

func mustMap(size int) []byte {
	memory, err := mapped.Zeroes(size)
	if err != nil {
		panic(err)
	}
	return memory
}

func startOf(memory []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(memory))) }

func memoryAt(start uintptr, size int) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(nil, start)), size)
}

// takeSlab gives a heap a slab for blocks of one size.
func takeSlab(heap uint32, size int) number {
	space.Lock()
	defer space.Unlock()
	n := pop(&space.warm)
	if n == 0 {
		n = newNumber()
		if places[n].start = pop(&space.cold); places[n].start != 0 {
			space.pages.countHole(places[n].start, false)
		} else {
			places[n].start = space.pages.carve()
		}
	}
	places[n].size, places[n].heap, states[n] = uint32(size), heap, state{}
	count(n, 1)
	return n
}

// mostKept is the size up to which a freed large block stays mapped, without its pages, for another of its size. The holes
// of very many unmapped ones would split the process's memory into more mappings than the kernel allows.
const mostKept = 4 << 20

// mappedSize rounds up to an eighth of a doubling. The pages that a block does not use take no memory.
func mappedSize(size int) int {
	step := 1 << (bits.Len(uint(size)) - 4)
	return (size + step - 1) &^ (step - 1)
}

// takeLarge gives a heap one block that is larger than a slab, and zero.
func takeLarge(heap uint32, size int) number {
	space.Lock()
	kept := space.kept[mappedSize(size)]
	start := pop(&kept)
	space.kept[mappedSize(size)] = kept
	if space.Unlock(); start != 0 {
		clear(memoryAt(start, size))
	} else {
		start = startOf(mustMap(mappedSize(size)))
	}
	space.Lock()
	defer space.Unlock()
	n := newNumber()
	places[n] = place{start, uint32(size), heap}
	count(n, 1)
	return n
}

// giveBack takes a slab or a large block from its heap. The calls of the kernel are made without the lock.
func giveBack(n number) {
	size := mappedSize(max(int(places[n].size), slabSize))
	memory := memoryAt(places[n].start, size)
	count(n, -1)
	space.Lock()
	defer space.Unlock()
	if places[n].heap = 0; size == slabSize && len(space.warm) < mostWarm {
		space.warm = append(space.warm, n)
		return
	}
	if space.Unlock(); size > mostKept {
		mapped.Free(memory)
	} else {
		mapped.Discard(memory)
	}
	space.Lock()
	switch space.free = append(space.free, n); {
	case size == slabSize:
		space.cold = append(space.cold, startOf(memory))
		space.pages.countHole(startOf(memory), true)
	case size <= mostKept:
		space.kept[size] = append(space.kept[size], startOf(memory))
	}
}

// numbersOf returns the slabs and large blocks that a heap has.
func numbersOf(heap uint32) (found []number) {
	space.Lock()
	defer space.Unlock()
	for n := range space.issued + 1 {
		if places[n].heap == heap {
			found = append(found, n)
		}
	}
	return found
}
