package groups

import (
	"encoding/json"
	"fmt"
	"slices"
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

// A cell changes and changes back, within one tick or over two, and a view takes those in one repair. A client that another node
// has sent the cell in between must be sent its piece again.
func TestAViewThatTakesTicksAsOneRenewsAPieceThatChangedBack(t *testing.T) {
	const rules = `{"read": true, "families": [{"columns": ["views"]}]}`
	for name, query := range map[string]string{
		"an entry": `{"from": "post", "order": [["rank", "asc"]], "limit": 5}`,
		"evidence": `{"from": "link", "where": {"exists": {"from": "post", "on": {"id": "id"}, "where": ["views", ">=", 0]}}}`,
	} {
		for _, together := range []int{1, 2} {
			post := storetest.IntTable("post", 1, []string{"id", "rank", "views"})
			post.Divide(json.RawMessage(rules))
			tables := []*row.Table{post, storetest.IntTable("link", 1, []string{"id"})}
			n := newNodeOf(t, `{"link": {"read": true}, "post": `+rules+`}`, tables)
			n.insert("post", 100, func(i int) []int { return []int{i, i, 0} })
			n.insert("link", 100, func(i int) []int { return []int{i} })
			d := n.connect(1)
			d.open(query, 0)
			n.connect(2).open(query, 0)
			n.wait(0)
			d.group.Leave()
			var commits []row.Transaction
			for _, views := range []int{1, 0} {
				n.version++
				commits = append(commits, row.Transaction{Version: n.version, Ops: []row.Op{n.op(row.Update, "post", 1, 1, views)}})
			}
			for tick := range slices.Chunk(commits, together) {
				n.apply(tick...)
			}
			for i := range 20 {
				n.advance(n.op(row.Update, "post", 0, -1-i, 1+i))
			}
			n.wait(0)
			n.expect("whether it took ticks as one", n.stats.Merges > 0, true)
			putsFrom := func(commit row.Transaction) int {
				d.position.Version = commit.Version
				d.resume()
				n.wait(0)
				d.group.Leave()
				return d.last.PutCount
			}
			n.expect(fmt.Sprint("further pieces of ", name, " in ticks of ", together), putsFrom(commits[0])-putsFrom(commits[1]) > 0, true)
		}
	}
}
