package groups

import (
	"math/rand/v2"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

// A few rows keep leaving a view's routes and coming back, while the view takes several commits at a time. It must end up
// with the rows that a new view finds.
func TestAViewThatTakesTicksAsOneMissesNoRowThatLeftItsRoutesMeanwhile(t *testing.T) {
	const (
		hasTag   = `{"exists": {"from": "tag", "on": {"task": "id"}, "where": ["label", "=", {"param": "p"}]}}`
		hasNoTag = `{"not": ` + hasTag + `}`
		noticed  = `{"exists": {"from": "notice", "on": {"id": "project"}, "where": ["value", "=", {"param": "p"}]}}`
		top      = `, "order": [["rank", "desc"]], "limit": 3`
	)
	for name, rest := range map[string]string{
		"routed by its children":    `{"and": [["project", "=", 1], ` + hasTag + `]}` + top,
		"routed through its parent": `{"and": [["project", "=", 1], ` + hasNoTag + `]}` + top,
		"routed by a driver":        noticed,
	} {
		t.Run(name, func(t *testing.T) {
			n := newNodeOf(t, openRules, trackerTables(), func(c *Config) { c.Views.Unshared = true })
			n.insert("task", 200, func(i int) []int { return []int{i, 1 + 9*int(bit(i >= 4 && rest == noticed)), 10 - i} })
			n.insert("tag", 200, func(i int) []int { return []int{i, 2} })
			n.insert("notice", 3, func(i int) []int { return []int{i, 1 + i%2} })
			query := `{"from": "task", "where": ` + rest + `}`
			random, tagged := rand.New(rand.NewPCG(1, 1)), map[int]bool{}
			for round := 0; round < 400 && !t.Failed(); round++ {
				late := n.connect(0)
				late.open(query, 1)
				n.wait(0)
				for range 16 {
					switch id := random.IntN(4); random.IntN(5) {
					case 0, 1:
						n.advance(n.op(row.Update, "task", id, random.IntN(3), 10+random.IntN(9)))
					case 2:
						n.advance(n.op(row.Update, "notice", id%3, 1+random.IntN(2)))
					default:
						n.advance(n.op(map[bool]row.OpKind{false: row.Insert, true: row.Delete}[tagged[id]], "tag", id, 1))
						tagged[id] = !tagged[id]
					}
				}
				fresh := n.connect(1)
				fresh.open(query, 1)
				n.wait(0)
				n.expect("the digest of the view that was behind", late.last.Digest, fresh.last.Digest)
				late.group.Leave()
				fresh.group.Leave()
			}
			n.expect("whether it took ticks as one", n.stats.Merges > 100, true)
		})
	}
}
