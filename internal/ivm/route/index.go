package route

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/slab"
)

// Index maps keys to the views, of type V, that have registered them.
type Index[V any] struct {
	owners[V]
	templates
	heap    *slab.Heap
	buckets []bucket    // by the low bits of a key; their number is fixed, so nothing is ever rehashed
	stripes [256]stripe // each guards the buckets whose numbers end like its own
}

type stripe struct {
	sync.Mutex
	crowds map[*bucket]*crowd
	_      [48]byte // so that each has a cache line
}

type registration struct {
	check uint32 // the high bits of the key
	owner Owner
}

// bucket is a list of registrations outside Go's heap.
type bucket struct {
	block  slab.Block
	length uint32
}

func (b *bucket) all() []registration { return slab.Slice[registration](b.block)[:b.length] }

// NewIndex returns an empty index with the given number of buckets, which must be a power of two. It is to be closed.
func NewIndex[V any](buckets int) *Index[V] {
	return &Index[V]{heap: slab.New(nil), buckets: make([]bucket, buckets)}
}

// Close frees the index's memory.
func (x *Index[V]) Close() { x.heap.Close() }

func (x *Index[V]) bucketOf(key Key) (*bucket, *stripe) {
	i := int(key) & (len(x.buckets) - 1)
	return &x.buckets[i], &x.stripes[i%len(x.stripes)]
}

// Add registers keys. A key that is registered twice only takes more room.
func (x *Index[V]) Add(o Owner, keys []Key) {
	for _, key := range keys {
		bucket, _ := x.bucketOf(key)
		mapped.Prefetch(bucket, 1)
	}
	for _, key := range keys {
		bucket, guard := x.bucketOf(key)
		if guard.Lock(); len(bucket.all()) == cap(bucket.all()) {
			x.makeRoom(bucket, guard)
		}
		bucket.length++
		bucket.all()[bucket.length-1] = registration{uint32(key >> 32), o}
		guard.Unlock()
	}
}

// makeRoom clears out removed owners, and leaves a quarter free so that the cost of this is spread over many additions.
func (x *Index[V]) makeRoom(b *bucket, s *stripe) {
	delete(s.crowds, b)
	live := slices.DeleteFunc(b.all(), func(r registration) bool { return !x.isLive(r.owner) })
	b.length = uint32(len(live))
	if want := len(live) + len(live)/4 + 4; cap(live) < want-len(live)/8 || cap(live) > 3*want {
		old := b.block
		b.block = x.heap.Alloc(slab.SizeOf[registration](want))
		copy(b.all(), live)
		x.heap.Free(old)
	}
}

func (x *Index[V]) isRegistered(key Key) bool {
	bucket, guard := x.bucketOf(key)
	guard.Lock()
	defer guard.Unlock()
	return slices.ContainsFunc(bucket.all(), func(r registration) bool { return r.check == uint32(key>>32) && x.isLive(r.owner) })
}

// Watcher receives what an Index finds.
type Watcher[V any] interface {
	// Hit says that a view has the key of a change. It may be called more than once for one change.
	Hit(view V, change int)
	// Passed says that about PassedLot more changes had a key of the view, but were outside its range.
	Passed(view V)
}

// PassedLot is how many changes outside a view's range are reported at once.
const PassedLot = 1024

// Cursor is one goroutine's way through the keys of some changes. It can be used again and again.
type Cursor[V any] struct {
	batch  *Batch
	keys   []changeKey // that are yet to be looked up
	room   []changeKey // for the keys of a range
	found  []V
	passed []V
	passes Sampler
}

// Done reports whether all the keys have been looked up.
func (c *Cursor[V]) Done() bool { return len(c.keys) == 0 }

// Start puts a cursor before the changes of a batch that are not set apart, whose keys it makes. It returns its work.
func (x *Index[V]) Start(c *Cursor[V], b *Batch) (work int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.makeKeys(x.isRegistered)
	c.batch, c.keys = b, b.keys
	return len(c.keys)
}

// StartApart is Start for those changes in a range that are in some of the tables that are set apart.
func (x *Index[V]) StartApart(c *Cursor[V], b *Batch, tables []*row.Table, from, to int) (work int) {
	c.room = b.appendKeys(c.room[:0], selection{from, to, tables, b.templates}, x.isRegistered)
	c.batch, c.keys = b, c.room
	return len(c.keys)
}

// Match tells the watcher of every view that has one of a cursor's keys, in the order of the changes. It stops after about
// so much work, of which a lookup and a hit are one unit each, and returns how much it has done.
func (x *Index[V]) Match(c *Cursor[V], w Watcher[V], most int) (work int) {
	const ahead = 8 // The index is far larger than the processor's cache, so later buckets are fetched meanwhile.
	for ; !c.Done() && work < most; c.keys = c.keys[1:] {
		if ahead < len(c.keys) {
			later, _ := x.bucketOf(c.keys[ahead].key)
			mapped.Prefetch(later, 1)
		}
		work += 1 + x.lookUp(c, &c.keys[0])/16 + len(c.found)
		for _, view := range c.found {
			w.Hit(view, int(c.keys[0].change))
		}
		for _, view := range c.passed {
			w.Passed(view)
		}
		clear(c.found)
		clear(c.passed)
		c.found, c.passed = c.found[:0], c.passed[:0]
	}
	if c.Done() {
		c.batch, c.keys = nil, nil
	}
	return work
}

// lookUp lists the views that have a key, and returns how many it has looked at.
func (x *Index[V]) lookUp(c *Cursor[V], k *changeKey) (met int) {
	bucket, guard := x.bucketOf(k.key)
	guard.Lock()
	defer guard.Unlock()
	var t tally
	for part := range guard.crowds[bucket].parts(bucket.all(), k) {
		if !x.scan(c, k, part, &t) {
			break
		}
	}
	if t.removed > int(bucket.length/4) {
		x.makeRoom(bucket, guard) // or every later change would pass over them, and nobody would pay for that
	} else {
		x.regret(bucket, guard, t.passed+t.removed)
	}
	return t.met
}

// tally counts the registrations that have one key.
type tally struct{ met, passed, removed int }

// scan reports false if the change can concern no view.
func (x *Index[V]) scan(c *Cursor[V], k *changeKey, part []registration, t *tally) bool {
	for _, r := range part {
		if r.check != uint32(k.key>>32) {
			continue
		}
		// The sieve costs about as much as judging the change for one view, so it is asked only once there are two.
		if t.met++; t.met == 2 && c.batch.sieves(k) {
			clear(c.found)
			c.found = c.found[:0]
			return false
		}
		present, o := x.at(r.owner)
		list := &c.found
		if present.Load() != uint32(r.owner) {
			t.removed++
			continue
		} else if k.ranged && !k.within(o.bounds()) {
			if t.passed++; !c.passes.Draws(PassedLot) {
				continue
			}
			list = &c.passed
		}
		if view, isLive := x.view(r.owner); isLive {
			*list = append(*list, view)
		}
	}
	return true
}

// Route begins a batch of which no change is set apart, and matches all of it.
func (x *Index[V]) Route(b *Batch, w Watcher[V]) {
	var c Cursor[V]
	x.Begin(b)
	x.Start(&c, b)
	x.Match(&c, w, math.MaxInt)
}

// Sampler draws some of many events, so that those can be counted for each view without writing to any. Its gaps vary, or
// views that take turns would not be drawn alike. The zero Sampler is ready, and always draws the same.
type Sampler struct {
	left   int
	random rand.PCG
}

// Draws reports true for one call in so many, on average.
func (s *Sampler) Draws(every int) bool {
	if s.left == 0 {
		s.left = 1 + int(s.random.Uint64()%uint64(2*every-1))
	}
	s.left--
	return s.left == 0
}
