//go:build knownbugs

package hub

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// A client has 70 long lists, each with a shared and a personal part on one table. Each commit changes many of their rows, and
// the node is so busy that a worker takes up the client's group only once between two commits. Checking the budgets then takes
// longer than that, and begins anew each time.
func TestAGroupGetsPatchesWhileItsOverlappingPartsKeepChanging(t *testing.T) {
	const (
		rows, lists, commits = 26_000, 70, 10
		withMine             = `{"from": "task", "where": ["project", "=", {"param": "p"}],
			"related": {"mine": {"from": "task", "on": {"id": "id"}, "where": ["rank", "=", {"auth": "sub"}]}}}`
	)
	for _, changed := range []int{1000, 20_000} { // the first is the control
		t.Run(fmt.Sprint(changed, " rows"), func(t *testing.T) {
			n := newNodeOf(t, openRules, trackerTables(), roomForLongLists, func(c *Config) { c.Limits.UserBytes = 1 << 30 })
			n.insert("task", rows, func(i int) []int { return []int{i, 1, i} })
			d := n.connect(rows - 1)
			for range lists {
				d.open(withMine, 1)
			}
			n.wait(time.Minute)
			n.expect("complete queries", d.complete(), lists)
			before := d.patches
			for commit := range commits {
				d.busy = true // until its views have been repaired
				n.commit(n.ops(row.Update, "task", changed, func(i int) []int { return []int{i, 1, -1 - commit} })...)
				n.wait(time.Second)
				d.busy = false
				n.SetTime(n.now() + time.Second)
				n.step()
			}
			if d.patches == before {
				t.Errorf("the group was taken up after each of %d commits, and got no patch", commits)
			}
		})
	}
}
