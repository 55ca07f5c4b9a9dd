//go:build knownbugs

package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
)

// savesANote reports whether a new note is saved soon. To leave it pending would be safe.
func (w *world) savesANote() bool {
	ctx, cancel := context.WithTimeout(w.ctx(), 15*time.Second)
	defer cancel()
	return w.connect(1, client.Options{}).write(client.Insert("note", note(1001, 1, "saved"))).Wait(ctx) == nil
}

func TestAFormerPrimaryThatRunsOnWithItsQuorumSavesNoWrite(t *testing.T) {
	old, next := startQuorum(t)
	w := startAt(t, addressOf(old))
	w.until("both standbys are known", func() bool { return w.value(knownStandbys) == "2" })
	w.must(next.Promote(w.ctx()))
	if w.savesANote() && !w.hasTheNote(next, "postgres") {
		t.Error("the new primary lacks a saved write")
	}
}
