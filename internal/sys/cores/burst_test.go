package cores

import (
	"math"
	"testing"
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
