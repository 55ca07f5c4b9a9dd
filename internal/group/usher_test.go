package group

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// stall lets time pass as an engine does whose worker for debtors never gets to them.
func (n *node) stall(d time.Duration) {
	for end := n.now + d; n.now < end; {
		n.now += 100 * time.Millisecond
		n.Flush(n.now)
		for n.MoveOn() {
		}
		for _, worker := range []Worker{Quick, Costly} {
			for n.openNext(worker) {
			}
		}
		n.Flush(n.now)
	}
}

// scoutedDebtor returns a client whose scout waits for the worker for debtors.
func (n *node) scoutedDebtor() *device {
	n.insert("notice", 3, func(i int) []int { return []int{i, 7} })
	d := n.connect(1)
	d.open(valued, 7)
	n.wait(time.Second)
	n.migrate(func(s *row.Schema) { addColumn(s.Tables[1], 1) })
	n.Scout()
	for _, u := range []*user{d.group.user, n.scouts[0].user} {
		n.addReads(u, 10*readBurst)
	}
	return d
}

func TestADebtorsGroupLeavesItsSchemaWithoutItsNextViews(t *testing.T) {
	n := newNode(t)
	d := n.scoutedDebtor()
	n.stall(longestScouting - time.Second)
	n.expect("parked views, and eras meanwhile", []any{n.Stats.Parked, len(n.eras)}, []any{1, 2})
	n.stall(time.Second)
	n.expect("groups, eras and scouts left", []int{n.Lingering(), len(n.eras), len(n.scouts)}, []int{0, 1, 0})
	n.stall(longestWait)
	n.expect("its query, and rows", []any{d.states[0].Code, len(d.rows)}, []any{protocol.OverBudget, 0})
}

func TestAnyOtherGroupIsServedUntilItsEraEnds(t *testing.T) {
	n := newNode(t)
	d := n.scoutedDebtor()
	d.group.user.reads = debt{}
	n.stall(longestEra - time.Second)
	n.advance(n.op(row.Insert, "notice", 3, 7, 0))
	n.Flush(n.now)
	n.expect("lingering, and its rows", []int{n.Lingering(), len(d.rows)}, []int{1, 4})
	n.stall(time.Second)
	n.expect("groups, eras and scouts left", []int{n.Lingering(), len(n.eras), len(n.scouts)}, []int{0, 1, 0})
}

func TestAGroupThatIsNeverScoutedForLeavesItsSchema(t *testing.T) {
	n := newNode(t)
	n.project(3, 5)
	d := n.connect(1)
	d.open(board, 1)
	n.wait(time.Second)
	d.busy = true
	for revision := range uint32(2) { // the second does not put it off
		n.migrate(func(s *row.Schema) { addColumn(s.Tables[3], revision+1) })
		n.expect("lingering", n.Lingering(), 1)
		n.stall(longestEra / 2)
	}
	n.expect("groups and eras left", []int{n.Lingering(), len(n.eras)}, []int{0, 1})
}

func TestAClientThatStallsGetsNothingByAFormerRule(t *testing.T) {
	n := newNode(t)
	d := n.scoutedDebtor()
	before := d.position
	d.busy = true
	n.migrateOnly(tighten)
	n.advance(n.op(row.Insert, "notice", 9, 7, 0), n.op(row.Update, "notice", 2, 7, 1))
	d.open(notice, 9)
	n.Refresh(d.group, d.claims, nil)
	d.busy = false
	n.Flush(n.now + time.Second)
	n.expect("rows, and its position", []any{len(d.rows), d.position}, []any{3, before})

	n.now += time.Second
	n.stall(100 * time.Millisecond)
	n.expect("groups and eras left", []int{n.Lingering(), len(n.eras)}, []int{0, 1})
	n.expect("its position while its views are parked", d.position, before)
	n.stall(longestWait)
	n.expect("its version and rows in the end", []any{d.position.Version, len(d.rows)}, []any{n.version, 0})
}
