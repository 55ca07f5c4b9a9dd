package route

import (
	"sync"
	"sync/atomic"
)

// Owner identifies one view's registration in an Index. The zero Owner is none. One goroutine at a time may use an Owner.
//
// The low 24 bits are a slot, and the rest count the uses of that slot. Removing an owner only ends its use of the slot,
// so it takes constant time. Its keys are cleared out later, when a bucket is full or a change meets many of them.
type Owner uint32

const slotBits, chunkBits = 24, 12

func (o Owner) slot() uint32 { return uint32(o) & (1<<slotBits - 1) }

// owners has the view and the range of each Owner. Its slots never move, so they are read without a lock.
type owners[V any] struct {
	chunks [1 << (slotBits - chunkBits)]*ownerChunk

	mu    sync.Mutex
	slots uint32  // that have ever been used; the first is 1
	free  []Owner // the last owners of the free slots, the longest unused first
}

type ownerChunk struct {
	present [1 << chunkBits]atomic.Uint32 // the Owner of each slot, or 0; apart, so that it stays in cache
	owners  [1 << chunkBits]owner
}

type owner struct {
	low, high atomic.Uint64
	view      atomic.Value
}

func (os *owners[V]) at(o Owner) (present *atomic.Uint32, _ *owner) {
	chunk, i := os.chunks[o.slot()>>chunkBits], o.slot()%(1<<chunkBits)
	return &chunk.present[i], &chunk.owners[i]
}

func (os *owners[V]) isLive(o Owner) bool {
	present, _ := os.at(o)
	return present.Load() == uint32(o)
}

// NewOwner registers a view, with no keys yet and the range Everything.
func (os *owners[V]) NewOwner(view V) (o Owner) {
	os.mu.Lock()
	// A slot rests while many others are free. That makes it rare for its count of uses to come round while keys of an
	// earlier owner remain, which would only tell a view of a change in vain.
	if len(os.free) > int(os.slots/8) {
		o, os.free = os.free[0]+1<<slotBits, os.free[1:]
	} else if os.slots++; os.chunks[os.slots>>chunkBits] == nil {
		o, os.chunks[os.slots>>chunkBits] = Owner(os.slots), new(ownerChunk)
	} else {
		o = Owner(os.slots)
	}
	os.mu.Unlock()
	present, record := os.at(o)
	record.setBounds(Everything)
	record.view.Store(view)
	present.Store(uint32(o))
	return o
}

// RemoveOwner ends a registration, with all its keys. It does nothing for the zero Owner.
func (os *owners[V]) RemoveOwner(o Owner) {
	if o == 0 {
		return
	}
	present, record := os.at(o)
	present.Store(0)
	record.view.Store(*new(V))
	os.mu.Lock()
	defer os.mu.Unlock()
	os.free = append(os.free, o)
}

// Owners returns the number of registrations.
func (os *owners[V]) Owners() int {
	os.mu.Lock()
	defer os.mu.Unlock()
	return int(os.slots) - len(os.free)
}

func (o *owner) bounds() Range { return Range{o.low.Load(), o.high.Load()} }

func (o *owner) setBounds(r Range) {
	o.low.Store(r.Low)
	o.high.Store(r.High)
}

// view reports false if the owner has been removed.
func (os *owners[V]) view(o Owner) (V, bool) {
	present, record := os.at(o)
	view := record.view.Load().(V)
	return view, present.Load() == uint32(o)
}
