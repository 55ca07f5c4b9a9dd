package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// leastGarbage is how much may be allocated between two collections, however small the heap. A tailer keeps 3 MB, and
// would otherwise stop five times a second, with every commit waiting for the slowest of its threads.
const leastGarbage = 48 << 20

// spaceCollections sets the collector's pace anew after each collection, unless the operator has set it.
func spaceCollections() {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	const leastHeap = 4 << 20 // the runtime's own, which it scales by the percentage
	debug.SetGCPercent(int(max(100, 100*leastGarbage/max(live[0].Value.Uint64(), leastHeap))))
	runtime.AddCleanup(new(*int), func(struct{}) { spaceCollections() }, struct{}{})
}
