package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestThreeEqualProcessesOutliveTheLossOfAnyOne(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{CarriedLog: true, Nodes: 3})
	c, epoch := w.gather(9, nil), w.value(theEpoch)
	first := slices.Index(w.Nodes, w.Holder())
	for i, loss := range []string{"death", "freeze", "death with its disk"} {
		node := w.Nodes[(first+i)%3]
		if loss == "freeze" {
			node.Pause()
		} else {
			node.Kill()
		}
		t.Logf("after the %s of %s, all were current in %v", loss, node.Name, c.currentAndWriting().Round(time.Millisecond))
		switch loss {
		case "freeze":
			node.Resume()
		case "death with its disk":
			w.must(node.Wipe())
			fallthrough
		default:
			w.restart(node)
		}
		w.untilStatus(node, "All is well")
	}
	if c.finish(0); w.value(theEpoch) != epoch {
		t.Error("a new epoch began")
	}
}
