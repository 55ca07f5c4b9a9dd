//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

func TestAWriteCannotOutliveItsRightThroughATriggerThatGrantsItAgain(t *testing.T) {
	t.Parallel()
	w := start(t, selfServedTeams, devcluster.Options{})
	w.exec(`CREATE FUNCTION rejoin() RETURNS trigger LANGUAGE plpgsql AS
		$$ BEGIN INSERT INTO member VALUES (1, NEW.team, 1) ON CONFLICT DO NOTHING; RETURN NULL; END $$;
		CREATE TRIGGER rejoin AFTER INSERT ON post FOR EACH ROW EXECUTE FUNCTION rejoin()`)
	u := w.connect(1, client.Options{})
	var write *client.Write
	var revoked bool
	w.atGate("1", func() { write = u.write(client.Insert("post", client.Values{"id": 0, "team": 1})) }, func() {
		w.exec("DELETE FROM member WHERE id IN (SELECT id FROM member WHERE id = 1 FOR UPDATE SKIP LOCKED)")
		revoked = w.value("SELECT count(*) FROM member WHERE id = 1") == "0"
	})
	if err := write.Wait(w.ctx()); revoked && err == nil {
		t.Error("the write was saved by the right that its own trigger gave")
	}
}
