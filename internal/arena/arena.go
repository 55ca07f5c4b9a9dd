// Package arena is memory for the millions of small things that views and groups hold.
//
// They are touched at random, so their cost is cache and TLB misses. Here they lie in huge pages, which Go's heap
// does not ask for, and the collector neither scans them nor leaves room for as much garbage again. Nothing in an arena
// may hold a pointer. One goroutine owns an arena and all that is in it.
package arena

import (
	"math/bits"
	"unsafe"

	"github.com/levada-sync/levada/internal/mapped"
)

// Block is the place of an allocation. 0 is none.
type Block uint32

const (
	// Unit is the bytes from one Block to the next.
	Unit = 8
	// Capacity is reserved at once, but takes memory only as it is used.
	Capacity = Unit << 32

	classes = 512
	// A freed block of this size gives its memory back to the system.
	largeBlock = 512 << 10
)

// Arena hands out blocks by size class. The zero value is ready for use.
type Arena struct {
	memory []byte
	top    int
	free   [classes]Block // each free block starts with the next
	used   int
}

// Close frees everything. Nothing that came from the arena may be touched afterwards.
func (a *Arena) Close() {
	mapped.Free(a.memory)
	*a = Arena{}
}

// Used returns the bytes in blocks that have not been freed.
func (a *Arena) Used() int { return a.used }

// sizeClass rounds up to a unit, or by at most a sixteenth.
func sizeClass(size int) (class, rounded int) {
	units := (size + Unit - 1) / Unit
	shift := max(bits.Len(uint(units-1))-5, 0)
	steps := (units-1)>>shift + 1
	return shift*16 + steps, steps << shift * Unit
}

// Allocate returns a block that is not cleared. It panics, as make would, if there is no memory.
func (a *Arena) Allocate(size int) Block {
	class, size := sizeClass(size)
	a.used += size
	if b := a.free[class]; b != 0 {
		a.free[class] = *At[Block](a, b)
		mapped.Prefetch(At[byte](a, a.free[class]), 1)
		return b
	}
	if a.memory == nil {
		a.reserve()
	}
	if a.top += size; a.top > len(a.memory) {
		panic("arena: full")
	}
	return Block((a.top - size) / Unit)
}

func (a *Arena) reserve() {
	memory, err := mapped.Zeroes(Capacity)
	if err != nil {
		panic(err)
	}
	mapped.AdviseHuge(memory[mapped.HugePage:], true) // so that a small arena stays small
	a.memory, a.top = memory, Unit
}

// Free takes back a block, given the size that was asked for.
func (a *Arena) Free(b Block, size int) {
	class, size := sizeClass(size)
	if a.used -= size; size >= largeBlock {
		mapped.Discard(a.Bytes(b, size))
	}
	*At[Block](a, b), a.free[class] = a.free[class], b
}

// Bytes returns the start of a block.
func (a *Arena) Bytes(b Block, size int) []byte {
	start := int(b) * Unit
	return a.memory[start : start+size : start+size]
}

// At returns the start of a block as a value.
func At[T any](a *Arena, b Block) *T { return (*T)(unsafe.Pointer(&a.memory[int(b)*Unit])) }

// Make returns an empty slice with room for at least n values.
func Make[T any](a *Arena, n int) []T {
	var one T
	_, size := sizeClass(n * int(unsafe.Sizeof(one)))
	return unsafe.Slice(At[T](a, a.Allocate(size)), size/int(unsafe.Sizeof(one)))[:0]
}

// Release frees what Make returned. It ignores nil.
func Release[T any](a *Arena, s []T) {
	if cap(s) > 0 {
		offset := uintptr(unsafe.Pointer(unsafe.SliceData(s))) - uintptr(unsafe.Pointer(&a.memory[0]))
		a.Free(Block(offset/Unit), cap(s)*int(unsafe.Sizeof(s[0])))
	}
}
