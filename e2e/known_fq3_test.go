//go:build knownbugs

package e2e

import "testing"

func TestAQueuedWriteStoresNoLostKeyThatAnotherJoinedTableHas(t *testing.T) {
	b := startNotesOfTwoKinds(t)
	lost, restore := b.backUp("files")
	note := b.note(1, "bill", lost)
	restore("DELETE FROM bill WHERE body = 'new'") // the note comes before the next bill
	if note.Wait(b.ctx()) == nil {
		t.Error("a note on a lost bill was saved")
	}
}
