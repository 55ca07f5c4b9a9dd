package e2e

import (
	"strings"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// The store keeps the files of the indexes that a node first wants, and deletes all others.
func TestARestartedNodeKeepsTheIndexesThatItHasLearned(t *testing.T) {
	t.Parallel()
	const index = "item (rank desc, id)"
	w := start(t, openTables(`CREATE TABLE item (id int PRIMARY KEY, rank int);
		INSERT INTO item SELECT i, i * 7919 % 100003 FROM generate_series(1, 100000) i`, "item"), devcluster.Options{})
	node, u := w.Nodes[0], w.connect(1, client.Options{})
	u.complete(`{"from": "item", "order": [["rank", "desc"]], "limit": 5}`, nil)
	w.until("the node wants an index", func() bool { return strings.Contains(node.Output(), index) })
	u.Close()
	node.Interrupt()
	said := len(node.Output())
	w.restart(node)
	w.until("it wants that again, though no client has come", func() bool { return strings.Contains(node.Output()[said:], index) })
}
