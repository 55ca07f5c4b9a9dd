package group

import (
	"testing"
	"time"
)

func TestADropIsOverdueFromTheEndOfItsGraceUntilItIsSent(t *testing.T) {
	n := newNode(t)
	n.insert("notice", 3, func(i int) []int { return []int{i, i} })
	d := n.connect(1)
	first, second, third := d.open(notice, 0), d.open(notice, 1), d.open(notice, 2)
	n.wait(time.Second)
	for _, id := range []uint32{first, second, 99} {
		n.Close(n.now, d.group, []uint32{id})
		n.wait(10 * time.Second)
	}
	n.expect("rows once the first is dropped", len(d.rows), 2)
	n.expect("overdue then", d.drops.Overdue(n.now), false)
	n.expect("were the hub to stand still", d.drops.Overdue(n.now+10*time.Second), true)

	d.busy = true
	n.wait(11 * time.Second)
	n.expect("while the drop cannot be sent", d.drops.Overdue(n.now), true)
	d.busy = false
	n.wait(time.Second)
	n.expect("with nothing closed", d.drops.Overdue(n.now+time.Hour), false)

	n.Close(n.now, d.group, []uint32{third})
	move := n.MoveOut(d.group)
	move.Prepare(n.Compiler())
	n.expect("between two hubs", d.drops.Overdue(n.now+time.Minute), true)
	_, err := n.MoveIn(n.now, move)
	n.must(err)
	n.wait(time.Second)
	n.expect("after the move", d.drops.Overdue(n.now+time.Minute), true)
	n.wait(time.Minute)
	n.expect("in the end", []any{len(d.rows), d.drops.Overdue(n.now)}, []any{0, false})
}
