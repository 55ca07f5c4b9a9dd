package slab

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Heap is some blocks that can be given up together.
type Heap struct {
	id      uint32
	classes []class
	large   usage
	resting quarantine
}

// class has the slabs for one size of block. Each has a lock of its own, which is owned for a few nanoseconds.
type class struct {
	usage
	open number // the first of the slabs that have room
	_    [mapped.CacheLine - 28]byte
}

type usage struct {
	sync.Mutex
	blocks, bytes int
}

// state is what a class knows of one of its slabs.
type state struct {
	before, after number // among those that have room
	free          Block  // the first of its freed blocks, each of which names the next
	live, carved  uint16 // how many blocks are in use, and how many ever were
}

// The link of a freed block follows the word that shows it to be free, or poisoned.
const linkAt, smallest = 8, 12

// freeMark is that word. It is random, so that no user's data can pass for it. Each half is a large negative number, so a count
// of references that lay there shows a late retain or release.
var freeMark = rand.Uint64()&^0x4000_0000_4000_0000 | 0xa000_0000_a000_0000

func (b Block) mark() *uint64 { return (*uint64)(b.address()) }

func (b Block) link() *Block { return (*Block)(unsafe.Add(b.address(), linkAt)) }

// sizes go up by a unit to mostExact, which covers most rows, and then by an eighth of a doubling while a slab has eight
// blocks. The last ones divide a slab evenly.
var sizes = func() (all []int) {
	for size := smallest; size < mostExact; size += unit {
		all = append(all, size)
	}
	for power := mostExact; power < slabSize/8; power *= 2 {
		for eighths := 8; eighths < 16; eighths++ {
			all = append(all, power*eighths/8)
		}
	}
	for blocks := 8; blocks > 0; blocks-- {
		all = append(all, slabSize/blocks&^7)
	}
	return all
}()

const mostExact = 256

func classOf(size int) int {
	if size <= mostExact {
		return (max(size, smallest) - smallest + unit - 1) / unit
	}
	i, _ := slices.BinarySearch(sizes, size)
	return i
}

var (
	heaps  atomic.Uint32
	owners sync.Map // by Heap.id
)

// New returns an empty heap, whose blocks lead back to an owner.
func New(owner any) *Heap {
	h := &Heap{id: heaps.Add(1), classes: make([]class, len(sizes))}
	owners.Store(h.id, owner)
	return h
}

// Close frees all the blocks that are left. Nobody may be using the heap.
func (h *Heap) Close() {
	for _, n := range numbersOf(h.id) {
		giveBack(n)
	}
	owners.Delete(h.id)
	h.classes = nil
}

// Alloc returns a block of at least some bytes, which are all zero. Like Go's own allocator, it panics if the machine has none.
func (h *Heap) Alloc(size int) Block {
	if size > slabSize {
		if size = (size + 7) &^ 7; size > math.MaxUint32 {
			panic(fmt.Sprintf("slab: a block of %d bytes", size))
		}
		b := Block(takeLarge(h.id, size)) << offsetBits
		h.countLarge(1, size)
		return b
	}
	i := classOf(size)
	b := h.carve(&h.classes[i], sizes[i])
	clear(b.memory())
	return b
}

func (h *Heap) countLarge(blocks, bytes int) {
	h.large.Lock()
	defer h.large.Unlock()
	h.large.blocks, h.large.bytes = h.large.blocks+blocks, h.large.bytes+bytes
}

func (h *Heap) carve(c *class, size int) Block {
	c.Lock()
	defer c.Unlock()
	if c.open == 0 {
		c.open = takeSlab(h.id, size)
	}
	n := c.open
	s := &states[n]
	b := s.free
	if b != 0 {
		s.free = *b.link()
		s.free.Prefetch(1)
	} else {
		b = Block(n)<<offsetBits | Block(int(s.carved)*size/unit)
		s.carved++
	}
	if s.live++; s.isFull(size) {
		c.remove(n)
	}
	c.blocks, c.bytes = c.blocks+1, c.bytes+size
	return b
}

func (s *state) isFull(size int) bool { return (int(s.live)+1)*size > slabSize }

func (c *class) remove(n number) {
	s := &states[n]
	if s.before == 0 {
		c.open = s.after
	} else {
		states[s.before].after = s.after
	}
	if s.after != 0 {
		states[s.after].before = s.before
	}
	s.before, s.after = 0, 0
}

// Free gives a block back, unless it is zero. In any build, it panics if the block is free already.
func (h *Heap) Free(b Block) {
	if b == 0 {
		return
	}
	if b.checkLive(); places[b.slab()].heap != h.id {
		panic("slab: a block is freed in another heap than its own")
	}
	if size := int(places[b.slab()].size); size > slabSize {
		h.countLarge(-1, -size)
		giveBack(b.slab())
	} else if invariants.Enabled {
		h.resting.add(b, h.reuse)
	} else {
		h.reuse(b)
	}
}

func (h *Heap) reuse(b Block) {
	n := b.slab()
	size, s := int(places[n].size), &states[n]
	c := &h.classes[classOf(size)]
	c.Lock()
	if s.isFull(size) {
		if s.after, c.open = c.open, n; s.after != 0 {
			states[s.after].before = n
		}
	}
	*b.mark(), *b.link(), s.free, s.live = freeMark, s.free, b, s.live-1
	c.blocks, c.bytes = c.blocks-1, c.bytes-size
	empty := s.live == 0
	if empty {
		c.remove(n)
	}
	if c.Unlock(); empty {
		giveBack(n)
	}
}

// Usage is the blocks that a heap has in use.
type Usage struct{ Blocks, Bytes int }

// Usage is exact while nobody allocates or frees.
func (h *Heap) Usage() Usage {
	h.resting.Lock()
	defer h.resting.Unlock()
	total := Usage{-h.resting.blocks, -h.resting.bytes}
	add := func(u *usage) {
		u.Lock()
		defer u.Unlock()
		total.Blocks, total.Bytes = total.Blocks+u.blocks, total.Bytes+u.bytes
	}
	for i := range h.classes {
		add(&h.classes[i].usage)
	}
	add(&h.large)
	return total
}

// quarantine keeps poisoned blocks from being used again, so that a late reader meets the poison and not another's data.
type quarantine struct {
	usage
	queue []Block
}

// mostResting is more than a simulated node ever frees, and little enough for a long test of a real one. At 0, a block is
// used again at once, as in the shipped program.
var mostResting = threshold.New("bytes of freed blocks", 8<<20, 0, 1000)

func (q *quarantine) add(b Block, reuse func(Block)) {
	invariants.Poison(b.memory())
	q.Lock()
	defer q.Unlock()
	q.queue, q.blocks, q.bytes = append(q.queue, b), q.blocks+1, q.bytes+len(b.memory())
	for mostResting.ExceededBy(q.bytes) {
		oldest := q.queue[0].memory()
		if bytes.Count(oldest, []byte{invariants.PoisonByte}) != len(oldest) {
			panic("slab: a block was written to after it was freed")
		}
		reuse(q.queue[0])
		q.queue, q.blocks, q.bytes = q.queue[1:], q.blocks-1, q.bytes-len(oldest)
	}
}
