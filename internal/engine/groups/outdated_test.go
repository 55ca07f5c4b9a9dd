package groups

import (
	"math/rand/v2"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// A common view keeps a hidden ticket for its mention, but hears of it only while it is urgent or tagged.
func TestAListStaysWholeWhileHiddenRowsMoveUnheard(t *testing.T) {
	const tickets, limit = 40, 8
	const rules = `{"tag": {"read": true}, "ticket": {"read": {"or": [["public", "=", 1], ["owner", "=", {"auth": "sub"}]]}}}`
	const list = `{"from": "ticket", "order": [["rank", "asc"]], "limit": 8, "where": {"or": [["urgent", "=", 1],
		{"exists": {"from": "tag", "on": {"ticket": "id"}, "where": ["label", "=", {"param": "p"}]}}]}}`
	const id, rank, owner, public, urgent, note = 0, 1, 2, 3, 4, 5
	for name, columns := range map[string][]int{"moved back": {rank, urgent}, "also edited": {rank, urgent, note}} {
		t.Run(name, func(t *testing.T) {
			n := newNodeOf(t, rules, []*row.Table{
				storetest.IntTable("ticket", 1, []string{"id", "rank", "owner", "public", "urgent", "note"}, []row.Sort{{Column: rank}}),
				storetest.IntTable("tag", 2, []string{"ticket", "label"}, []row.Sort{{Column: 1}}),
			})
			var cells [tickets][6]int
			n.insert("ticket", tickets, func(i int) []int {
				cells[i] = [6]int{id: i, rank: i % 3, owner: 9, public: i % 2, urgent: i % 2}
				return cells[i][:]
			})
			d := n.connect(1)
			d.open(list, 1)
			n.wait(0)
			random := rand.New(rand.NewPCG(1, 2))
			for range 1500 {
				ticket, column := &cells[random.IntN(tickets)], columns[random.IntN(len(columns))]
				if ticket[public] == 1 && column == urgent {
					continue
				}
				ticket[column] = random.IntN(3)
				n.commit(n.op(row.Update, "ticket", ticket[:]...))
				if d.rows() != limit {
					t.Fatalf("the list has %d rows", d.rows())
				}
			}
		})
	}
}
