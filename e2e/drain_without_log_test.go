package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestADrainEndsOnceTheLogHasGone(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 2, Tune: func(p *devcluster.Process) {
		p.Env = append(p.Env, "LEVADA_DRAIN=1h")
	}})
	w.connect(1, client.Options{Addrs: w.Addrs()[:1]}).complete(myTally, nil)
	w.until("the nodes know each other", func() bool { return w.levada("status", "--admin", w.Nodes[0].Admin).status == 0 })
	w.Logs[0].Kill()
	w.Nodes[1].Kill()
	w.must(w.Nodes[0].Stop())
}
