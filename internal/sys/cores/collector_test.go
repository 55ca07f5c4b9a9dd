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
		freeMiB, lentMiB uint64
		cores            float64
		want             bool
	}{
		{50, 0, 0.1, false}, {150, 0, 2, true}, {1000, 0, 2, false}, {1000, 0, 0.1, true},
		{150, 600, 0.1, false}, {200, 100, 2, false}, {1000, 600, 0.1, true},
	} {
		if got := givesBack(300<<20, c.freeMiB<<20, c.lentMiB<<20, c.cores); got != c.want {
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
		if got := (holdings{clients: c.clients, live: live, room: c.spare}).loan(c.crowd); got != c.want {
			t.Errorf("%+v: it lends %d MiB", c, got/mib)
		}
	}
}

func TestALargeLoanFillsTheClientsAllowanceAndTakesNoPageOfACopy(t *testing.T) {
	const mib, gib = 1 << 20, 1 << 30
	for name, c := range map[string]struct {
		slabs, crowd uint64
		unmapped     int64
		want         uint64
	}{
		"ample memory":            {200 * mib, 0, 16 * gib, 640 * mib},
		"a crowd that fits in it": {200 * mib, 1024, 16 * gib, 640 * mib},
		"a larger crowd":          {200 * mib, 20_000, 16 * gib, 1020 * mib},
		"clients with more rows":  {500 * mib, 0, 16 * gib, 450 * mib},
		"clients with many rows":  {2 * gib, 0, 16 * gib, 120 * mib},
		"little beside copies":    {200 * mib, 0, 2 * gib, 256 * mib},
		"copies that do not fit":  {200 * mib, 0, -gib, 120 * mib},
	} {
		h := holdings{clients: 10 << 10, live: 300 * mib, slabs: c.slabs, room: 32 * gib, unmapped: c.unmapped}
		if got := h.loan(c.crowd); got != c.want {
			t.Errorf("with %s, it lends %d MiB", name, got/mib)
		}
	}
}

// All begin together, and see the same spare memory. Each makes garbage at four times a busy node's rate.
func TestManyNodesOfAMachineNeverTakeAllThatIsSpare(t *testing.T) {
	const spare, garbageInReview = 4 << 30, 100 << 20
	for _, nodes := range []uint64{1, 5, 20} {
		var garbage, lent uint64
		for range 100 {
			left := spare - int64(nodes*garbage)
			if left <= 0 {
				t.Fatalf("%d nodes have taken all", nodes)
			}
			if due := (holdings{clients: 10_000, live: 300 << 20, room: left, unmapped: left}).loan(0); isStale(lent, due) {
				lent = due
			}
			garbage = max(garbage, min(garbage+garbageInReview, lent))
		}
	}
}
