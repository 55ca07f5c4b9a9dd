package slab

import (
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
var space struct {
	sync.Mutex
	small, large int      // how many numbers have ever been given out
	arena        []byte   // the part of the latest mapping that is not yet a slab
	warm, cold   []number // unused slabs that still have their pages, and those that have given them back
	spare        []number // of large blocks that were freed
	used         atomic.Int32
}

const (
	// Slabs are mapped a few at a time, since one large reservation fails under ulimit -v.
	arenaSize = 64 << 20
	mostWarm  = 64
)

// Full reports whether the process has used most of the numbers for blocks, which cover 16 GiB. Whoever takes on new work
// must then refuse it, since Alloc panics once they are all gone.
func Full() bool { return space.used.Load() > mostSlabs/8*7 }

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
	if n == 0 {
		n = pop(&space.cold)
	}
	if n == 0 {
		if len(space.arena) == 0 {
			// Each row that a change reaches lies in a page of its own, and in a virtual machine finding a small page takes
			// longer than reading from it. The first slabs stay in small ones, so that a quiet process stays small.
			if space.arena = mustMap(arenaSize); space.small > 0 {
				mapped.AdviseHuge(space.arena, true)
			}
		}
		n = number(newNumber(&space.small))
		places[n].start, space.arena = startOf(space.arena), space.arena[slabSize:]
	}
	places[n].size, places[n].heap, states[n] = uint32(size), heap, state{}
	space.used.Add(1)
	return n
}

// takeLarge maps one block of whole pages.
func takeLarge(heap uint32, size int) number {
	memory := mustMap(size)
	space.Lock()
	defer space.Unlock()
	n := pop(&space.spare)
	if n == 0 {
		n = number(mostSlabs - newNumber(&space.large))
	}
	places[n] = place{startOf(memory), uint32(size), heap}
	space.used.Add(1)
	return n
}

// giveBack takes a slab or a large block from its heap. The calls of the kernel are made without the lock.
func giveBack(n number) {
	size, list := max(int(places[n].size), slabSize), &space.warm
	memory := unsafe.Slice((*byte)(unsafe.Add(nil, places[n].start)), size)
	space.Lock()
	defer space.Unlock()
	if places[n].heap = 0; size > slabSize || len(space.warm) >= mostWarm {
		space.Unlock()
		if list = &space.cold; size > slabSize {
			list = &space.spare
			mapped.Free(memory)
		} else {
			mapped.Discard(memory)
		}
		space.Lock()
	}
	*list = append(*list, n)
	space.used.Add(-1)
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
