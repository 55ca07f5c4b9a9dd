package hub

import (
	"encoding/json"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// Each of 50 users has another page of posts without their counters, and one user has a page with them.
func TestAChangeOfAFamilyCostsOnlyTheViewsThatHaveIt(t *testing.T) {
	const users, rules = 50, `{"read": true, "families": [{"columns": ["views"]}]}`
	post := storetest.IntTable("post", 1, []string{"id", "rank", "views"})
	post.Divide(json.RawMessage(rules))
	n := newNodeOf(t, `{"post": `+rules+`}`, []*row.Table{post})
	n.insert("post", 100, func(i int) []int { return []int{i, i, 0} })
	for person := range users {
		n.connect(person).open(`{"from": "post", "where": ["id", ">=", {"param": "p"}], "limit": 60, "select": ["rank"]}`, person)
	}
	n.connect(users).open(`{"from": "post", "limit": 60}`, 0)
	n.wait(0)
	repairs := n.stats.Repairs
	n.commit(n.op(row.Update, "post", 55, 55, 1))
	n.expect("repairs for a new count", n.stats.Repairs-repairs, int64(1))
	n.commit(n.op(row.Update, "post", 55, 56, 2))
	n.expect("repairs, after a new rank too", n.stats.Repairs-repairs, int64(2+users))
}
