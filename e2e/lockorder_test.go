package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// Another transaction has changed a post, and goes on to count that in the post's board, as a trigger would.
func TestAWriteThatWaitsForItsRowKeepsNobodyFromItsParent(t *testing.T) {
	t.Parallel()
	w := start(t, app{`
		CREATE TABLE board (id int PRIMARY KEY, owner int, edits int); INSERT INTO board VALUES (1, 1, 0);
		CREATE TABLE post (id int PRIMARY KEY, board int, n int); INSERT INTO post VALUES (1, 1, 0)`,
		`{"tables": {"board": {}, "post": {}}, "rules": {"post": {"insert": false, "update": {"columns": ["n"]},
			"write": {"exists": {"from": "board", "on": {"id": "board"}, "where": ["owner", "=", {"auth": "sub"}]}}}}}`,
	}, devcluster.Options{})
	other := pgtest.Connect(w, w.Upstream)
	run := func(sql string) error { _, err := other.Exec(w.ctx(), sql); return err }
	w.must(run("BEGIN; SET LOCAL lock_timeout = 1; UPDATE post SET n = 1"))
	w.connect(1, client.Options{}).write(client.Update("post", client.Values{"id": 1, "n": 2}))
	for range 5 { // the write lets go twice a second
		w.until("the write waits", func() bool {
			return w.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid'") == "1"
		})
		if err := run("SAVEPOINT s; UPDATE board SET edits = edits + 1; ROLLBACK TO s"); err != nil {
			t.Fatalf("the two transactions wait for each other: %v", err)
		}
	}
}
