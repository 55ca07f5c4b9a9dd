package hub

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/registry"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sched"
)

// latestWithMyTags has the tasks as its shared part, and the user's tags as its personal part.
const latestWithMyTags = `{"from": "task", "where": ["project", "=", {"param": "p"}], "order": [["rank", "desc"]], "limit": 10,
	"related": {"mine": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"auth": "sub"}]}}}`

// openLatest has user 7 open that query, on ten tasks of which each has that user's tag.
func openLatest(t *testing.T, tune ...func(*Config)) (n *node, d *device, shared, personal *registry.View) {
	n = newNodeOf(t, openRules, trackerTables(), tune...)
	n.insert("task", 10, func(i int) []int { return []int{i, 1, i} })
	n.insert("tag", 1000, func(i int) []int { return []int{i, 7} })
	d = n.connect(7)
	d.open(latestWithMyTags, 1)
	n.wait(time.Second)
	parts := d.group.queries.all[0].parts
	return n, d, parts[0].View, parts[1].View
}

func (n *node) starve(v *registry.View) {
	n.stuck = func(run *sched.Run) bool { return run.Job() == v }
}

func TestAPersonalPartThatSkipsToAnEarlierTickFollowsItsListFromThere(t *testing.T) {
	n, d, _, personal := openLatest(t)
	next := 10
	d.onPatch = func() { n.expect("rows after a patch", d.rows(), 20) }
	for range 2 {
		n.starve(personal)
		for end := n.now() + 1200*time.Millisecond; n.now() < end; next++ {
			n.commit(n.op(row.Insert, "task", next, 1, next))
			n.wait(50 * time.Millisecond)
		}
		n.unstick()
		n.wait(0)
	}
	n.wait(time.Minute)
	n.expect("skips, and whether the client is current", []any{n.stats.Skips, d.isCurrent()}, []any{2, true})
	for item, cells := range d.replica.Confirmed() {
		if task := int(row.Row(cells).Cell(0).Int()); item.Table != 0 && task < next-10 {
			t.Errorf("the client has a row of table %d for task %d, which has left the list", item.Table, task)
		}
	}
}

func TestASharedPartThatLosesItsTicksStillFeedsItsPersonalParts(t *testing.T) {
	for name, kept := range map[string]registry.Kept{"age": {For: 2 * time.Second}, "changes": {Changes: 2000}, "bytes": {Bytes: 20_000}} {
		t.Run(name, func(t *testing.T) {
			n, d, shared, _ := openLatest(t, func(c *Config) { c.Views.Kept = kept })
			n.starve(shared)
			n.commit(n.op(row.Insert, "task", 10, 1, 10))
			for first := 0; first < 10_000; first += 100 {
				n.insert("notice", 100, func(i int) []int { return []int{first + i, 0} })
				n.wait(50 * time.Millisecond)
			}
			n.unstick()
			n.wait(time.Second)
			n.expect("restarts, rows, and whether the client is current", []any{n.stats.Restarts, d.rows(), d.isCurrent()}, []any{1, 20, true})
		})
	}
}
