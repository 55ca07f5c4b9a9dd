package e2e

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// Each client has 3 MB of its own rows, and all their views just fit the budget. As much again is allowed for all else.
func TestANodeWithLargeReplicasStaysNearItsBudget(t *testing.T) {
	const clients, budgetMiB = 40, 128
	a := openTables(fmt.Sprintf(`CREATE TABLE item (owner int, id int, body text, PRIMARY KEY (owner, id));
		INSERT INTO item SELECT o, i, repeat(md5(i::text), 9) FROM generate_series(1, %d) o, generate_series(1, 9000) i`, clients), "item")
	w := start(t, a.with("budget", fmt.Sprintf(`{"node_mib": %d}`, budgetMiB)), devcluster.Options{
		// Each core has buffers of its own.
		Tune: func(p *devcluster.Process) { p.Env = append(p.Env, "GOMAXPROCS=2") },
	})
	var users []*user
	for owner := 1; owner <= clients; owner++ {
		u := w.connect(owner, client.Options{})
		u.open(`{"from": "item", "where": ["owner", "=", {"param": "o"}]}`, client.Values{"o": owner})
		users = append(users, u)
	}
	w.until("every view is loaded", func() bool { return w.stat("slab_used_bytes")>>20 > budgetMiB*7/8 })
	for _, u := range users {
		w.must(u.CatchUp(w.ctx()))
	}
	took := memory(w.Nodes[0], "RssAnon")
	t.Logf("%d MiB", took)
	if took > 2*budgetMiB {
		t.Errorf("with a budget of %d MiB, the node took %d MiB", budgetMiB, took)
	}
}
