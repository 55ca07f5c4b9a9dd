package groups

import (
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// stepSlowly is for a core that is so many times slower than the prices say.
func (n *node) stepSlowly(slowness time.Duration) {
	before := n.work()
	n.step()
	n.SetTime(n.now() + slowness*(n.work()-before+sched.TaskPrice))
	n.Poll()
}

// follow makes a commit in every so long, each of the next notice, and gives the hub those that have come whenever it wants a
// tick. It returns how many ticks that took.
func (n *node) follow(span, every, slowness time.Duration, notices int) (ticks int) {
	for began, taken := n.now(), 0; n.now() < began+span; n.stepSlowly(slowness) {
		if come := int((n.now() - began) / every); come > taken && n.WantsTick() {
			n.advance(n.ops(row.Update, "notice", min(come-taken, notices), func(i int) []int { return []int{(come - i) % notices, -come} })...)
			taken, ticks = come, ticks+1
		}
	}
	return ticks
}

// Commits come several times as fast as they could be served one by one, and a round takes seconds.
func TestAnOverloadedNodeRepairsAViewAndPatchesAClientOnceInEachRound(t *testing.T) {
	const users, views, slowness = 50, 4, 1000
	n := newNode(t)
	n.notices(users * views)
	var devices []*device
	for person := range users {
		devices = append(devices, n.connect(person))
		for i := range views {
			devices[person].open(notice, i*users+person)
		}
	}
	n.wait(time.Minute)
	repairs, patches, before := n.stats.Repairs, n.Stats.Patches, devices[0].patches
	ticks := n.follow(2*time.Minute, 5*time.Millisecond, slowness, users*views)
	atMost(t, "ticks, of 24,000 commits", ticks, 120)
	atMost(t, "seconds for a round", 120/ticks, 3)
	atMost(t, "repairs", int(n.stats.Repairs-repairs), ticks*users*views)
	atMost(t, "patches", int(n.Stats.Patches-patches), ticks*users)
	n.expect("steps that passed over a tick, and refusals", []int64{n.stats.Merges, n.Stats.Refusals}, []int{0, 0})
	for _, d := range devices {
		const growing = 8 // the first rounds, which are too short to reach everybody
		if d.patches-before < ticks-growing || d.position.Version+1 < n.version {
			t.Fatalf("a client had %d patches in %d rounds, and is at version %d of %d", d.patches-before, ticks, d.position.Version, n.version)
		}
	}
}

func TestAUserInDebtDoesNotProlongARound(t *testing.T) {
	n := newNode(t, slowReads(1000))
	n.notices(50)
	greedy := n.scan(1, 50)
	n.wait(time.Hour)
	n.advance(n.ops(row.Update, "notice", 20, func(i int) []int { return []int{i, 100} })...)
	atMost(t, "the round", n.runUntil(n.WantsTick), 5*time.Millisecond)
	n.expect("the user's work then takes over 100 ms more", greedy.runUntil(n.Queue().Idle) > 100*time.Millisecond, true)
}

// commitEach gives the hub one tick, with a commit for each of some lists of ops.
func (n *node) commitEach(lists ...[]row.Op) {
	var commits []row.Transaction
	for _, ops := range lists {
		n.version++
		commits = append(commits, row.Transaction{Version: n.version, Ops: ops})
	}
	n.apply(commits...)
}

func TestARoundWaitsForALargeTickOnlyIfThatIsOfOrdinaryCommits(t *testing.T) {
	const users = 2000
	n := newNode(t)
	n.notices(users)
	n.crowd(users)
	for _, rowsInACommit := range []int{users, 1} {
		before := n.Stats.Patches
		ops := n.ops(row.Update, "notice", users, func(i int) []int { return []int{i, -int(n.version)} })
		n.commitEach(slices.Collect(slices.Chunk(ops, rowsInACommit))...)
		n.runUntil(func() bool { return !n.Views().IsMatching() })
		n.advance()
		n.runUntil(func() bool { n.Poll(); return n.WantsTick() })
		n.expect("every client has its patch when the next round ends", n.Stats.Patches-before == users, rowsInACommit == 1)
		n.wait(time.Minute)
	}
}

// The user's tasks are not due for seconds, since it has had the idle core.
func TestAUserInDebtGoesOnWhileRoundsFillTheNode(t *testing.T) {
	const users, slowness = 200, 30
	n := newNode(t, slowReads(10))
	n.notices(10_000)
	n.crowd(users)
	debtor := n.scan(users, 2)
	n.runUntil(func() bool { return debtor.complete() == 2 })
	debtor.open(notice, 9999)
	n.follow(time.Second, 100*time.Microsecond, slowness, users)
	n.expect("whether the user is in debt, and its answers", []any{debtor.group.user.Heavy(n.now()), debtor.complete()}, []any{true, 3})
}

// The queries wait for twice their deadline: one for its answer, and one for the repair of a view that holds its client.
func TestAQueryIsNotRefusedForWaitingItsTurnOnAFullNode(t *testing.T) {
	n := newNode(t, func(c *Config) { c.Limits.Wait = 5 * time.Second })
	n.notices(2)
	d := n.crowd(1)[0]
	n.stuck = viewWork
	d.open(notice, 1)
	for range 13 {
		n.commit(n.op(row.Update, "notice", 0, -int(n.version)))
		other := new(strangersWork)
		other.Job = other
		n.Queue().Add(&other.Task, &sched.Client{Account: new(sched.Account)}, sched.Upkeep, n.now())
		n.SetTime(n.now() + time.Second)
	}
	n.wait(0)
	n.unstick()
	n.wait(time.Second)
	n.expect("the queries, and whether the client is current", []any{d.states[0].State, d.states[1].State, d.isCurrent()},
		[]any{protocol.Complete, protocol.Complete, true})
}
