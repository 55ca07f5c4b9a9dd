//go:build knownbugs

package hub

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sched"
)

// A client's one view is repaired as fast as commits come, but a fixed time late. The client then opens a query for one row,
// which each commit changes too. That query must be answered, or else refused at its deadline of 30 s.
func openBesideALateView(t *testing.T, lag time.Duration) {
	const commitEvery = 100 * time.Millisecond
	n := newNodeOf(t, openRules, trackerTables(), func(c *Config) { c.Limits.Wait = 30 * time.Second })
	n.notices(10)
	n.insert("task", 900, func(i int) []int { return []int{i, 1, i} })
	d := n.connect(1)
	d.open(`{"from": "task", "where": ["project", "=", {"param": "p"}]}`, 1)
	n.wait(time.Second)
	slow := d.group.queries.all[0].parts[0].View
	n.stuck = func(run *sched.Run) bool { return run.Job() == slow }
	commits := 0
	pass := func(d time.Duration, done func() bool) {
		for end := n.now() + d; n.now() < end && !done(); commits++ {
			n.commit(n.op(row.Update, "task", 1, 1, 1000+commits), n.op(row.Update, "notice", 1, 1000+commits))
			if n.wait(commitEvery); commits >= int(lag/commitEvery) {
				for _, run := range n.parked {
					n.finish(run)
				}
				n.parked = nil
			}
		}
	}
	pass(5*time.Second, func() bool { return false })
	id, patches := d.open(notice, 1), d.patches
	pass(5*time.Minute, d.answered(id))
	if !d.answered(id)() {
		t.Errorf("after 5 minutes and %d patches, the query has neither been answered nor refused", d.patches-patches)
	}
}

func TestALateViewLeavesNoOtherQueryWaiting(t *testing.T) {
	t.Run("control: half a second late", func(t *testing.T) { openBesideALateView(t, time.Second/2) })
	t.Run("two seconds late", func(t *testing.T) { openBesideALateView(t, 2*time.Second) })
}
