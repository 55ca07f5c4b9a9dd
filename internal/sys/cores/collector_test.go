package cores

import (
	"runtime/debug"
	"testing"
	"time"
)

func TestACollectionIsDueByTheGarbageAndBeforeTheRuntimeWouldStartOne(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name          string
		garbage, live uint64
		since         time.Duration
		due           bool
	}{
		{"little garbage", 450 * mib, 1000 * mib, time.Minute, false},
		{"the usual garbage", 550 * mib, 1000 * mib, 0, true},
		{"a tiny heap", 30 * mib, 3 * mib, time.Minute, false},
		{"the runtime's threshold", runtimeRoom(3*mib, true) - mib, 3 * mib, 0, true},
		{"just before the runtime would collect", 0, 1000 * mib, 115 * time.Second, true},
	} {
		if due := isDue(c.garbage, c.live, c.since); due != c.due {
			t.Errorf("%s: due is %v", c.name, due)
		}
	}
}

func TestTheHeapAtMostDoublesHoweverLateGovernIs(t *testing.T) {
	for _, live := range []uint64{256 << 20, 512 << 20, 8 << 30} {
		if room := runtimeRoom(live, true); room > live {
			t.Errorf("beside %d MiB that are live, the runtime allows %d of garbage", live>>20, room>>20)
		}
	}
}

func TestACrowdPutsOffCollectionsOnlyWithinItsShareOfMemory(t *testing.T) {
	const mib, live = 1 << 20, 300 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	for name, c := range map[string]struct {
		free       int64
		crowdUntil uint64 // so much garbage has been made
		dueAfter   uint64
	}{
		"memory to spare":    {64 << 30, 1 << 40, 1200 * mib},
		"little memory":      {4000 * mib, 1 << 40, 500 * mib},
		"no memory":          {0, 1 << 40, 200 * mib},
		"a crowd that ended": {64 << 30, 700 * mib, 700 * mib},
	} {
		collector := collector{freeMemory: func() int64 { return c.free }}
		var collect func()
		heap := heapSize{live: live}
		for collect == nil {
			heap.allocated += mib
			collect = collector.look(0, heap, heap.allocated <= c.crowdUntil, 3)
		}
		threshold := runtimeRoom(live, true)
		if heap.allocated != c.dueAfter+mib || threshold < c.dueAfter*3/2 || threshold > max(live, uint64(c.free)/5) {
			t.Errorf("%s: it was due at %d MiB, and the runtime allowed %d", name, heap.allocated/mib, threshold/mib)
		}
		if collect(); runtimeRoom(live, true) != live {
			t.Errorf("%s: afterwards the runtime allows %d MiB", name, runtimeRoom(live, true)/mib)
		}
	}
}

func TestANodeAtWorkNeverStopsToGiveMuchMemoryBack(t *testing.T) {
	for _, c := range []struct {
		freeMiB uint64
		cores   float64
		want    bool
	}{{50, 0.1, false}, {150, 2, true}, {1000, 2, false}, {1000, 0.1, true}} {
		if got := givesBack(heapSize{live: 300 << 20, free: c.freeMiB << 20}, c.cores); got != c.want {
			t.Errorf("%+v: %v", c, got)
		}
	}
}
