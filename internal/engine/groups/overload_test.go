package groups

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// debtorOnAFullNode returns a device that is as deep in debt as any can be, and a function that lets time pass while others
// fill the node. The device's first query is of a task, and its second of a notice.
func debtorOnAFullNode(t *testing.T) (d *device, pass func(time.Duration)) {
	n := newNodeOf(t, openRules, trackerTables(), func(c *Config) { c.Grace = time.Second })
	n.notices(1)
	n.project(0, 1)
	d = n.connect(1)
	d.group.lag = new(atomic.Int64)
	d.open(tasksOfAProject, 1)
	d.open(notice, 0)
	n.wait(time.Second)
	d.group.charge(sched.Upkeep, time.Second)
	d.group.charge(sched.Opening, time.Second)
	return d, func(d time.Duration) {
		other := new(strangersWork)
		defer n.Queue().Cancel(&other.Task)
		for end := n.now() + d; n.now() < end; n.runOnce(end) {
			other.Job = other
			n.Queue().Add(&other.Task, &sched.Client{Account: new(sched.Account)}, sched.Upkeep, n.now())
		}
	}
}

// strangersWork is a task of a user who owes nothing.
type strangersWork struct{ sched.Task }

func (w *strangersWork) Start() sched.Step      { return w }
func (w *strangersWork) Run(fiber *sched.Fiber) { fiber.Spent(sched.SliceTime / 2) }
func (w *strangersWork) Finish(error)           {}

func TestAGracePeriodEndsOnTimeThoughItsUserIsInDebt(t *testing.T) {
	d, pass := debtorOnAFullNode(t)
	d.close(1)
	pass(900 * time.Millisecond)
	d.expect("its state in the grace period", d.states[1].State, protocol.Complete)
	pass(200 * time.Millisecond)
	d.expect("its state after that, and the rows", []any{d.states[1].State, d.rows()}, []any{protocol.Dropped, 1})
}

func TestAClientIsToldHowFarBehindItIsItself(t *testing.T) {
	d, pass := debtorOnAFullNode(t)
	d.advance(d.op(row.Update, "task", 0, 1, 5))
	before := d.patches
	pass(4 * time.Second)
	d.expect("its patches meanwhile", d.patches-before, 0)
	told := time.Duration(d.group.lag.Load()) + d.Queue().Behind()
	atMost(t, "the error in what it is told", (4*time.Second - told).Abs(), surveyRound+surveyEvery)
	atMost(t, "how late the node is for others", d.Queue().Behind(), 100*time.Millisecond)
	d.wait(2 * surveyRound)
	d.expect("its lag once it has been served", d.group.lag.Load(), 0)
}

// The workers have a thousandth of a core, so nobody gets as much as its share. Each user has ten repairs waiting, of which each
// takes a turn of its own.
func TestAnOverloadedNodeSaysHowLongTasksWaitAndDropsOnTime(t *testing.T) {
	const users, views, slowness = 400, 10, 1000
	n := newNode(t, func(c *Config) { c.Grace = time.Second })
	n.notices(users * views)
	var d *device
	for person := range users {
		d = n.connect(person)
		for i := range views {
			d.open(notice, person*views+i)
		}
	}
	n.wait(time.Minute)
	pass := func(span time.Duration) {
		for end := n.now() + span; n.now() < end; {
			before := n.work()
			n.step()
			n.SetTime(n.now() + slowness*(n.work()-before+sched.TaskPrice))
		}
	}
	n.advance(n.ops(row.Update, "notice", users*views, func(i int) []int { return []int{i, -1} })...)
	pass(8 * time.Second)
	atMost(t, "the error in how far behind it says that it is", (8*time.Second - n.Queue().Behind()).Abs(), 3500*time.Millisecond)
	for id := range uint32(3) {
		d.close(id)
		pass(1100 * time.Millisecond)
		n.expect("a query whose grace period has just ended", d.states[id].State, protocol.Dropped)
	}
	n.wait(time.Second)
	n.expect("how far behind it is in the end", n.Queue().Behind(), time.Duration(0))
}

// The node is so busy that a commit comes between any two turns of the client's group.
func TestAGroupThatHasNewsAtEveryTurnStillCompiles(t *testing.T) {
	n := newNode(t)
	n.notices(2)
	d := n.connect(1)
	d.open(notice, 0)
	n.wait(time.Second)
	var id uint32
	before := d.patches
	for turn := range 10 {
		n.stuck = func(fiber *sched.Fiber) bool { return !viewWork(fiber) }
		if n.commit(n.op(row.Update, "notice", 0, 100+turn)); turn == 0 {
			id = d.open(notice, 1)
		}
		n.SetTime(n.now() + time.Second)
		n.commit(n.op(row.Update, "notice", 0, 200+turn))
		n.unstick()
	}
	n.expect("the new query, and whether patches went on", []any{d.states[id].State, d.patches > before+5}, []any{protocol.Complete, true})
}
