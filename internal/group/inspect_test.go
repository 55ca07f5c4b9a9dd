package group

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/view"
)

func TestThePlansAccountsAddUpToTheNodes(t *testing.T) {
	n := newNode(t)
	n.project(3, 20)
	sum := func() (total view.Cost) {
		for _, c := range n.views.Costs() {
			total.Views, total.Size = total.Views+c.Views, total.Size+c.Size
			total.OpenReads, total.TickWork = total.OpenReads+c.OpenReads, total.TickWork+c.TickWork
		}
		return total
	}
	for person := range 3 {
		n.connect(person).open(board, 1)
	}
	n.wait(0)
	n.commit(n.op(row.Insert, "task", 1000, 1, 500))
	want := view.Cost{Views: 4, OpenReads: n.views.Stats.OpenReads, TickWork: n.views.Stats.TickWork}
	for _, sh := range n.shared {
		want.Size += int64(sh.view.Size())
	}
	n.expect("the sum", sum(), want)

	for _, g := range n.groups {
		n.Leave(g)
	}
	want.Views, want.Size = 0, 0
	n.expect("the sum once all have left", sum(), want)
}

func TestInventedShapesAndRefusalsAreKeptWithinBounds(t *testing.T) {
	n := newNode(t)
	for person := range 20 {
		d := n.connect(person)
		d.open(fmt.Sprintf(`{"from": "absent%d"}`, person), 0)
		for i := range 50 {
			d.open(fmt.Sprintf(`{"from": "notice", "limit": %d}`, 1+person*50+i), 0)
		}
	}
	n.wait(0)
	n.expect("accounts, with the one for the rest", len(n.views.Costs()), 513)
	n.expect("reasons kept, of those counted", []int{len(n.Refusals()), int(n.Stats.BadQueries)}, []int{keptRefusals, 20})
	for _, g := range n.groups {
		n.Leave(g)
	}
	n.views.Costs()
	n.expect("accounts once their views are gone", len(n.views.Costs()), 0)
}
