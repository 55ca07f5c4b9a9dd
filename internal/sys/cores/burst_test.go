package cores

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

func TestABurstPutsOffACollectionButNotUntilTheRuntimeWouldStartIt(t *testing.T) {
	const live = 1 << 30
	burstUntil.Store(math.MaxInt64)
	defer burstUntil.Store(0)
	if isDue(garbageRoom(live)*5/4, live, 0) {
		t.Error("a collection that has only just become due is not put off")
	}
	if !isDue(runtimeRoom(live, true)*4/5, live, 0) {
		t.Error("a collection is put off even near the runtime's threshold")
	}
}

func TestOnlyALargeCommitsBurstIsLentMemory(t *testing.T) {
	const live = 100 << 20
	burstUntil.Store(math.MaxInt64)
	lentToCommit.Store(commitLoan(5000, 64<<30))
	defer burstUntil.Store(0)
	defer lentToCommit.Store(0)
	defer largeUntil.Store(0)
	without := isDue(2*live, live, 0)
	largeUntil.Store(math.MaxInt64)
	if with := isDue(2*live, live, 0); with || !without {
		t.Errorf("a collection is due with a large commit: %v; without: %v", with, without)
	}
}

func TestAChoreWaitsForABurstUnlessItIsUrgentOrHasWaitedLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer clock.Simulate(time.Now())()
		defer burstUntil.Store(0)
		var chore Chore
		wantPause := func(what string, urgent bool, want time.Duration) {
			began := time.Now()
			if chore.Pause(func() bool { return urgent }); time.Since(began) != want {
				t.Errorf("%s, it waited %v and not %v", what, time.Since(began), want)
			}
		}
		burstUntil.Store(0)
		wantPause("without a burst", false, 0)
		burstUntil.Store(int64(100 * time.Millisecond))
		wantPause("when it was urgent", true, 0)
		wantPause("in a burst", false, 100*time.Millisecond)
		burstUntil.Store(math.MaxInt64)
		wantPause("in an endless burst", false, longestPause-100*time.Millisecond)
		wantPause("after that", false, 0)
	})
}
