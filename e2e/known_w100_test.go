//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

func TestABanStopsAWriteWhoseTriggerLiftsIt(t *testing.T) {
	t.Parallel()
	w := start(t, boards, devcluster.Options{})
	w.exec(`CREATE FUNCTION pardon() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM ban; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER pardon AFTER INSERT ON post INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pardon()`)
	u := w.connect(1, client.Options{})
	var write *client.Write
	w.atGate("1", func() { write = u.write(client.Insert("post", client.Values{"id": 1})) }, func() { w.exec("INSERT INTO ban VALUES (1)") })
	if write.Wait(w.ctx()) == nil {
		t.Error("the write was saved because its own trigger lifted the ban")
	}
}
