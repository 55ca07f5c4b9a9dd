//go:build knownbugs

package write

import "testing"

func TestABanThatIsANewRowStopsAMutatorUnderASnapshot(t *testing.T) {
	if _, err := commitAfterBan(t, newFixture(t), "REPEATABLE READ"); err == nil {
		t.Error("a mutator has committed after the ban")
	}
}
