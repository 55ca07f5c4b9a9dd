//go:build knownbugs

package groups

import (
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// One simulated core has the 5,000 clients that a core has in the target. Each has 20 lists of the table whose rule changes,
// and every answer stays the same. The times are the scheduler's own prices, so this does not depend on the machine.
func TestAChangeOfRulesPausesNoClientForASecond(t *testing.T) {
	const users, lists = 5000, 20
	n := newNodeOf(t, openRules, trackerTables())
	n.insert("task", 10*users, func(i int) []int { return []int{i, i / 10, i} })
	n.notices(1)
	var devices []*device
	for user := range users {
		d := n.connect(user)
		d.open(notice, 0)
		for list := range lists {
			d.open(`{"from": "task", "where": {"and": [["project", "=", {"param": "p"}], {"or": [["rank", "<", {"auth": "sub"}], ["rank", ">", {"auth": "sub"}]]}]}}`, (user+list)%users)
		}
		n.wait(time.Millisecond)
		devices = append(devices, d)
	}
	n.wait(time.Minute)
	next := n.Compiler().Schema().Clone()
	next.Number++
	next.Rules = []byte(strings.Replace(openRules, `"task": {"read": true}`, `"task": {"read": ["rank", ">=", 0]}`, 1))
	n.advance(row.Op{Kind: row.Migrate, Row: next.Text()})
	n.advance(n.op(row.Update, "notice", 0, 1))
	if took := n.slowest(devices...); took > time.Second {
		t.Errorf("after a change of rules, a commit took %v to reach the last client", took)
	}
}
