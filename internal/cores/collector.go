package cores

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// leastGarbage is how much may be allocated between two collections, however small the heap. A tailer keeps 3 MB,
	// and would otherwise stop five times a second, with every commit waiting for the slowest of its threads.
	leastGarbage = 64 << 20
	// garbagePercent is how much garbage there may be, as a share of the live heap.
	garbagePercent = 80
	// Govern starts each collection itself, on all cores. One that the runtime started would be stuck with as few as the
	// process had at that moment, and would make every goroutine that allocates help with it. So while Govern runs, the
	// runtime's own threshold is this many times further off. The runtime also collects every two minutes.
	runtimeSlack = 4
	collectEvery = 110 * time.Second
)

var governed atomic.Bool

func garbageRoom(live uint64) uint64 { return max(live*garbagePercent/100, leastGarbage) }

// SpaceCollections sets the collector's pace anew after each collection, unless the operator has set it.
func SpaceCollections() {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	const leastHeap = 4 << 20 // the runtime's own, which it scales by the percentage
	heap := max(live[0].Value.Uint64(), leastHeap)
	percent := int(100 * garbageRoom(heap) / heap)
	if governed.Load() {
		percent *= runtimeSlack
	}
	debug.SetGCPercent(percent)
	runtime.AddCleanup(new(*int), func(struct{}) { SpaceCollections() }, struct{}{})
}

// heap foresees the next collection.
type heap struct {
	samples []metrics.Sample

	// At the first look after the latest one.
	cycles, allocated uint64
	at                time.Duration
}

func newHeap() *heap {
	return &heap{samples: []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/live:bytes"},
	}}
}

func (h *heap) due(now time.Duration) bool {
	metrics.Read(h.samples)
	value := func(i int) uint64 { return h.samples[i].Value.Uint64() }
	if cycles := value(0); cycles != h.cycles {
		h.cycles, h.allocated, h.at = cycles, value(1), now
	}
	return value(1)-h.allocated > garbageRoom(value(2)) || now-h.at > collectEvery
}
