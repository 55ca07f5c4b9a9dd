package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/pace"
)

func TestARecordGivesWayToACrowdOnlyOnce(t *testing.T) {
	n := newNode(t)
	n.project(1, 50)
	n.Pacer = pace.New(pace.DefaultBudget, pace.Load{Cores: 1, Crowd: true}, 20_000)
	d := n.connect(0)
	d.open(board, 1)
	recordsAfter := func(seconds int) int {
		for range seconds {
			n.wait(time.Second)
		}
		return d.records
	}
	n.expect("records after 14 s", recordsAfter(14), 0)
	n.expect("records after 32 s, though the crowd stays", recordsAfter(18), 1)
}
