package groups

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// insist has devices open a refused query again within ten seconds, as clients do. It returns once the first so many have an
// answer, or a time has passed, with the number of those that have none.
func (n *node) insist(devices []*device, first int, d time.Duration) (unanswered int) {
	random, retries := rand.New(rand.NewPCG(1, 1)), map[*device]time.Duration{}
	for end := n.now() + d; ; n.runFor(50 * time.Millisecond) {
		unanswered = 0
		for i, d := range devices {
			last := d.queries[len(d.queries)-1]
			unanswered += int(bit(i < first && d.states[last.ID].State != protocol.Complete))
			switch {
			case d.states[last.ID].Code != protocol.Overloaded:
			case retries[d] == 0:
				retries[d] = n.now() + time.Duration(random.Int64N(int64(10*time.Second)))
			case retries[d] <= n.now():
				d.open(string(last.Query), last.Params["p"])
				delete(retries, d)
			}
		}
		if unanswered == 0 || n.now() >= end {
			return unanswered
		}
	}
}

// The crowd's queries are three times as much work as one may wait for.
func TestACrowdOfCostlyQueriesIsGotThrough(t *testing.T) {
	const work, notices = 90 * time.Second, 100
	const endless = `{"from": "task", "where": {"or": [["rank", "<", {"param": "p"}], ["rank", ">", 1000000000]]}}`
	for name, c := range map[string]struct{ users, attackers int }{
		"of 50 ms": {1800, 0}, "of 5 s": {18, 0}, "of a second": {90, 0}, "beside queries that never end": {450, 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cost := work / time.Duration(c.users)
			n := newNodeOf(t, openRules, trackerTables(), slowReads(int(cost/notices/sched.ReadPrice)),
				func(c *Config) { c.Limits.Wait = 30 * time.Second })
			n.notices(notices)
			n.insert("task", 100_000*int(bit(c.attackers > 0)), func(i int) []int { return []int{i, i, i} })
			var devices []*device
			for person := range c.users {
				devices = append(devices, n.scan(person, 1))
			}
			for i := range c.attackers {
				devices = append(devices, n.connect(c.users+i))
				devices[c.users+i].open(endless, -i)
			}
			began := n.now()
			atMost(t, "users with no answer after 5/3 of the work", n.insist(devices, c.users, work*5/3), c.users*3/4)
			n.expect("users with no answer after four times the work", n.insist(devices, c.users, began+4*work-n.now()), 0)
			t.Log("it took", n.now()-began)
		})
	}
}

// One commit makes the views of all users costly to repair.
func TestACrowdOfCostlyRepairsIsGotThrough(t *testing.T) {
	const users, notices, cost = 1200, 100, 100 * time.Millisecond
	n := newNode(t, slowReads(int(cost/notices/sched.ReadPrice)), func(c *Config) { c.Limits.Wait = 30 * time.Second })
	var devices []*device
	for person := range users {
		devices = append(devices, n.scan(person, 1))
	}
	n.wait(time.Minute)
	n.advance(n.ops(row.Insert, "notice", notices, func(i int) []int { return []int{i, i} })...)
	for range 60 {
		n.advance()
		n.runFor(time.Second)
	}
	n.expect("some were refused", n.Stats.Overloaded > 0, true)
	n.expect("users with no answer after five times the work", n.insist(devices, users, 5*users*cost), 0)
}
