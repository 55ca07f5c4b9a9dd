package group

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

func TestChangesWaitOutTheHoldTogetherButAnswersDoNot(t *testing.T) {
	n := newNode(t)
	n.Hold = 100 * time.Millisecond
	n.insert("notice", 2, func(i int) []int { return []int{i, 0} })
	d := n.connect(0)
	d.open(notice, 0)
	n.wait(time.Second)
	for i := range 10 {
		n.commit(n.op(row.Update, "notice", 0, 1+i))
		n.expect("patches during the hold", d.patches, 1)
		n.wait(n.Hold / 10)
	}
	n.expect("patches and version after it", []any{d.patches, d.position.Version}, []any{2, n.version})

	n.commit(n.op(row.Update, "notice", 0, 0))
	d.open(notice, 1)
	n.wait(0)
	n.expect("patches and puts once a query opens", []int{d.patches, d.last.PutCount}, []int{3, 2})

	n.wait(n.Hold / 2)
	n.commit(n.op(row.Update, "notice", 0, 1))
	n.wait(n.Hold / 2)
	n.expect("patches when the hold that was cut short would have ended", d.patches, 3)
	n.Hold = 0
	n.wait(0)
	n.expect("patches when the hold is lifted", d.patches, 4)
}

func nodeWithAHotRow(t *testing.T) *node {
	n := newNode(t)
	n.Hold = time.Second
	n.commit(n.op(row.Insert, "notice", 0, 0))
	for i := range burstGroups {
		n.connect(i).open(notice, 0)
	}
	n.wait(time.Second)
	return n
}

func TestABurstIsNotHeld(t *testing.T) {
	n := nodeWithAHotRow(t)
	n.commit(n.op(row.Update, "notice", 0, 1))
	n.expect("patches", n.Stats.Patches, 2*burstGroups)
}

func TestBurstsThatFollowEachOtherAreHeldTogether(t *testing.T) {
	n := nodeWithAHotRow(t)
	for i := range 20 {
		n.commit(n.op(row.Update, "notice", 0, 1+i))
		n.wait(n.Hold / 10)
	}
	n.wait(n.Hold)
	n.expect("patches for each: its load, the first change, and two holds", n.Stats.Patches, 4*burstGroups)
}
