package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
)

const (
	countByValue = `{"from": "notice", "where": ["id", ">", {"param": "p"}], "aggregate": ["count"], "group": ["value"]}`
	byValue      = `{"from": "notice", "where": ["id", ">", {"param": "p"}], "order": [["value", "desc"]], "limit": 20000}`
)

func TestWhatAQueryRetainsWhileItIsReadIsCharged(t *testing.T) {
	const slices, rowsRead = 10, 10_000 // at least
	for name, c := range map[string]struct {
		query  string
		perRow int
	}{
		"the groups of a count": {countByValue, 128},
		"the buffer of a sort":  {byValue, 32},
	} {
		n := newNode(t, roomForLongLists)
		n.notices(20_000)
		d, begun := n.connect(1), 0
		d.open(c.query, -1)
		n.stuck = func(fiber *sched.Fiber) bool {
			begun += int(bit(viewWork(fiber)))
			return false
		}
		for begun < slices && n.step() {
		}
		if held := d.report().Memory; n.stats.Hydrating != 1 || held < rowsRead*c.perRow {
			t.Errorf("%s: %d views are being read, and their user is charged %d bytes", name, n.stats.Hydrating, held)
		}
		n.wait(time.Second)
		n.expect("complete queries", d.complete(), 1)
	}
}

func TestTheLargeQueriesOfAUsersClientsEndOneAfterAnother(t *testing.T) {
	const clients, limit = 40, 8 << 20
	n := newNode(t, roomForLongLists, func(c *Config) { c.Limits.UserBytes, c.Limits.NodeBytes = limit, 32*limit })
	n.notices(10_000)
	complete := 0
	var devices []*device
	for i := range clients {
		devices = append(devices, n.connect(1))
		devices[i].open(countByValue, -1-i)
	}
	n.runFor(time.Minute)
	for _, d := range devices {
		complete += d.complete()
	}
	n.expect("it has what fits, and the rest is over budget, not refused for its memory",
		[]any{complete >= 5, n.Stats.OverBudget}, []any{true, clients - complete})
}

func TestAUserWhoRetainsMuchHasFewCoresForItsLargeRepairs(t *testing.T) {
	const limit = 2 << 20
	n := newNode(t, slowReads(10), func(c *Config) { c.Limits.UserBytes, c.Limits.NodeBytes = limit, 32*limit })
	d, begun := n.connect(1), map[sched.Job]bool{}
	for i := range 6 {
		d.open(firstNotices, -1-i)
	}
	n.wait(time.Second)
	d.group.user.Memory += limit
	defer func() { d.group.user.Memory -= limit }()
	n.stuck = func(fiber *sched.Fiber) bool {
		resumes := begun[fiber.Job()]
		begun[fiber.Job()] = viewWork(fiber)
		return resumes
	}
	n.advance(n.ops(row.Insert, "notice", 900, func(i int) []int { return []int{i, i} })...)
	for n.Poll(); !n.Queue().Idle(); {
		n.step()
	}
	n.expect("cores", len(n.parked), 2)
	n.unstick()
}
