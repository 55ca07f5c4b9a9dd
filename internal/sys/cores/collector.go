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
)

var (
	governed atomic.Bool
	spaced   atomic.Bool // SpaceCollections sets the collector's pace
)

func garbageRoom(live uint64) uint64 { return max(live*garbagePercent/100, leastGarbage) }

// runtimeRoom returns how much garbage the runtime is to allow, whatever Govern does.
func runtimeRoom(live uint64, governed bool) uint64 {
	if governed {
		return backstop * garbageRoom(live)
	}
	return max(garbageRoom(live), backstop*leastGarbage)
}

// SpaceCollections sets the collector's pace anew after each collection, unless the operator has set it.
func SpaceCollections() {
	if os.Getenv("GOGC") != "" {
		return
	}
	if !spaced.Swap(true) {
		limitHeap(mapped.Memory())
	}
	setPace()
	runtime.AddCleanup(new(*int), func(struct{}) { SpaceCollections() }, struct{}{})
}

// limitHeap has collections come sooner when garbage would fill the memory. The rest is for what lies outside the heap.
func limitHeap(memory int64) {
	if memory > 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memory / 4 * 3)
	}
}

// pacing keeps an older pace from replacing a newer one.
var pacing sync.Mutex

func setPace() {
	pacing.Lock()
	defer pacing.Unlock()
	h, crowd := presentHoldings(), crowdAllowed()
	lentFor.Store(crowd)
	lent.Store(h.loan(0))
	var toCommit uint64
	if inLargeCommit() && !isCrowded() {
		toCommit = commitLoan(h.clients, h.room)
	}
	room := runtimeRoom(h.live, governed.Load())
	if h.clients > 0 && !governed.Load() { // the runtime then starts each collection, and must do so as early as Govern would
		room = garbageRoom(h.live)
	}
	debug.SetGCPercent(int(100 * (room + h.loan(uint64(crowd)) + toCommit) / h.live))
	lentToCommit.Store(toCommit)
}

// collector starts the collections.
type collector struct {
	samples       []metrics.Sample
	operatorPaces bool

	// When it began the latest one, or at the first look after one that the runtime began.
	cycles, allocated uint64
	at                time.Duration
}

func newCollector() *collector {
	return &collector{operatorPaces: os.Getenv("GOGC") != "", samples: []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
	}}
}

// due reports whether the caller is to call collect now. It never is if the operator has set the collector's pace.
// Beside a crowd, collections are left to the runtime's threshold.
func (c *collector) due(now time.Duration) bool {
	if c.operatorPaces || isCrowded() {
		return false
	}
	metrics.Read(c.samples)
	cycles, allocated, live := c.samples[0].Value.Uint64(), c.samples[1].Value.Uint64(), c.samples[2].Value.Uint64()
	if cycles != c.cycles {
		c.cycles, c.allocated, c.at = cycles, allocated, now
	}
	if !isDue(allocated-c.allocated, live, now-c.at) {
		return false
	}
	c.cycles, c.allocated, c.at = cycles+1, allocated, now
	return true
}

func isDue(garbage, live uint64, since time.Duration) bool {
	return garbage > presentRoom(live)+lent.Load() || since > collectEvery
}

// collect takes how many cores the process has used lately.
func (c *collector) collect(busyCores float64) {
	if givesBack(c.samples[2].Value.Uint64(), c.samples[3].Value.Uint64(), lent.Load(), busyCores) {
		debug.FreeOSMemory()
	} else {
		runtime.GC()
	}
}

// givesBack reports whether a collection is to give memory back to the system, which the runtime takes minutes to do. That is
// so if much of the heap is free even now that the garbage is at its most. But the whole process all but stands still for about
// a second for each gigabyte. So a node that is at work leaves large amounts to the runtime. What was lent would go too.
func givesBack(live, free, lent uint64, busyCores float64) bool {
	const atWork, large = 0.5, 256 << 20
	return free > max((garbageRoom(live)+lent)/2, leastGarbage) && (free+lent < large || busyCores < atWork)
}
