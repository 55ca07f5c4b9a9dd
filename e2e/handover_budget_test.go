package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// A user whose one query is within budget.user_mib must still have it after its node has been drained.
func TestAHandOverCountsABudgetOnce(t *testing.T) {
	for name, kib := range map[string]int{"60% of the budget": 600} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank.with("budget", `{"user_mib": 1}`), devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2})
			w.exec(fmt.Sprintf("INSERT INTO note SELECT 1000 + n, 1, repeat('x', 10240) FROM generate_series(1, %d) n", kib/10))
			u := w.connect(1, client.Options{})
			q := u.complete(teamNotes, u.team())
			u.agree(q, "SELECT * FROM note WHERE team = 1 ORDER BY id")
			rows := len(q.Result().Rows)

			old, other := w.Nodes[0], w.Nodes[1]
			if w.stat("sockets", old) == 0 {
				old, other = other, old
			}
			time.Sleep(3 * time.Second) // for the nodes to hear of each other; without that the client moves unprepared, and passes too
			w.must(old.Stop())
			w.until("it has moved", func() bool { return u.Snapshot().Live && w.stat("patches", other) > w.stat("clients_prepared", other) })
			w.must(u.CatchUp(w.ctx()))
			t.Logf("hand-overs that were prepared: %d", w.stat("clients_prepared", other))
			if r := q.Result(); r.State != client.Complete || len(r.Rows) != rows {
				t.Errorf("after the drain, the query that had %d rows has %d, in the state %v: %v", rows, len(r.Rows), r.State, r.Reason)
			}
		})
	}
}
