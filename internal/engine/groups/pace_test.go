package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/pace"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

func TestOnAFullLinkChangesWaitOutTheDelayTogetherButAnswersDoNot(t *testing.T) {
	n := newNode(t)
	const hold = 300 * time.Millisecond
	n.Pacer = pace.New(hold, pace.Load{Link: 1}, 0)
	n.insert("notice", 2, func(i int) []int { return []int{i, 0} })
	d := n.connect(0)
	d.open(notice, 0)
	n.wait(time.Second)
	for i := range 10 {
		n.commit(n.op(row.Update, "notice", 0, 1+i))
		n.expect("patches during the hold", d.patches, 1)
		n.wait(hold / 10)
	}
	n.expect("patches and version after it", []any{d.patches, d.position.Version}, []any{2, n.version})

	n.commit(n.op(row.Update, "notice", 0, 0))
	d.open(notice, 1)
	n.wait(0)
	n.expect("patches and puts once a query opens", []int{d.patches, d.last.PutCount}, []int{3, 2})

	n.wait(hold / 2)
	n.commit(n.op(row.Update, "notice", 0, 1))
	n.wait(hold / 2)
	n.expect("patches when the hold that was cut short would have ended", d.patches, 3)
	n.wait(hold / 2)
	n.expect("patches when its own hold has ended", d.patches, 4)
}

const busyHold = 50 * time.Millisecond

// nodeAtWork has so many clients that watch notice 0, and returns one of them.
func nodeAtWork(t *testing.T, clients int) (n *node, d *device) {
	n = newNode(t)
	n.Pacer = pace.New(busyHold, pace.Load{Cores: 0.5}, 20_000)
	n.insert("notice", 2, func(i int) []int { return []int{i, 0} })
	for i := range clients {
		d = n.connect(i)
		d.open(notice, 0)
	}
	n.wait(time.Second)
	n.Stats.Patches = 0
	return n, d
}

// changeOften returns how many patches are made for so many changes of notice 0, which come a tenth of a hold apart.
func (n *node) changeOften(changes int) int64 {
	before := n.Stats.Patches
	for range changes {
		n.commit(n.op(row.Update, "notice", 0, int(n.version)))
		n.wait(busyHold / 10)
	}
	return n.Stats.Patches - before
}

func TestOnlyAClientWithManyChangesIsDelayed(t *testing.T) {
	n, d := nodeAtWork(t, 1)
	n.expect("patches after a quiet time", n.changeOften(1), 1)
	n.changeOften(10)
	n.wait(busyHold)
	n.expect("patches during a hold", n.changeOften(9), 0)
	n.expect("patches and version after it", []any{n.changeOften(1), d.isCurrent()}, []any{1, true})

	n.changeOften(1)
	d.open(notice, 1)
	n.wait(0)
	n.expect("current once a query opens", d.isCurrent(), true)

	n.wait(time.Second)
	n.expect("patches when it is quiet again", n.changeOften(1), 1)
}

func TestTheTimeOfARepairCountsTowardsTheDelay(t *testing.T) {
	n, d := nodeAtWork(t, 1)
	n.changeOften(20)
	n.wait(busyHold)
	n.advance(n.op(row.Update, "notice", 0, -1))
	n.SetTime(n.now() + busyHold - pace.Beat)
	n.wait(0)
	n.expect("current when its view has been repaired", d.isCurrent(), false)
	n.wait(pace.Beat)
	n.expect("current one hold after the commit", d.isCurrent(), true)
}

func TestADelayEndsWithTheLastTickThatFitsIntoIt(t *testing.T) {
	const gap = 3 * busyHold / 10
	n, d := nodeAtWork(t, 1)
	n.changeOften(20)
	n.wait(busyHold)
	var current []bool
	for _, id := range []int{0, 0, 0, 0, 0, 1, 1, 1} { // the client lacks notice 1
		n.Pacer = n.Pacer.Following(n.Pacer, n.now(), gap)
		before := d.patches
		n.commit(n.op(row.Update, "notice", id, int(n.version)))
		current = append(current, d.patches == before+1 && d.isCurrent())
		before = d.patches
		n.wait(gap)
		n.expect("patches between two ticks", d.patches, before)
	}
	n.expect("the ticks that bring a patch", current, []bool{false, false, false, true, false, false, false, true})
}

func TestABurstIsNotDelayedButThoseThatFollowEachOtherAre(t *testing.T) {
	const clients = 4096
	n, _ := nodeAtWork(t, clients)
	n.commit(n.op(row.Update, "notice", 0, -1))
	n.expect("patches at once", n.Stats.Patches, clients)
	n.changeOften(10)
	n.wait(busyHold)
	n.expect("patches for twenty changes in two holds", n.changeOften(20), 2*clients)
}

func TestEditsComeNoFasterThanAClientCanTakeTheirWholeRows(t *testing.T) {
	for bytes, patches := range map[int]int{100_000: 30, 1_000_000: 4} {
		doc := storetest.IntTable("doc", 1, []string{"id", "count", "body"})
		doc.Columns[2].Type = row.Type{Kind: row.Bytes, Name: "bytea"}
		n, body := newNodeOf(t, `{"doc": {"read": true}}`, append(trackerTables(), doc)), make(row.Cell, bytes)
		put := func(kind row.OpKind, count int) {
			op := n.op(kind, "doc", 1, count)
			op.Row = op.Row.Append(body)
			n.commit(op)
		}
		put(row.Insert, 0)
		d := n.connect(0)
		d.group.patcher.replica.edits = true
		d.open(`{"from": "doc", "where": ["id", "=", {"param": "p"}]}`, 1)
		n.wait(time.Second)
		d.patches = 0
		for i := range 30 {
			n.Pacer = n.Pacer.Following(n.Pacer, n.now(), time.Second) // no tick ends a rest
			put(row.Update, 1+i)
			n.wait(4 * time.Millisecond)
		}
		n.wait(40 * time.Millisecond)
		n.expect("patches for 30 changes in 120 ms, and whether it is current", []any{d.patches, d.isCurrent()}, []any{patches, true})
	}
}
