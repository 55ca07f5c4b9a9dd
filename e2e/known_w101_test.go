//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// The trigger fails when it is run early, and so reaches the gate only in the commit.
func TestABanStopsAWriteWhoseDeferredTriggersAreLeftToTheCommit(t *testing.T) {
	t.Parallel()
	w := start(t, boards, devcluster.Options{})
	w.exec(`CREATE TABLE entry (id int PRIMARY KEY); CREATE TABLE line (entry int REFERENCES entry INITIALLY DEFERRED);
		CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN INSERT INTO line VALUES (NEW.id); INSERT INTO entry VALUES (NEW.id); RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER book AFTER INSERT ON post INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book()`)
	u := w.connect(1, client.Options{})
	var write *client.Write
	w.atGate("1", func() { write = u.write(client.Insert("post", client.Values{"id": 1})) }, func() { w.exec("INSERT INTO ban VALUES (1)") })
	if write.Wait(w.ctx()) == nil {
		t.Error("the write was saved after a ban that came during its deferred triggers")
	}
}
