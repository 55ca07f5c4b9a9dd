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

	// A collection is due when the garbage is usualPercent of the live heap. On a slow or busy machine that would leave
	// little time between collections, so the next waits for restFactor times as long as one takes, unless the
	// garbage reaches mostPercent. A node that is short of time thus takes more memory, and one that is not takes less.
	usualPercent, mostPercent = 35, 75
	restFactor                = 16
	// Less garbage than smallGarbage is not worth a collection either, unless it is mostPercent.
	smallGarbage = 256 << 20

	// A large commit makes garbage quickly, and so would often start a collection just when its work needs every core.
	// A collection that is due therefore waits for the burst to end, but no longer than this, and only while there is less
	// garbage than live memory.
	longestPutOff = 1500 * time.Millisecond

	// Govern starts each collection itself, on all cores. One that the runtime started would be stuck with as few as the
	// process had at that moment, and would make every goroutine that allocates help with it. So while Govern runs, the
	// runtime's own threshold is further off. It must still keep the heap to twice what is live, since on busy cores Govern
	// can be a second late. The runtime also collects every two minutes.
	governedPercent, ungovernedPercent = 100, 80
	collectEvery                       = 110 * time.Second
)

var governed atomic.Bool

func garbageRoom(live, percent uint64) uint64 { return max(live*percent/100, leastGarbage) }

// runtimeRoom returns how much garbage the runtime is to allow, whatever Govern does.
func runtimeRoom(live uint64, governed bool) uint64 {
	if governed {
		return max(garbageRoom(live, governedPercent), smallGarbage)
	}
	return garbageRoom(live, ungovernedPercent)
}

// SpaceCollections sets the collector's pace anew after each collection, unless the operator has set it.
func SpaceCollections() {
	// Setting GOGC makes collections rarer. The node does not set a high one, because GOGC=200 took 230 MB for no clear
	// gain (journal/100-the-first-slice.md); on the present engine the gain was not measured. Set it if memory is to
	// spare and large changes meet collections. See journal/586-the-stalls-were-garbage-collection.md.
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	const leastHeap = 4 << 20 // the runtime's own, which it scales by the percentage
	heap := max(live[0].Value.Uint64(), leastHeap)
	debug.SetGCPercent(int(100 * runtimeRoom(heap, governed.Load()) / heap))
	runtime.AddCleanup(new(*int), func(struct{}) { SpaceCollections() }, struct{}{})
}

// collector starts the collections.
type collector struct {
	samples       []metrics.Sample
	operatorPaces bool

	// When it began the latest one, or at the first look after one that the runtime began. On busy cores a collection
	// takes seconds, and all that is allocated meanwhile outlives it.
	cycles, allocated uint64
	at                time.Duration
	took              [2]time.Duration // the last two, of which one may have met a burst of work

	putOff postponement
}

func newCollector() *collector {
	return &collector{operatorPaces: os.Getenv("GOGC") != "", samples: []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
	}}
}

// due reports whether the caller is to call collect now. It never is if the operator has set the collector's pace.
func (c *collector) due(now time.Duration, inBurst bool) bool {
	if c.operatorPaces {
		return false
	}
	metrics.Read(c.samples)
	cycles, allocated, live := c.samples[0].Value.Uint64(), c.samples[1].Value.Uint64(), c.samples[2].Value.Uint64()
	if cycles != c.cycles {
		c.cycles, c.allocated, c.at = cycles, allocated, now
	}
	garbage := allocated - c.allocated
	if !isDue(garbage, live, now-c.at, min(c.took[0], c.took[1])) || c.putOff.lasts(now, inBurst && garbage < live) {
		return false
	}
	c.cycles, c.allocated, c.at = cycles+1, allocated, now
	return true
}

// postponement is when a collection that is due was first put off, or 0.
type postponement time.Duration

func (p *postponement) lasts(now time.Duration, inBurst bool) bool {
	if *p == 0 {
		*p = postponement(now)
	}
	if !inBurst || now-time.Duration(*p) >= longestPutOff {
		*p = 0
	}
	return *p != 0
}

// isDue decides by the garbage and the time since the last collection began, and by how long that took.
func isDue(garbage, live uint64, since, took time.Duration) bool {
	return garbage > max(garbageRoom(live, usualPercent), smallGarbage) && since > restFactor*took ||
		garbage > garbageRoom(live, mostPercent) || since > collectEvery
}

// collect also gives memory back to the system, if much of the heap is free even now that the garbage is at its most. That is
// so after a crowd of clients has arrived. The runtime would take many minutes to notice.
func (c *collector) collect() {
	objects, unused, free := c.samples[3].Value.Uint64(), c.samples[4].Value.Uint64(), c.samples[5].Value.Uint64()
	if free > max((objects+unused)/4, leastGarbage) {
		debug.FreeOSMemory()
		return
	}
	began := time.Now()
	runtime.GC()
	c.took[0], c.took[1] = c.took[1], time.Since(began)
}
