package e2e

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// A snapshot of a machine with its memory cannot be made here. So the disks are put back, and pg_postmaster_start_time
// is replaced by a function that does not change, which is all that Levada could see of the difference.
func TestAResumedSnapshotOfPostgresCausesNoWrongPatch(t *testing.T) {
	t.Parallel()
	for name, frozen := range map[string]bool{"control, with a restart": false, "without a restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := bank
			if frozen {
				a.ddl += fmt.Sprintf(`ALTER FUNCTION pg_catalog.pg_postmaster_start_time RENAME TO real_start_time;
					CREATE FUNCTION pg_catalog.pg_postmaster_start_time() RETURNS timestamptz RETURN to_timestamp(%d)`, time.Now().Unix())
			}
			w := start(t, a, devcluster.Options{})
			var online atomic.Bool
			u := w.connectWhile(1, &online)
			notes := u.complete(teamNotes, u.team())
			w.until("it has a record", func() bool { return w.stat("records_written") >= 1 })
			restore := w.snapshotDisks(w.Nodes[0])
			w.exec("UPDATE note SET body = 'lost' WHERE id = 1")
			u.agree(notes, notesOfTeam, 1)
			online.Store(false)
			restore()
			w.exec("UPDATE note SET body = 'new' WHERE id = 9")
			w.skipWAL(2)
			w.restart(w.Nodes[0])
			online.Store(true)
			u.agree(notes, notesOfTeam, 1)
			if bad := u.Stats().BadPatches; bad > 0 {
				t.Errorf("the client was sent %d wrong patch, which it refused by its digest, and it loaded all its rows again", bad)
			}
			if u.mostResent() != 2 {
				t.Errorf("%d rows were sent again", u.mostResent())
			}
		})
	}
}

// The client that is taken back gets a new name for the epoch, and keeps it.
func TestAVersionDoesNotFallWithinAnEpochAfterARestore(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	notes := u.complete(teamNotes, u.team())
	restore := w.snapshotDisks(w.Nodes[0])
	w.skipWAL(2)
	w.exec("UPDATE note SET body = 'lost' WHERE id = 1")
	u.agree(notes, notesOfTeam, 1)
	online.Store(false)
	restore()
	w.restart(w.Nodes[0])
	before := u.Snapshot().Position
	online.Store(true)
	u.agree(notes, notesOfTeam, 1)
	if after := u.Snapshot().Position; after.Epoch == before.Epoch && after.Version < before.Version {
		t.Errorf("within one epoch, the version fell from %d to %d", before.Version, after.Version)
	}

	renamed := u.Snapshot().Position.Epoch
	w.until("a record is stored", func() bool { return w.stat("records_written") > 0 })
	w.must(w.Nodes[0].Stop())
	w.exec("UPDATE note SET body = 'new' WHERE id = 9")
	w.restart(w.Nodes[0])
	u.agree(notes, notesOfTeam, 1)
	if now := u.Snapshot().Position.Epoch; now != renamed || u.Stats().BadPatches > 0 {
		t.Errorf("the epoch %s became %s; the sockets ended with %s", renamed, now, u.closed())
	}
}
