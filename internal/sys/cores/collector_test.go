package cores

import (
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

func TestANodeAtWorkNeverStopsToGiveMuchMemoryBack(t *testing.T) {
	for _, c := range []struct {
		freeMiB uint64
		cores   float64
		want    bool
	}{{50, 0.1, false}, {150, 2, true}, {1000, 2, false}, {1000, 0.1, true}} {
		if got := givesBack(300<<20, c.freeMiB<<20, c.cores); got != c.want {
			t.Errorf("%+v: %v", c, got)
		}
	}
}

func TestACrowdPutsCollectionsOffOnlyAsFarAsMemoryIsSpare(t *testing.T) {
	const live = 300 << 20
	for spare, want := range map[int64]uint64{64 << 30: 3 * live, 800 << 20: 100 << 20, 0: 0, -1 << 20: 0} {
		if got := crowdRoom(live, spare); got != want {
			t.Errorf("with %d MiB spare, it allows %d more", spare>>20, got>>20)
		}
	}
}
