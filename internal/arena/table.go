package arena

import (
	"iter"

	"github.com/levada-sync/levada/internal/mapped"
)

// Table maps numbers to numbers other than 0. Unlike Go's map it costs one cache miss, which can be started early.
// The zero value is empty.
type Table[K, V ~uint32] struct {
	slots []slot[K, V] // open addressing, probed in order
	count int
}

type slot[K, V ~uint32] struct {
	key   K
	value V
}

// Len returns the number of keys.
func (t *Table[K, V]) Len() int { return t.count }

func (t *Table[K, V]) home(key K) int {
	mixed := uint32(uint64(key) * 0x9e3779b97f4a7c15 >> 32)
	return int(uint64(mixed) * uint64(len(t.slots)) >> 32)
}

// find returns the slot that has the key, or the empty one where it would go.
func (t *Table[K, V]) find(key K) int {
	i := t.home(key)
	for t.slots[i].value != 0 && t.slots[i].key != key {
		if i++; i == len(t.slots) {
			i = 0
		}
	}
	return i
}

// Expect starts to fetch a key's place into the cache.
func (t *Table[K, V]) Expect(key K) {
	if len(t.slots) > 0 {
		mapped.Prefetch(&t.slots[t.home(key)], 1)
	}
}

// Get returns a key's value, or 0.
func (t *Table[K, V]) Get(key K) V {
	if t.count == 0 {
		return 0
	}
	return t.slots[t.find(key)].value
}

// Set gives a key a value, or with 0 removes it.
func (t *Table[K, V]) Set(a *Arena, key K, value V) {
	if t.slots == nil {
		t.resize(a, 0)
	}
	switch i := t.find(key); {
	case t.slots[i].value == 0 && value != 0:
		t.slots[i] = slot[K, V]{key, value}
		t.count++
		t.Reserve(a, 0)
	case value != 0:
		t.slots[i].value = value
	case t.slots[i].value != 0:
		if t.remove(i); t.count < len(t.slots)/4-16 {
			t.resize(a, t.count)
		}
	}
}

// Reserve makes room for n more keys.
func (t *Table[K, V]) Reserve(a *Arena, n int) {
	if t.count+n > len(t.slots)/4*3 {
		t.resize(a, t.count+n)
	}
}

// remove closes the gap with later keys that belong at or before it, so that no tombstones build up.
func (t *Table[K, V]) remove(gap int) {
	for i := gap + 1; ; i++ {
		if i == len(t.slots) {
			i = 0
		}
		if t.slots[i].value == 0 {
			break
		}
		if home := t.home(t.slots[i].key); (home <= gap) != (home <= i) != (gap < i) {
			t.slots[gap], gap = t.slots[i], i
		}
	}
	t.slots[gap] = slot[K, V]{}
	t.count--
}

func (t *Table[K, V]) resize(a *Arena, n int) {
	old := t.slots
	t.slots = Make[slot[K, V]](a, 2*n+16)
	t.slots = t.slots[:cap(t.slots)]
	clear(t.slots)
	for _, s := range old {
		if s.value != 0 {
			t.slots[t.find(s.key)] = s
		}
	}
	Release(a, old)
}

// All yields every key and value. The table must not change meanwhile.
func (t *Table[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, s := range t.slots {
			if s.value != 0 && !yield(s.key, s.value) {
				return
			}
		}
	}
}

// Clear empties the table and frees its memory.
func (t *Table[K, V]) Clear(a *Arena) {
	Release(a, t.slots)
	*t = Table[K, V]{}
}

// Index is a table for millions of hashes. It is split, so that growing never stops its owner for long.
type Index[V ~uint32] [64]Table[uint32, V]

// Of returns the part that has a hash.
func (x *Index[V]) Of(hash uint32) *Table[uint32, V] { return &x[hash%uint32(len(x))] }
