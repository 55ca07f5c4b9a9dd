package cores

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

const (
	// A collection is due when the garbage is garbagePercent of the live heap. Rows and sets lie outside the heap, so what
	// is left is small, and soon marked.
	garbagePercent = 50
	// leastGarbage is how much may be allocated between two collections, however small the heap. The runtime allows twice
	// that: a tailer keeps 3 MB, and would otherwise stop five times a second, with every commit waiting for its slowest thread.
	leastGarbage = 32 << 20

	// The number of cores cannot change during a collection. So Govern starts each itself, on all of them, and the runtime's
	// own threshold is further off, by backstop times. The runtime also collects every two minutes.
	backstop     = 2
	collectEvery = 110 * time.Second

	// A collection takes all the time that a crowd of arrivals would get, and an arrival makes ten times as much garbage as it
	// leaves live. So beside a crowd the garbage may reach crowdTimes the live heap, but only one part in crowdShare of the free
	// memory. The runtime's threshold is then further off by half: in a collection that begins near it, whoever allocates must
	// help, even under the engine's lock. See journal/1220-where-a-crowds-time-goes.md.
	crowdTimes, crowdShare = 4, 8
)

var (
	governed     atomic.Bool
	crowdedUntil atomic.Int64  // an uptime
	crowdsRoom   atomic.Uint64 // the garbage that is allowed until the next collection, if a crowd has come since the last

	settingThreshold sync.Mutex
)

func garbageRoom(live uint64) uint64 { return max(live*garbagePercent/100, leastGarbage) }

// roomBesideCrowd leaves the runtime's threshold as it was on a machine that has no memory to spare.
func roomBesideCrowd(live uint64, free int64) uint64 {
	return max(min(crowdTimes*live, uint64(max(free, 0))/crowdShare), backstop*garbageRoom(live)*2/3)
}

// runtimeRoom returns how much garbage the runtime is to allow, whatever Govern does.
func runtimeRoom(live uint64, governed bool) uint64 {
	if governed {
		return max(backstop*garbageRoom(live), crowdsRoom.Load()*3/2)
	}
	return max(garbageRoom(live), backstop*leastGarbage)
}

// SpaceCollections sets the collector's pace anew after each collection, unless the operator has set it.
func SpaceCollections() {
	// Setting GOGC above garbagePercent makes collections rarer. The node does not, because that takes memory for each client
	// and gains at most a twentieth of its processor time. Set it if memory is to spare. See journal/1001-the-collector.md.
	if os.Getenv("GOGC") != "" {
		return
	}
	setThreshold()
	runtime.AddCleanup(new(*int), func(struct{}) { SpaceCollections() }, struct{}{})
}

// setThreshold tells the runtime when to start a collection by itself.
func setThreshold() {
	settingThreshold.Lock()
	defer settingThreshold.Unlock()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	const leastHeap = 4 << 20 // the runtime's own, which it scales by the percentage
	heap := max(live[0].Value.Uint64(), leastHeap)
	debug.SetGCPercent(int(100 * runtimeRoom(heap, governed.Load()) / heap))
}

// heapSize is what the runtime says of the heap, in bytes.
type heapSize struct {
	cycles, allocated uint64 // so far
	live, free        uint64
}

// collector starts the collections.
type collector struct {
	samples       []metrics.Sample
	operatorPaces bool
	freeMemory    func() int64

	// When it began the latest one, or at the first look after one that the runtime began.
	cycles, allocated uint64
	at                time.Duration
}

func newCollector() *collector {
	return &collector{operatorPaces: os.Getenv("GOGC") != "", freeMemory: mapped.Room, samples: []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
	}}
}

// due returns the collection that the caller is to run now, or nil. There never is one if the operator has set the pace.
func (c *collector) due(now time.Duration, busyCores float64) (collect func()) {
	if c.operatorPaces {
		return nil
	}
	metrics.Read(c.samples)
	value := func(i int) uint64 { return c.samples[i].Value.Uint64() }
	heap := heapSize{cycles: value(0), allocated: value(1), live: value(2), free: value(3)}
	return c.look(now, heap, isCrowded(), busyCores)
}

func (c *collector) look(now time.Duration, heap heapSize, crowded bool, busyCores float64) (collect func()) {
	if heap.cycles != c.cycles {
		c.cycles, c.allocated, c.at = heap.cycles, heap.allocated, now
	}
	if crowded && crowdsRoom.Load() == 0 {
		crowdsRoom.Store(roomBesideCrowd(heap.live, c.freeMemory()))
		setThreshold()
	}
	garbage := heap.allocated - c.allocated
	if !isDue(garbage, heap.live, now-c.at) || crowded && garbage <= crowdsRoom.Load() {
		return nil
	}
	c.cycles, c.allocated, c.at = heap.cycles+1, heap.allocated, now
	return func() {
		if !crowded && givesBack(heap, busyCores) {
			debug.FreeOSMemory()
		} else {
			runtime.GC()
		}
		if crowdsRoom.Swap(0) > 0 { // only now, or the heap would be beyond the runtime's threshold at once
			setThreshold()
		}
	}
}

func isDue(garbage, live uint64, since time.Duration) bool {
	return garbage > presentRoom(live) || since > collectEvery
}

// givesBack reports whether a collection is to give memory back to the system, which the runtime takes minutes to do. That is
// so if much of the heap is free even now that the garbage is at its most. But the whole process all but stands still for about
// a second for each gigabyte. So a node that is at work leaves large amounts to the runtime.
func givesBack(heap heapSize, busyCores float64) bool {
	const atWork, large = 0.5, 256 << 20
	return heap.free > max(garbageRoom(heap.live)/2, leastGarbage) && (heap.free < large || busyCores < atWork)
}
