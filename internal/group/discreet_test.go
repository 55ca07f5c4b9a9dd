package group

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
	"github.com/levada-sync/levada/protocol"
)

// withNotes adds a table whose rule is looked up for each row, and whose value is in no index.
func withNotes(t testing.TB, tune ...func(*Config)) *node {
	n := newNode(t, tune...)
	schema := row.NewSchema(append(n.first.Clone().Tables,
		intTable("note", 1, []string{"id", "task", "value"}, []row.Sort{{Column: 1}})))
	schema.Rules = []byte(strings.Replace(rules, "{",
		`{"note": {"read": {"exists": {"from": "task", "on": {"id": "task"}, "where": `+isMember+`}}},`, 1))
	parsed, err := query.RulesOf(schema)
	n.must(err)
	n.config.Epoch.Schema, n.config.Compiler = schema, query.NewCompiler(schema, parsed)
	n.Shutdown(protocol.Errorf(protocol.Draining, "test"))
	n.store = storetest.Open(t, schema)
	n.Hub = NewHub(n.config, store.Tick{Version: 1, Snapshot: n.store.Snapshot()})
	return n
}

// Each of these asks about note 1 under every notice, so that whatever a right guess costs is multiplied.
var guesses = map[string]string{
	"a test":   `"where": {"and": [["id", "=", 1], ["value", "=", {"param": "p"}]]}`,
	"a cursor": `"where": ["id", "=", 1], "order": [["value", "desc"]], "after": {"value": 8}`,
	"an order": `"where": ["id", "in", [1, 2]], "order": [["value", "asc"]], "limit": 1`,
	"a join":   `"on": {"value": "value"}, "where": ["id", "=", 1]`,
}

// The spy looks for the longest list under which its guess is not refused, which tells of a single row.
func TestARefusalDoesNotTellAHiddenValue(t *testing.T) {
	for name, guess := range guesses {
		var heard []string
		for _, hidden := range []int{7, 5000} {
			n := withNotes(t)
			n.project(2, 1)
			n.insert("task", 1, func(int) []int { return []int{9, 2, 0} })
			n.insert("note", 2, func(i int) []int { return [][]int{{1, 9, hidden}, {2, 0, 100}}[i] })
			n.insert("notice", 1000, func(i int) []int { return []int{i, 7} })
			spy, told := n.connect(1), ""
			for low, high := 0, 1001; high-low > 1; {
				limit := (low + high) / 2
				id := spy.open(fmt.Sprintf(`{"from": "notice", "limit": %d, "related": {"r": {"from": "note", %s}}}`,
					limit, guess), 7)
				n.wait(0)
				if spy.states[id].State == protocol.Refused {
					high = limit
				} else {
					low = limit
				}
				told += fmt.Sprintln(limit, spy.states[id])
			}
			heard = append(heard, told)
			if !strings.Contains(told, "holds over") {
				t.Errorf("%s was never refused: %s", name, told)
			}
		}
		if heard[0] != heard[1] {
			t.Errorf("%s was answered\n%sand with another hidden value\n%s", name, heard[0], heard[1])
		}
	}
}

// Only the hidden rows that it passes over cost a query room. Here it may hold 1,000 rows, and passes over 5,000.
func TestSearchingAndSortingHoldNoReadableRowThatTheyPassOver(t *testing.T) {
	n := withNotes(t)
	n.project(2, 1)
	n.insert("note", 5000, func(i int) []int { return []int{i, 0, i} })
	d := n.connect(1)
	search := d.open(`{"from": "note", "where": ["value", ">=", {"param": "p"}], "limit": 10}`, 4990)
	sorted := d.open(`{"from": "note", "order": [["value", "desc"]], "limit": 10}`, 0)
	n.wait(0)
	n.expect("the search", d.states[search].State, protocol.Complete)
	n.expect("the sorted list", d.states[sorted].State, protocol.Complete)
	n.expect("rows", len(d.rows), 10)
	n.expect("what is held is small", n.Size() < 200, true)
}
