// Package arena is memory for the millions of small things that views and groups hold.
//
// They are touched at random, so their cost is cache and TLB misses. Here they lie in huge pages, which Go's heap
// does not ask for, and the collector neither scans them nor leaves room for as much garbage again. Nothing in an arena
// may hold a pointer. One goroutine owns an arena and all that is in it.
package arena

import (
	"cmp"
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
)

// Arena hands out blocks by size class. The zero value is ready for use.
type Arena struct {
	// Limit, if set, stands in for Capacity in Fuller.
	Limit int

	memory []byte
	taken  []byte // for each chunk, 1 if a slab has it
	slabs  []slab
	roomy  [classes]slabID // the first that has room

	used, footprint int
	prepared        int // the last page that was asked for ahead
}

// Close frees everything. Nothing that came from the arena may be touched afterwards.
func (a *Arena) Close() {
	mapped.Free(a.memory)
	*a = Arena{}
}

// Used returns the bytes in blocks that have not been freed.
func (a *Arena) Used() int { return a.used }

// Footprint returns the bytes in slabs.
func (a *Arena) Footprint() int { return a.footprint }

// Fuller reports whether slabs take more than so many quarters of the arena. Its owner must stop growing at three.
func (a *Arena) Fuller(quarters int) bool { return a.footprint > cmp.Or(a.Limit, Capacity)/4*quarters }

// sizeClass rounds up to a unit, or by at most a sixteenth.
func sizeClass(size int) (class, rounded int) {
	units := (size + Unit - 1) / Unit
	shift := max(bits.Len(uint(units-1))-5, 0)
	steps := (units-1)>>shift + 1
	return shift*16 + steps, steps << shift * Unit
}

// Allocate returns a block that is not cleared. It panics, as make would, if there is no memory; see Fuller.
func (a *Arena) Allocate(size int) Block {
	class, size := sizeClass(size)
	a.used += size
	id := a.roomy[class]
	if id == 0 {
		id = a.addSlab(class, size)
	}
	s := &a.slabs[id]
	b := s.free
	if b != 0 {
		s.free = *At[Block](a, b)
		mapped.Prefetch(At[byte](a, s.free), 1)
	} else {
		b = Block(id*chunkUnits) + Block(s.cut*uint32(size/Unit))
		s.cut++
	}
	s.live++
	if s.live == s.room {
		a.unlink(class, id)
	}
	return b
}

// Free takes back a block, given the size that was asked for.
func (a *Arena) Free(b Block, size int) {
	class, size := sizeClass(size)
	a.used -= size
	id := a.slabs[b/chunkUnits].first
	s := &a.slabs[id]
	if s.live == s.room {
		a.link(class, id)
	}
	*At[Block](a, b), s.free = s.free, b
	// A class keeps its last slab if that is small, or a block that comes and goes would make one each time.
	s.live--
	if s.live == 0 && (s.prev != 0 || s.next != 0 || s.chunks > 1) {
		a.dropSlab(class, id)
	}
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
