package e2e

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestANodeWithItsFolderJoinsThoseThatStartedEmptyAfterARestore(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 2})
	w.must(w.Nodes[1].Stop())
	w.must(w.Nodes[0].Wipe())
	w.must(w.Logs[0].Wipe())
	w.restore(dropLevada)
	w.resume()
	for _, p := range []*devcluster.Process{w.Logs[0], w.Nodes[0], w.Nodes[1]} {
		w.restart(p)
	}
}
