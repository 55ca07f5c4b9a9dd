//go:build knownbugs

package upstream

import "testing"

func TestAMachineThatIsPutBackWithItsMemoryAndItsClockVouchesForNoLostChange(t *testing.T) {
	f, m := followByHand(t)
	f.tail.Close()
	f.pass(m, 10, true)
	restore := f.snapshotMachine(m)
	lost := f.pass(m, 20, true)
	restore(0)
	if f.pass(m, 30, true); f.has(lost) {
		t.Error("the line vouches for a lost change")
	}
}
