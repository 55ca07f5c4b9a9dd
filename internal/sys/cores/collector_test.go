package cores

import (
	"testing"
	"time"
)

func TestANodeThatIsShortOfTimeCollectsLessOftenButWithinABound(t *testing.T) {
	const live, mib = 1000 << 20, 1 << 20
	for _, c := range []struct {
		name        string
		garbage     uint64
		since, took time.Duration
		due         bool
	}{
		{"little garbage", 300 * mib, time.Minute, 0, false},
		{"the usual garbage, after a quick collection", 400 * mib, 5 * time.Second, time.Second / 5, true},
		{"the same, after a slow one", 400 * mib, 5 * time.Second, time.Second, false},
		{"the most garbage, after a slow one", 1300 * mib, 5 * time.Second, time.Second, true},
		{"just before the runtime would collect", 0, 115 * time.Second, 0, true},
	} {
		if due := isDue(c.garbage, live, c.since, c.took); due != c.due {
			t.Errorf("%s: due is %v", c.name, due)
		}
	}
}

func TestACollectionWaitsForTheEndOfABurstButNotForLong(t *testing.T) {
	var p postponement
	for i, look := range []struct {
		at             time.Duration
		inBurst, waits bool
	}{
		{time.Second, false, false},
		{2 * time.Second, true, true},
		{3 * time.Second, false, false},
		{4 * time.Second, true, true},
		{5 * time.Second, true, true},
		{4*time.Second + longestPutOff, true, false},
	} {
		if waits := p.lasts(look.at, look.inBurst); waits != look.waits {
			t.Errorf("look %d: waits is %v", i, waits)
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
