//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// The first run cannot lock the membership, the second has left a team, and the third waits at the gate.
func TestARevocationStopsAWriteWhoseBeforeTriggerChangesWhatGrantsIt(t *testing.T) {
	t.Parallel()
	w := start(t, selfServedTeams, devcluster.Options{})
	w.exec(`CREATE SEQUENCE runs; CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS $$ BEGIN
			IF nextval('runs') = 3 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF;
			UPDATE member SET person = person WHERE team = NEW.team; RETURN NEW; END $$;
		CREATE TRIGGER touch BEFORE INSERT ON post FOR EACH ROW EXECUTE FUNCTION touch()`)
	u := w.connect(1, client.Options{})
	var write *client.Write
	w.atGate("1", func() {
		write = u.write(client.Delete("member", client.Values{"id": 2}), client.Insert("post", client.Values{"id": 1}))
	}, func() { w.exec("DELETE FROM member WHERE id = 1") })
	if write.Wait(w.ctx()) == nil {
		t.Error("the write was saved by a row that it could not lock")
	}
}
