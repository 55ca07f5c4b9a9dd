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

// space is the slabs of the process. Small ones are numbered upwards from 1, and large blocks downwards from the end.
var space = struct {
	sync.Mutex
	small, large int // how many numbers have ever been given out
	pages        pages
	warm, cold   []number         // unused slabs that still have their pages, and those that have given them back
	kept         map[int][]number // freed large blocks that are still mapped, by their mappedSize
	unmapped     []number         // the numbers of the others
	used         atomic.Int32
	taken        atomic.Int64
}{kept: map[int][]number{}}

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

func pop(numbers *[]number) (n number) {
	if last := len(*numbers) - 1; last >= 0 {
		n, *numbers = (*numbers)[last], (*numbers)[:last]
	}
	return n
}

// newNumber counts one more number of a kind.
func newNumber(kind *int) int {
	if space.small+space.large+1 >= mostSlabs {
		panic("slab: out of block numbers")
	}
	*kind++
	return *kind
}

func mustMap(size int) []byte {
	memory, err := mapped.Zeroes(size)
	if err != nil {
		panic(err)
	}
	return memory
}

func startOf(memory []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(memory))) }

// takeSlab gives a heap a slab for blocks of one size.
func takeSlab(heap uint32, size int) number {
	space.Lock()
	defer space.Unlock()
	n := pop(&space.warm)
	if n == 0 && len(space.cold) > 0 {
		n = pop(&space.cold)
		space.pages.countHole(n, false)
	} else if n == 0 {
		n = number(newNumber(&space.small))
		places[n].start = space.pages.carve(n)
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
	n := pop(&kept)
	if n != 0 {
		space.kept[mappedSize(size)], places[n].size, places[n].heap = kept, uint32(size), heap
		count(n, 1)
	}
	if space.Unlock(); n != 0 {
		clear((Block(n) << offsetBits).memory())
		return n
	}
	memory := mustMap(mappedSize(size))
	space.Lock()
	defer space.Unlock()
	if n = pop(&space.unmapped); n == 0 {
		n = number(mostSlabs - newNumber(&space.large))
	}
	places[n] = place{startOf(memory), uint32(size), heap}
	count(n, 1)
	return n
}

// giveBack takes a slab or a large block from its heap. The calls of the kernel are made without the lock.
func giveBack(n number) {
	size := mappedSize(max(int(places[n].size), slabSize))
	memory := unsafe.Slice((*byte)(unsafe.Add(nil, places[n].start)), size)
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
	switch space.Lock(); {
	case size == slabSize:
		space.cold = append(space.cold, n)
		space.pages.countHole(n, true)
	case size <= mostKept:
		space.kept[size] = append(space.kept[size], n)
	default:
		space.unmapped = append(space.unmapped, n)
	}
}

// numbersOf returns the slabs and large blocks that a heap has.
func numbersOf(heap uint32) (found []number) {
	space.Lock()
	defer space.Unlock()
	for _, span := range [][2]int{{1, space.small + 1}, {mostSlabs - space.large, mostSlabs}} {
		for n := span[0]; n < span[1]; n++ {
			if places[n].heap == heap {
				found = append(found, number(n))
			}
		}
	}
	return found
}
