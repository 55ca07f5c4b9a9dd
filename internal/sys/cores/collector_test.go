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

func TestGarbageIsLentMemoryForClientsAndCrowdsOnlyAsFarAsThatIsSpare(t *testing.T) {
	const live, mib = 300 << 20, 1 << 20
	for _, c := range []struct {
		clients, crowd uint64
		spare          int64
		want           uint64
	}{
		{0, 0, 64 << 30, 0}, {10 << 10, 0, 64 << 30, 120 * mib},
		{10 << 10, 256, 64 << 30, 145 * mib}, {10 << 10, 20_000, 64 << 30, 120*mib + 3*live},
		{10 << 10, 0, 80 * mib, 10 * mib}, {10 << 10, 20_000, 800 * mib, 100 * mib}, {10 << 10, 20_000, -mib, 0},
	} {
		if got := loan(live, c.clients, c.crowd, func() int64 { return c.spare }); got != c.want {
			t.Errorf("%+v: it lends %d MiB", c, got/mib)
		}
	}
}
