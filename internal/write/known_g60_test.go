//go:build knownbugs

package write

import "testing"

func TestAWriteUnderAJoinedBanThatWaitsForItsWitnessHoldsUpNoOther(t *testing.T) {
	f := newFixture(t, bansDDL)
	f.banWitnessed(joinedBan, false, "1", "2", func() {
		if f.value(turnsTaken) != "0" {
			t.Error("the write holds the turn of all nodes while it waits for its own")
		}
	})
}
