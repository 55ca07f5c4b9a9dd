package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/pace"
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

func TestARoundWaitsForBulkWorkOnlyIfItsTickCoversALongTime(t *testing.T) {
	const users = 1000
	n := newNode(t)
	n.notices(users)
	n.crowd(users)
	for _, covered := range []time.Duration{0, time.Second} {
		n.Pacer = pace.New(0, pace.Load{Covered: covered}, 0)
		before := n.Stats.Patches
		n.advance(n.ops(row.Update, "notice", users, func(i int) []int { return []int{i, -int(n.version)} })...)
		n.runUntil(func() bool { n.Poll(); return n.WantsTick() })
		n.expect("every client has its patch when the round ends", n.Stats.Patches-before == users, covered > 0)
		n.wait(time.Minute)
	}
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
