//go:build knownbugs

package upstream

import (
	"errors"
	"testing"
)

// A dump of only the app's schemas leaves the publication alone, so nothing that is yet to come is known.
func TestARestoreInPlaceByAnotherProgramMayPause(t *testing.T) {
	f := followRestorable(t)
	f.tail.Close()
	f.goOn(f.restoreItem("a-driver", dumpHeader, "drop table item cascade"), dumpedIndex)
	f.awaitSQL("not active from pg_replication_slots where database = current_database()")
	tail, err := f.db.Tail(f.ctx, TailOptions{})
	if err == nil {
		tail.Close()
	}
	if !errors.Is(err, errRestoring) {
		t.Errorf("a pause was taken for the end of the restore: %v", err)
	}
}
