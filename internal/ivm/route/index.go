package route

import (
	"slices"
	"sync"
	"sync/atomic"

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
	block  atomic.Uint32 // a slab.Block; it is also read without the lock, to be fetched ahead
	length uint32
}

func (b *bucket) all() []registration {
	return slab.Slice[registration](slab.Block(b.block.Load()))[:b.length]
}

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
	for i, key := range keys {
		if i%keysAtOnce == 0 {
			x.fetchBuckets(keys[i:])
		}
		bucket, guard := x.bucketOf(key)
		if guard.Lock(); len(bucket.all()) == cap(bucket.all()) {
			x.makeRoom(bucket, guard)
		}
		bucket.length++
		bucket.all()[bucket.length-1] = registration{uint32(key >> 32), o}
		guard.Unlock()
	}
}

// makeRoom clears out removed owners, and leaves a third free so that the cost of this is spread over many additions.
func (x *Index[V]) makeRoom(b *bucket, s *stripe) {
	delete(s.crowds, b)
	live := slices.DeleteFunc(b.all(), func(r registration) bool { return !x.isLive(r.owner) })
	b.length = uint32(len(live))
	if want := len(live) + len(live)/2 + 8; cap(live) < want-len(live)/4-2 || cap(live) > 3*want {
		old := b.block.Swap(uint32(x.heap.Alloc(slab.SizeOf[registration](want))))
		copy(b.all(), live)
		x.heap.Free(slab.Block(old))
	}
}

// isRegistered also reports true for the key of an owner that has gone, until a lookup has cleared that out.
func (x *Index[V]) isRegistered(key Key) bool {
	bucket, guard := x.bucketOf(key)
	guard.Lock()
	defer guard.Unlock()
	return slices.ContainsFunc(bucket.all(), func(r registration) bool { return r.check == uint32(key>>32) })
}
