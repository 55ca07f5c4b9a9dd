// Package slab gives blocks of memory outside Go's heap. The collector neither scans them nor leaves room for garbage
// beside them, so they must have no Go pointers, and their owner must free them.
//
// A Block is a number of four bytes that is unique in the process, so reading one needs no handle. Any goroutine may
// allocate and free. Under the tag invariants, a freed block is poisoned and rests for a while before it is used again,
// and touching it panics.
package slab

import (
	"fmt"
	"reflect"
	"sync"
	"unsafe"

	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Block is a slab's number, and then an offset in units of four bytes. The zero Block is none.
//
// Its value depends on what else the process has allocated, so nothing may be ordered, priced or refused by it.
type Block uint32

const (
	slabSize   = 64 << 10
	unit       = 4
	offsetBits = 14
	mostSlabs  = 1 << (32 - offsetBits)
)

func (b Block) slab() number    { return number(b >> offsetBits) }
func (b Block) offset() uintptr { return uintptr(b) % (1 << offsetBits) * unit }

func (b Block) address() unsafe.Pointer { return unsafe.Add(nil, places[b.slab()].start+b.offset()) }

// Bytes returns all of a block, which may be somewhat more than was asked for. It is empty for the zero Block.
func (b Block) Bytes() []byte {
	if invariants.Enabled && b != 0 {
		b.checkLive()
	}
	return b.memory()
}

func (b Block) memory() []byte { return unsafe.Slice((*byte)(b.address()), places[b.slab()].size) }

// Size returns the length of Bytes, and does not read the block.
func (b Block) Size() int { return int(places[b.slab()].size) }

// Prefetch starts to bring the first cache lines of a block in. It does no harm if the block is free, or zero.
func (b Block) Prefetch(lines int) { mapped.Prefetch((*byte)(b.address()), lines) }

// Owner returns what New was given for the block's heap.
func (b Block) Owner() any {
	owner, _ := owners.Load(places[b.slab()].heap)
	return owner
}

// At returns the start of a block as a T. A record that is named by its Block thus never moves.
//
// A block is aligned to eight bytes if the size that was asked for is a multiple of eight, and otherwise to four.
func At[T any](b Block) *T {
	if invariants.Enabled {
		checkType[T](b.Bytes(), 1)
	}
	return (*T)(b.address())
}

// Slice returns as many values as fit in a block.
func Slice[T any](b Block) []T { return From[T](b, 0) }

// From is Slice for what follows a header of some bytes.
func From[T any](b Block, header int) []T {
	rest := b.Bytes()[header:]
	if invariants.Enabled {
		checkType[T](rest, 0)
	}
	return mapped.As[T](rest)
}

// SizeOf returns the bytes that n values take.
func SizeOf[T any](n int) int {
	var one T
	return n * int(unsafe.Sizeof(one))
}

const poisonWord = invariants.PoisonByte * 0x0101_0101_0101_0101

func (b Block) checkLive() {
	if places[b.slab()].heap == 0 || *b.mark() == freeMark || invariants.Enabled && *b.mark() == poisonWord {
		panic(fmt.Sprintf("slab: block %#x is used after it was freed", uint32(b)))
	}
}

var flatTypes sync.Map // those that are known to have no pointer

func checkType[T any](memory []byte, least int) {
	t := reflect.TypeFor[T]()
	if _, known := flatTypes.Load(t); !known {
		if hasPointer(t) {
			panic(fmt.Sprintf("slab: %v has a pointer, which the collector would not see", t))
		}
		flatTypes.Store(t, nil)
	}
	if len(memory) < SizeOf[T](least) || uintptr(unsafe.Pointer(unsafe.SliceData(memory)))%uintptr(t.Align()) != 0 {
		panic(fmt.Sprintf("slab: the block is too small for %v, or not aligned", t))
	}
}

func hasPointer(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Array:
		return hasPointer(t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			if hasPointer(field.Type) {
				return true
			}
		}
		return false
	}
	return t.Kind() > reflect.Complex128
}
