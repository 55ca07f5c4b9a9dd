//go:build knownbugs

package tail_test

import "testing"

func TestAMachineThatIsPutBackWithItsMemoryAndItsClockVouchesForNoLostChange(t *testing.T) {
	f, m := followByHand(t)
	f.Tail.Close()
	pass(f, m, 10, true)
	restore := snapshotMachine(f, m)
	lost := pass(f, m, 20, true)
	restore(0)
	if pass(f, m, 30, true); has(f, lost) {
		t.Error("the line vouches for a lost change")
	}
}
