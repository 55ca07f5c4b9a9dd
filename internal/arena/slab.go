package arena

import (
	"bytes"

	"github.com/levada-sync/levada/internal/mapped"
)

// The arena is cut into chunks, and a few in a row make a slab of blocks of one class. An empty slab's chunks can go to
// any class, so asking for one size after another does not make the arena grow.

const (
	chunkBytes = 64 << 10
	chunkUnits = chunkBytes / Unit
	// An empty slab of this size gives its memory back to the system.
	largeSlab = 512 << 10
	// An arena up to this size takes no memory before it needs it.
	smallArena = 32 << 20
)

type slabID uint32 // its first chunk, which is never 0

// slab is kept for every chunk. Beyond a slab's first, only first is set.
type slab struct {
	first      slabID
	free       Block  // each free block starts with the next
	live, room uint32 // blocks that are in use, and all that it has
	cut        uint32 // blocks that have ever been used
	chunks     uint32
	prev, next slabID // among those of its class that have room
}

// addSlab takes the lowest chunks that waste no more than an eighth.
func (a *Arena) addSlab(class, size int) slabID {
	if a.memory == nil {
		a.reserve()
	}
	n := (size + chunkBytes - 1) / chunkBytes
	for n*chunkBytes%size > n*chunkBytes/8 {
		n++
	}
	at := bytes.Index(a.taken, make([]byte, n))
	if at < 0 {
		at = len(bytes.TrimRight(a.taken, "\x00"))
		if (at+n)*chunkBytes > Capacity {
			panic("arena: full")
		}
		more := at + n - len(a.taken)
		a.taken, a.slabs = append(a.taken, make([]byte, more)...), append(a.slabs, make([]slab, more)...)
		a.prepare(len(a.taken) * chunkBytes)
	}
	id := slabID(at)
	for chunk := at; chunk < at+n; chunk++ {
		a.taken[chunk], a.slabs[chunk] = 1, slab{first: id}
	}
	a.slabs[id].room, a.slabs[id].chunks = uint32(n*chunkBytes/size), uint32(n)
	a.footprint += n * chunkBytes
	a.link(class, id)
	return id
}

// prepare has another goroutine take the fault for a page that will soon be needed. On a virtual machine that can last
// 5 ms, and a node that takes over a dead one's clients needs a hundred pages.
func (a *Arena) prepare(top int) {
	const ahead = 2 * mapped.HugePage
	if page := top/mapped.HugePage*mapped.HugePage + ahead; top > smallArena && page > a.prepared && page < Capacity {
		a.prepared = page
		go mapped.Populate(a.memory[page:][:mapped.HugePage])
	}
}

func (a *Arena) dropSlab(class int, id slabID) {
	a.unlink(class, id)
	n := int(a.slabs[id].chunks)
	clear(a.taken[id:][:n])
	a.footprint -= n * chunkBytes
	if n*chunkBytes >= largeSlab {
		mapped.Discard(a.Bytes(Block(id*chunkUnits), n*chunkBytes))
	}
}

func (a *Arena) link(class int, id slabID) {
	next := a.roomy[class]
	a.slabs[id].prev, a.slabs[id].next = 0, next
	a.slabs[next].prev, a.roomy[class] = id, id
}

func (a *Arena) unlink(class int, id slabID) {
	s := &a.slabs[id]
	a.slabs[s.next].prev = s.prev
	if s.prev != 0 {
		a.slabs[s.prev].next = s.next
	} else {
		a.roomy[class] = s.next
	}
}

func (a *Arena) reserve() {
	memory, err := mapped.Zeroes(Capacity)
	if err != nil {
		panic(err)
	}
	mapped.AdviseHuge(memory[mapped.HugePage:], true) // so that a small arena stays small
	a.memory, a.taken, a.slabs = memory, []byte{1}, make([]slab, 1)
}
