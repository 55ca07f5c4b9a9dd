package group

import (
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

func TestRevokedRowsLeaveInTheVersionThatRevokes(t *testing.T) {
	n := newNode(t)
	n.project(2, 10)
	n.commit(n.op(row.Insert, "notice", 1, 0))
	revoked, other := n.connect(0), n.connect(1)
	for _, d := range []*device{revoked, other} {
		d.open(board, 1)
		d.open(notice, 1)
	}
	n.wait(0)

	n.advance(n.op(row.Delete, "member", 1, 0), n.op(row.Update, "notice", 1, 1))
	n.Flush(n.now)
	n.expect("patches while its new view is being opened", revoked.patches, 1)
	n.expect("patches of the other member", other.patches, 2)
	n.wait(0)
	n.expect("version and rows", []any{revoked.position.Version, len(revoked.rows)}, []any{n.version, 1})

	n.commit(n.op(row.Insert, "member", 1, 0))
	n.expect("rows with access given back", len(revoked.rows), 21)
}

func TestAClosedQueryStaysForItsGracePeriod(t *testing.T) {
	n := newNode(t)
	n.project(1, 10)
	d := n.connect(0)
	first := d.open(board, 1)
	n.wait(0)
	n.Close(n.now, d.group, []uint32{first})
	n.wait(29 * time.Second)
	second := d.open(board, 1)
	n.wait(0)
	n.expect("state and puts on opening it again", []any{d.states[second].State, d.last.PutCount}, []any{protocol.Complete, 0})

	n.Close(n.now, d.group, []uint32{second})
	n.wait(29 * time.Second)
	n.expect("state and rows", []any{d.states[first].State, len(d.rows)}, []any{protocol.Dropped, 20})
	n.wait(time.Second)
	rows, _ := n.views.Rows.Len()
	n.expect("rows of the client and the node, and views", []any{len(d.rows), rows, n.views.Stats.Views}, []int{0, 0, 0})
}

func TestAQueryOverBudgetIsRefusedAlone(t *testing.T) {
	n := newNode(t)
	n.project(1, 900)
	n.insert("notice", 30_000, func(i int) []int { return []int{i, i} })
	d := n.connect(0)
	small := d.open(board, 1)
	growing := d.open(`{"from": "task", "where": ["project", "=", {"param": "p"}]}`, 1)
	unindexed := d.open(`{"from": "notice", "where": ["value", "=", {"param": "p"}], "limit": 5}`, 1)
	unknown := d.open(`{"from": "secrets"}`, 1)
	n.wait(0)
	n.expect("codes", []any{d.states[growing].Code, d.states[unindexed].Code, d.states[unknown].Code},
		[]any{"", protocol.OverBudget, protocol.BadQuery})
	if message := d.states[unindexed].Message; !strings.Contains(message, "an index on notice (value) would help") {
		t.Errorf("the refusal does not name the index: %s", message)
	}

	n.insert("task", 2000, func(i int) []int { return []int{1000 + i, 1, -1} })
	n.expect("states once it has grown", []any{d.states[small].State, d.states[growing].State},
		[]any{protocol.Complete, protocol.Refused})
	n.expect("rows", len(d.rows), 100)
}

func TestAUserOverBudgetLosesOnlyTheQueryTooMany(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Budget.UserRows = 100 })
	n.project(2, 200)
	greedy, other := n.connect(0), n.connect(1)
	first := greedy.open(board, 1)
	n.wait(0)
	second, others := greedy.open(board, 1), other.open(board, 1)
	n.wait(0)
	n.expect("states", []any{greedy.states[first].State, greedy.states[second].State, other.states[others].State},
		[]any{protocol.Complete, protocol.Refused, protocol.Complete})
}

func TestAViewThatATickOverworksIsOpenedAfresh(t *testing.T) {
	n := newNode(t)
	n.project(1, 100)
	d := n.connect(0)
	id := d.open(board, 1)
	n.wait(0)
	n.insert("task", 6000, func(i int) []int { return []int{1000 + i, 1, 1000 + i} })
	n.expect("reopenings, patches, state and rows", []any{n.Stats.Reopenings, d.patches, d.states[id].State, len(d.rows)},
		[]any{1, 2, protocol.Complete, 50})
}

func TestLeavingFreesEverything(t *testing.T) {
	n := newNode(t)
	n.project(1, 200)
	d := n.connect(0)
	d.open(board, 1)
	d.open(tagged, 3)
	n.wait(0)
	d.busy = true
	n.commit(n.op(row.Update, "task", 199, 1, 0))
	d.open(board, 2)
	n.Leave(d.group)
	n.wait(0)
	rows, bytes := n.views.Rows.Len()
	n.expect("rows, bytes, views, size, users and records",
		[]any{rows, bytes, len(n.shared), n.size, len(n.users), d.records}, []int{0, 0, 0, 0, 0, 0})
}

func TestARuleThatDiffersByRowHoldsWithFewMembershipsAndWithMany(t *testing.T) {
	n := newNode(t)
	n.insert("task", 50, func(i int) []int { return []int{i, i, i} })
	d := n.connect(0)
	d.open(`{"from": "task"}`, 0)
	for project := range 50 {
		n.commit(n.op(row.Insert, "member", project, 0))
		n.expect("rows", len(d.rows), project+1)
	}
	for project := range 50 {
		n.commit(n.op(row.Delete, "member", project, 0))
		n.expect("rows", len(d.rows), 49-project)
	}
}
