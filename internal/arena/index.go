package arena

import (
	"iter"

	"github.com/levada-sync/levada/internal/mapped"
)

// Index maps millions of hashes to numbers other than 0. Unlike Go's map it costs one cache miss, which can be started
// early. A hash may have several values. The zero value is empty.
type Index[V ~uint32] struct {
	parts [256]part[V] // so that growing never stops its owner for long
}

type part[V ~uint32] struct {
	slots []slot[V] // open addressing, probed in order
	count int
}

type slot[V ~uint32] struct {
	hash  uint32
	value V
}

// spread maps a number evenly to one below n.
func spread(key uint32, n int) int {
	return int(uint64(key) * 0x9e3779b97f4a7c15 >> 32 * uint64(n) >> 32)
}

func (x *Index[V]) of(hash uint32) *part[V] { return &x.parts[hash%uint32(len(x.parts))] }

func (p *part[V]) home(hash uint32) int { return spread(hash, len(p.slots)) }

func (p *part[V]) after(i int) int {
	if i+1 == len(p.slots) {
		return 0
	}
	return i + 1
}

// Expect starts to fetch a hash's place into the cache.
func (x *Index[V]) Expect(hash uint32) {
	if p := x.of(hash); len(p.slots) > 0 {
		mapped.Prefetch(&p.slots[p.home(hash)], 1)
	}
}

// All yields the values of a hash. The index must not change meanwhile.
func (x *Index[V]) All(hash uint32) iter.Seq[V] {
	return func(yield func(V) bool) {
		p := x.of(hash)
		for i := p.home(hash); p.count > 0 && p.slots[i].value != 0; i = p.after(i) {
			if p.slots[i].hash == hash && !yield(p.slots[i].value) {
				return
			}
		}
	}
}

// First returns a value of a hash, or 0.
func (x *Index[V]) First(hash uint32) V {
	for value := range x.All(hash) {
		return value
	}
	return 0
}

// Replace puts one value of a hash in the place of another that it has. In place of 0, it adds; with 0, it removes.
func (x *Index[V]) Replace(a *Arena, hash uint32, old, value V) {
	p := x.of(hash)
	if old == 0 && p.count >= len(p.slots)/5*4 {
		p.resize(a)
	}
	switch i := p.find(hash, old); {
	case value != 0:
		p.slots[i] = (slot[V]{hash, value})
		if old == 0 {
			p.count++
		}
	case old != 0:
		p.remove(i)
		if p.count < len(p.slots)/4-16 {
			p.resize(a)
		}
	}
}

// find returns the slot that has a hash with a value, or else the empty one where it would go.
func (p *part[V]) find(hash uint32, value V) int {
	i := p.home(hash)
	for p.slots[i].value != 0 && p.slots[i] != (slot[V]{hash, value}) {
		i = p.after(i)
	}
	return i
}

// remove closes the gap with later slots that belong at or before it, so that no tombstones build up.
func (p *part[V]) remove(gap int) {
	for i := p.after(gap); p.slots[i].value != 0; i = p.after(i) {
		if home := p.home(p.slots[i].hash); (home <= gap) != (home <= i) != (gap < i) {
			p.slots[gap], gap = p.slots[i], i
		}
	}
	p.slots[gap] = slot[V]{}
	p.count--
}

func (p *part[V]) resize(a *Arena) {
	old := p.slots
	p.slots = Make[slot[V]](a, p.count*7/4+16)
	p.slots = p.slots[:cap(p.slots)]
	clear(p.slots)
	for _, s := range old {
		if s.value != 0 {
			p.slots[p.find(s.hash, 0)] = s
		}
	}
	Release(a, old)
}
