package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAPendingWriteThatNamesANewColumnIsShown(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	var online atomic.Bool
	u := w.connectWhile(1, &online)
	notes := u.complete(teamNotes, u.team())
	online.Store(false)
	w.Nodes[0].Kill()
	w.exec("ALTER TABLE note ADD colour text; CREATE TABLE tag (id int PRIMARY KEY)")
	u.write(client.Insert("note", client.Values{"id": 1000, "team": 1, "body": "control"}))
	u.write(client.Insert("note", client.Values{"id": 1001, "team": 1, "body": "new", "colour": "red"}))
	u.write(client.Insert("tag", client.Values{"id": 1}), client.Insert("note", client.Values{"id": 1002, "team": 1, "body": "tagged"}))
	u.await("the writes are pending", func(s *client.Snapshot) bool { return s.Pending == 3 })
	if shown := len(notes.Result().Rows) - 100; shown != 3 {
		t.Errorf("%d of 3 pending inserts are shown", shown)
	}
}
