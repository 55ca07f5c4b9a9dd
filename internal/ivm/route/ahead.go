package route

import (
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/slab"
)

// The index is far larger than the processor's caches, and the way from a key to a view has three steps that each wait for
// memory. So several keys are taken through each step together beforehand. That changes nothing but speed.

const keysAtOnce = 32

// fetchBuckets starts to fetch the registrations of the first keysAtOnce of some keys.
func (x *Index[V]) fetchBuckets(keys []Key) {
	const mostLines = 12
	var blocks [keysAtOnce]slab.Block
	keys = keys[:min(len(keys), keysAtOnce)]
	for i, key := range keys {
		b, _ := x.bucketOf(key)
		blocks[i] = slab.Block(b.block.Load())
	}
	for _, block := range blocks[:len(keys)] {
		block.Prefetch(min(block.Size()/mapped.CacheLine+2, mostLines))
	}
}

// fetchOwners is fetchBuckets, and also starts to fetch the first few owners that have each key.
func (x *Index[V]) fetchOwners(changed []changeKey) {
	var room [keysAtOnce]Key
	keys, spans := firstKeys(&room, changed), make([]mapped.Span, 0, 8*keysAtOnce)
	x.fetchBuckets(keys)
	for _, key := range keys {
		b, guard := x.bucketOf(key)
		guard.Lock()
		for _, r := range b.all()[:min(int(b.length), leastCrowd.Value())] {
			if r.check == uint32(key>>32) && len(spans) < cap(spans) {
				present, o := x.at(r.owner)
				spans = append(spans, mapped.SpanOf(present, 1), mapped.SpanOf(o, 1))
			}
		}
		guard.Unlock()
	}
	mapped.Fetch(spans...)
}

func firstKeys(room *[keysAtOnce]Key, of []changeKey) []Key {
	keys := room[:min(len(of), keysAtOnce)]
	for i := range keys {
		keys[i] = of[i].key
	}
	return keys
}
