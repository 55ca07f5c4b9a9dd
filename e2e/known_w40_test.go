//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// The revocation may wait for the write, or the write may be rejected. A post takes a second to commit.
func TestABanOrAClosedBoardStopsAWriteUnderWay(t *testing.T) {
	for _, revoke := range []string{"INSERT INTO ban VALUES (1)", "UPDATE board SET open = false"} {
		w := start(t, app{`
			CREATE TABLE board (id int PRIMARY KEY, open bool); INSERT INTO board VALUES (1, true);
			CREATE TABLE ban (person int PRIMARY KEY); CREATE TABLE post (id int PRIMARY KEY, board int, person int);
			CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(1); RETURN NULL; END $$;
			CREATE CONSTRAINT TRIGGER dawdle AFTER INSERT ON post INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION dawdle()`,
			`{"tables": {"board": {}, "ban": {}, "post": {}}, "rules": {"post": {"write": {"and": [
				{"exists": {"from": "board", "on": {"id": "board"}, "where": ["open", "=", true]}},
				{"not": {"exists": {"from": "ban", "on": {"person": "person"}}}}]},
				"insert": {"columns": ["id", "board", "person"]}, "update": false}}}`,
		}, devcluster.Options{})
		write := w.connect(1, client.Options{}).write(client.Insert("post", client.Values{"id": 1, "board": 1, "person": 1}))
		w.until("the write is under way", func() bool {
			return w.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1"
		})
		w.exec(revoke)
		if posts := w.value("SELECT count(*) FROM post"); write.Wait(w.ctx()) == nil && posts == "0" {
			t.Errorf("the post was saved after %s had committed", revoke)
		}
	}
}
