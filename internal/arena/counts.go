package arena

import (
	"iter"
	"math"
	"unsafe"

	"github.com/levada-sync/levada/internal/mapped"
)

// Counts maps numbers other than 0 to counts, in about seven bytes each if nearly all are small. The zero value is empty.
type Counts[K ~uint32] struct {
	buckets []bucket[K]
	block   Block // that the buckets lie in, from its first whole cache line
	keys    int32
	large   map[K]uint32
}

// bucket is one cache line. A key whose bucket is full goes to the next that is not.
type bucket[K ~uint32] struct {
	keys   [bucketKeys]K
	counts [bucketKeys]uint8
	passed uint32 // keys that lie beyond this bucket because it was full
}

const (
	bucketKeys = 12
	seeLarge   = math.MaxUint8

	// Keys for each bucket: a table that has reached the most, or fallen below the least, is made again with the usual.
	leastKeys, usualKeys, mostKeys = 3, 7, 10
)

// Len returns the number of keys.
func (t *Counts[K]) Len() int { return int(t.keys) }

func (t *Counts[K]) home(key K) int { return spread(uint32(key), len(t.buckets)) }

func (t *Counts[K]) after(b int) int {
	if b+1 == len(t.buckets) {
		return 0
	}
	return b + 1
}

func (b *bucket[K]) find(key K) int {
	found := -1
	for i := range b.keys { // to the end, since a guess at where to stop is mostly wrong
		if b.keys[i] == key {
			found = i
		}
	}
	return found
}

// Place is where a key is, or would go, until the table next changes.
type Place struct{ bucket, slot int }

// Find returns a key's count, which is 0 if it is absent, and its place.
func (t *Counts[K]) Find(key K) (uint32, Place) {
	for b, left := t.home(key), len(t.buckets); left > 0; b, left = t.after(b), left-1 {
		if i := t.buckets[b].find(key); i >= 0 && t.buckets[b].counts[i] == seeLarge {
			return t.large[key], Place{b, i}
		} else if i >= 0 {
			return uint32(t.buckets[b].counts[i]), Place{b, i}
		} else if t.buckets[b].passed == 0 {
			break
		}
	}
	return 0, Place{slot: -1}
}

// Set changes the count of the key that was just found. With 0 it removes the key.
func (t *Counts[K]) Set(a *Arena, at Place, key K, count uint32) {
	if at.slot < 0 {
		if count == 0 {
			return
		} else if t.Len() >= mostKeys*len(t.buckets) {
			t.resize(a)
		}
		at = t.insert(key)
		t.keys++
	}
	b := &t.buckets[at.bucket]
	if count >= seeLarge && t.large == nil {
		t.large = map[K]uint32{}
	}
	if count >= seeLarge {
		t.large[key] = count
	} else if b.counts[at.slot] == seeLarge {
		delete(t.large, key)
	}
	b.counts[at.slot] = uint8(min(count, seeLarge))
	if count != 0 {
		return
	}
	b.keys[at.slot] = 0
	for full := t.home(key); full != at.bucket; full = t.after(full) {
		t.buckets[full].passed--
	}
	t.keys--
	if t.Len() < leastKeys*(len(t.buckets)-4) {
		t.resize(a)
	}
}

func (t *Counts[K]) insert(key K) Place {
	for b := t.home(key); ; b = t.after(b) {
		if i := t.buckets[b].find(0); i >= 0 {
			t.buckets[b].keys[i] = key
			return Place{b, i}
		}
		t.buckets[b].passed++
	}
}

func (t *Counts[K]) resize(a *Arena) {
	old, n := *t, t.Len()/usualKeys+2
	t.block = a.Allocate((n + 1) * mapped.Line)
	const units = mapped.Line / Unit
	t.buckets = unsafe.Slice(At[bucket[K]](a, (t.block+units-1)/units*units), n)
	clear(t.buckets)
	for b := range old.buckets {
		for i, key := range &old.buckets[b].keys {
			if key != 0 {
				at := t.insert(key)
				t.buckets[at.bucket].counts[at.slot] = old.buckets[b].counts[i]
			}
		}
	}
	old.Clear(a)
}

// Expect starts to fetch a key's place into the cache.
func (t *Counts[K]) Expect(key K) {
	if len(t.buckets) > 0 {
		mapped.Prefetch(&t.buckets[t.home(key)], 1)
	}
}

// All yields every key and count. The table must not change meanwhile.
func (t *Counts[K]) All() iter.Seq2[K, uint32] {
	return func(yield func(K, uint32) bool) {
		for b := range t.buckets {
			for i, key := range &t.buckets[b].keys {
				count := uint32(t.buckets[b].counts[i])
				if count == seeLarge {
					count = t.large[key]
				}
				if count != 0 && !yield(key, count) {
					return
				}
			}
		}
	}
}

// Clear empties the table and frees its memory.
func (t *Counts[K]) Clear(a *Arena) {
	if t.block != 0 {
		a.Free(t.block, (len(t.buckets)+1)*mapped.Line)
	}
	*t = Counts[K]{}
}
