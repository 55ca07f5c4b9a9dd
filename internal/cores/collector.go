package cores

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// leastGarbage is how much may be allocated between two collections, however small the heap. A tailer keeps 3 MB,
	// and would otherwise stop five times a second, with every commit waiting for the slowest of its threads.
	leastGarbage = 64 << 20
	// Govern collects at earlyShare of that room, before the runtime would, which leaves about as much garbage as there
	// is heap. The runtime also collects every two minutes.
	garbagePercent = 130
	earlyShare     = 0.66
	collectEvery   = 110 * time.Second
)

// SpaceCollections sets the collector's pace anew after each collection, unless the operator has set it.
func SpaceCollections() {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	const leastHeap = 4 << 20 // the runtime's own, which it scales by the percentage
	debug.SetGCPercent(int(max(garbagePercent, 100*leastGarbage/max(live[0].Value.Uint64(), leastHeap))))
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
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}}
}

func (h *heap) due(now time.Duration) bool {
	metrics.Read(h.samples)
	value := func(i int) uint64 { return h.samples[i].Value.Uint64() }
	if cycles := value(0); cycles != h.cycles {
		h.cycles, h.allocated, h.at = cycles, value(1), now
	}
	room := max(float64(value(3))-float64(value(2)), leastGarbage/2)
	return float64(value(1)-h.allocated) > earlyShare*room || now-h.at > collectEvery
}
