package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// A board's gate has a row, which an estimate counts and an audit does not.
func TestAnEstimateNeverRefusesWhatFits(t *testing.T) {
	// bytesWith returns what a user with a small board and a long list is charged, and whether it was given both.
	bytesWith := func(limit int) (bytes int, served bool) {
		n := newNode(t, func(c *Config) { c.Limits.UserBytes = limit })
		n.project(3, 5)
		n.insert("notice", 900, func(i int) []int { return []int{i, 7} })
		small, large := n.connect(1), n.connect(1)
		small.open(board, 1)
		n.wait(time.Second)
		n.commit(n.op(row.Insert, "task", 5, 1, 5))
		n.expect("the small one is estimated", small.group.usage.estimated, true)
		large.open(valued, 7)
		n.wait(5 * time.Second)
		served = small.complete()+large.complete() == 2
		return small.report().Bytes, served
	}
	exact, _ := bytesWith(128 << 20)
	if _, served := bytesWith(exact); !served {
		t.Errorf("%d bytes did not fit a limit of as many", exact)
	}
	if _, served := bytesWith(exact - 1); served {
		t.Errorf("%d bytes fitted a lower limit", exact)
	}
}
