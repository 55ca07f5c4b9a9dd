package groups

import (
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// changeRule gives each of some users 20 lists of a table and the same notice, and two others only a notice. It then
// changes that table's rule, so that every answer stays the same, and both notices. It runs none of the work that
// follows.
func changeRule(t *testing.T, users int) (n *node, readers, others []*device) {
	const lists = 20
	n = newNodeOf(t, openRules, trackerTables())
	n.insert("task", 10*users, func(i int) []int { return []int{i, i / 10, i} })
	n.notices(2)
	for user := range users {
		d := n.connect(user)
		d.open(notice, 0)
		for list := range lists {
			d.open(`{"from": "task", "where": {"and": [["project", "=", {"param": "p"}],
				{"or": [["rank", "<", {"auth": "sub"}], ["rank", ">", {"auth": "sub"}]]}]}}`, (user+list)%users)
		}
		n.wait(time.Millisecond)
		readers = append(readers, d)
	}
	for id := range 2 {
		others = append(others, n.connect(users+id))
		others[id].open(notice, id)
	}
	n.wait(time.Minute)
	next := n.Compiler().Schema().Clone()
	next.Number++
	next.Rules = []byte(strings.Replace(openRules, `"task": {"read": true}`, `"task": {"read": ["rank", ">=", 0]}`, 1))
	n.advance(row.Op{Kind: row.Migrate, Row: next.Text()})
	n.advance(n.op(row.Update, "notice", 0, 5), n.op(row.Update, "notice", 1, 5))
	return n, readers, others
}

// The times are the scheduler's own prices, on one core.
func TestAChangeOfARuleHoldsUpNoClientThatDoesNotReadItsTable(t *testing.T) {
	n, _, others := changeRule(t, 1000)
	began := n.now()
	atMost(t, "the wait for a notice of one's own", n.slowest(others[1]), 5*time.Millisecond)
	n.slowest(others[0])
	atMost(t, "the wait for a notice that the table's readers have too", n.now()-began, 60*time.Millisecond)
}
