//go:build knownbugs

package replica

import (
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestAFurtherWriteCostsAListsDoubtNoPassOverItsTable(t *testing.T) {
	const rows = 5000
	r := tasks(t, rows)
	q := compile(t, r, `"related": {"ranked": {"from": "task", "on": {"rank": "id"}, "aggregate": ["count"]}},
		"order": [["ranked.count", "desc"]], "limit": 20, "assert": true`)
	writeTask(t, r, protocol.Op{Insert: "task"}, rows, 1, 1)
	r.InDoubt(q, r.Answer(q, nil))
	writeTask(t, r, protocol.Op{Insert: "task"}, rows+1, 1, 1)
	shown := r.Answer(q, nil)
	if steps := stepsOf(r, func() { r.InDoubt(q, shown) }); steps > rows/10 {
		t.Errorf("after one write, a list's doubt took %d steps for %d rows", steps, rows)
	}
}
