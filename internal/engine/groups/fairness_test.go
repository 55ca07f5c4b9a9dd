package groups

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// The nodes of these tests have one core, so the time that a user waits is the work that was done before its own.

// scanCost is about what scanAll costs on a noticeBoard: as much as reading 10,000 rows.
const scanCost = 10_000 * sched.ReadPrice

// promptly is how long a cheap query or a patch may take beside any number of users who are in debt.
const promptly = 3 * sched.SliceTime

func noticeBoard(t *testing.T, tune ...func(*Config)) *node {
	n := newNode(t, append(tune, slowReads(10))...)
	n.notices(1000)
	return n
}

// scan has a new device of a person ask for so many costly views that nobody else has.
func (n *node) scan(person, views int) *device {
	d := n.connect(person)
	for i := range views {
		d.open(scanAll, -1000*n.clients-i)
	}
	return d
}

func TestAUsersCostlyQueriesDelayOnlyItsOwn(t *testing.T) {
	n := noticeBoard(t)
	modest := n.connect(2)
	n.wait(time.Second)
	greedy := n.scan(1, 500)
	n.runFor(100 * time.Millisecond)

	atMost(t, "a cheap query", n.runUntil(modest.answered(modest.open(notice, 1))), promptly)
	atMost(t, "a costly query", n.runUntil(modest.answered(modest.open(scanAll, 0))), 2*scanCost)
	last := json.RawMessage(greedy.queries[499].Params["p"])
	atMost(t, "one that the greedy user asked for first", n.runUntil(modest.answered(modest.open(scanAll, last))), 2*scanCost)
	n.expect("the greedy user's views still wait", n.Stats.Waiting > 400, true)

	greedy.group.Leave()
	n.runFor(promptly)
	n.expect("views and tasks that wait once it has left", []any{n.stats.Hydrating, n.Queue().Waiting()}, []int{0, 0})
	n.expect("a user that came back to escape its debt has it", n.connect(1).report().Debt > 5*time.Second, true)
}

func TestAnArrivalWithACostlyQueryGivesUpItsTurn(t *testing.T) {
	n := noticeBoard(t)
	d := n.scan(1, 100)
	n.runFor(2 * loadingReview)
	n.expect("turns ended, and patches, meanwhile", []int{d.loaded, d.patches}, []int{1, 0})
	n.runFor(time.Second)
	n.expect("and in the end", []int{d.loaded, d.patches}, []int{1, 1})
}

// The gateway lets 32 clients load at once, and the next in when one of those calls Loaded.
func TestAttackersDoNotKeepTheTurnsOfArrivalsUntilTheyAreFarInDebt(t *testing.T) {
	const attackers, turns = 100, 32
	n := noticeBoard(t)
	var loading []*device
	began := n.now()
	for person := range attackers + turns {
		n.runUntil(func() bool {
			loading = slices.DeleteFunc(loading, func(d *device) bool { return d.loaded > 0 })
			return len(loading) < turns
		})
		loading = append(loading, n.scan(person, 50))
	}
	atMost(t, "the time until 100 attackers have passed through the turns", n.now()-began, 500*time.Millisecond)
	n.wait(time.Second)
	n.expect("groups that are loading out of turn in the end", n.outOfTurn, 0)
}

func TestANewcomerWaitsBehindLittleOfWhatManyAttackersAsk(t *testing.T) {
	const attackers, peers = 100, 10_000
	n := noticeBoard(t)
	for person := range peers {
		n.connect(attackers + 1 + person)
	}
	n.wait(time.Second)
	for person := range attackers {
		n.scan(person, 50)
	}
	newcomer := n.connect(attackers)
	waited := n.runUntil(newcomer.answered(newcomer.open(notice, 1)))
	atMost(t, "the work of each attacker that a newcomer waits for in their first moment", waited/attackers, scanCost)
}

// So many attackers fill a core while each is still within its share, so at first none of them is in debt.
func TestAnOpenIsAnsweredWithinASecondFromTheStartOfAnAttack(t *testing.T) {
	const attackers = 100
	for _, connected := range []bool{false, true} {
		n := noticeBoard(t)
		connect := n.connect
		if connected {
			devices := map[int]*device{}
			for person := range attackers + 10 {
				devices[person] = n.connect(person)
			}
			connect = func(person int) *device { return devices[person] }
			n.wait(time.Minute)
		}
		for person := range attackers {
			for d, i := connect(person), 0; i < 50; i++ {
				d.open(scanAll, -1000*person-i)
			}
		}
		for i := range 10 {
			d := connect(attackers + i)
			atMost(t, "an honest user's wait", n.runUntil(d.answered(d.open(notice, i))), time.Second)
			n.runFor(200 * time.Millisecond)
		}
	}
}

func TestOfThoseInDebtOneWhoAsksForLittleFinishesFirst(t *testing.T) {
	const users, own = 11, 4 * scanCost
	n := noticeBoard(t)
	for person := range users - 1 {
		n.scan(person, 50)
	}
	modest := n.scan(users, 4)
	atMost(t, "its wait: an equal share", n.runUntil(modest.answered(0)), users*own*5/4)
}

func TestHangingUpDoesNotSpareAUserTheBill(t *testing.T) {
	n := noticeBoard(t)
	n.stuck = hydrations
	for range 20 {
		d := n.scan(1, 1)
		n.wait(0)
		d.group.Leave()
		n.unstick() // the slice was under way, and is charged afterwards
		n.stuck = hydrations
	}
	if debt := n.connect(1).report().Debt; debt < 500*time.Millisecond {
		t.Errorf("after 20 slices, the user's debt is %v", debt)
	}
}

func TestAUserStaysInDebtForAsLongAsItTakesMuch(t *testing.T) {
	n := newNode(t, slowReads(1000))
	n.notices(100)
	d := n.scan(1, 1000)
	for range 30 {
		n.runFor(time.Second)
		n.expect("it is far in debt", d.report().Debt > 5*time.Second, true)
	}
	d.group.Leave()
	n.wait(time.Minute)
	n.expect("its debt a minute after it left", n.connect(1).report().Debt, time.Duration(0))
}

func TestUsersWhoCompileMuchDelayOnlyThemselves(t *testing.T) {
	n := noticeBoard(t)
	modest := n.connect(100)
	n.wait(time.Second)
	long := numbers(2000)
	for person := range 10 {
		d := n.connect(person)
		for i := range 50 {
			d.open(fmt.Sprintf(`{"from": "notice", "where": {"and": [["id", "=", %d], ["value", "in", %s]]}}`, 50*person+i, long), 0)
		}
	}
	n.runFor(100 * time.Millisecond)
	atMost(t, "a cheap query", n.runUntil(modest.answered(modest.open(notice, 1))), promptly)
	n.expect("the others' queries still wait", n.Stats.Waiting > 250, true)
}

func TestAUserWhoAsksForALargeViewAgainAndAgainGoesLast(t *testing.T) {
	const everything = `{"from": "notice"}`
	n := newNode(t, roomForLongLists)
	n.notices(10_000)
	n.connect(1).open(everything, 0)
	n.wait(time.Second)
	first := n.connect(2)
	alone := n.runUntil(first.answered(first.open(everything, 0)))
	var greedy *device
	for range 40 {
		greedy = n.connect(3)
		greedy.open(everything, 0)
	}
	n.runFor(10 * alone)
	other := n.connect(4)
	atMost(t, "another user's wait", n.runUntil(other.answered(other.open(everything, 0))), 2*alone)
	n.expect("the greedy user still waits", n.Stats.Patches < 30, true)
	n.wait(0)
	n.expect("rows that it has itself in the end", greedy.rows(), 10_000)
}

// slowest returns how long it takes until all of some devices have the latest commit.
func (n *node) slowest(devices ...*device) time.Duration {
	return n.runUntil(func() bool {
		for len(devices) > 0 && devices[0].isCurrent() {
			devices = devices[1:]
		}
		return len(devices) == 0
	})
}

func TestCostlyViewsOfALongTickStallOnlyTheirOwnUsers(t *testing.T) {
	n := newNode(t)
	modest := n.crowd(500)
	var greedy []*device
	for user := range 5 {
		greedy = append(greedy, n.scan(user, 50))
		greedy[user].open(notice, 0) // which it shares, and must not be able to delay
	}
	n.wait(time.Minute)

	n.advance(n.ops(row.Insert, "notice", 2000, func(i int) []int { return []int{i, i} })...)
	n.slowest(modest...)
	atMost(t, "work of repairs until the modest users are served, of 500,000", n.stats.RepairWork, 50_000)
	for _, d := range greedy {
		n.expect("a greedy user is held", d.isCurrent(), false)
	}
	n.runFor(time.Second)
	for _, d := range greedy {
		n.expect("a greedy user in the end", []any{d.isCurrent(), d.rows(), d.complete()}, []any{true, 1, 51})
	}
}

// Each tick gives the greedy users' views three times the work that there is time for.
func TestNoUserTakesMuchOfManyShortTicks(t *testing.T) {
	const between = 10 * time.Millisecond
	n := newNode(t, slowReads(30))
	modest := n.crowd(10)
	for user := range 5 {
		n.scan(user, 10)
	}
	n.notices(50)
	n.wait(time.Minute)
	var longest time.Duration
	for tick := range 100 {
		n.advance(n.ops(row.Update, "notice", 50, func(i int) []int { return []int{i, 100 + tick} })...)
		waited := n.slowest(modest...)
		if n.runFor(between - waited); tick == 0 {
			atMost(t, "the first tick, in which the greedy users spend their credit", waited, 5*(2*time.Millisecond+promptly))
		} else {
			longest = max(longest, waited)
		}
	}
	atMost(t, "the longest that the modest users waited for a later one", longest, 2*promptly)
	n.expect("the greedy users' views are behind", n.Queue().Waiting() > 0, true)
}

func TestAUserWhoseViewsOutrunTheNodeIsServedOrRefusedByTheDeadline(t *testing.T) {
	for _, spare := range []bool{true, false} {
		n := newNode(t, slowReads(10_000), func(c *Config) { c.Limits.Wait = 5 * time.Second })
		greedy := n.scan(1, 50)
		greedy.open(notice, 0)
		n.notices(10)
		n.wait(time.Minute)
		heard, silence := n.now(), time.Duration(0)
		greedy.onPatch = func() { heard = n.now() }
		for tick := range 600 {
			n.advance(n.ops(row.Update, "notice", 10, func(i int) []int { return []int{i, 100 + tick} })...)
			if spare {
				n.wait(100 * time.Millisecond)
			} else {
				n.runFor(100 * time.Millisecond)
			}
			if greedy.complete() > 0 {
				silence = max(silence, n.now()-heard)
			}
		}
		atMost(t, "the longest without a patch", silence, n.config.Limits.Wait+3*time.Second)
		if spare {
			n.expect("refusals on a node with cores to spare", n.Stats.Refusals, 0)
		}
	}
}

// The user's views need three times the time between ticks to be repaired, so they keep skipping ticks.
func TestViewsThatCannotKeepUpStillMeetAtSomeTicks(t *testing.T) {
	n := newNode(t, slowReads(15_000))
	atMost(t, "the longest without a patch", n.longestSilence(5), 3*time.Second)
	n.expect("refusals, and whether ticks were skipped", []any{n.Stats.Refusals, n.stats.Merges > 100}, []any{0, true})
}

// longestSilence changes a client's costly views ten times a second for a minute, and returns its longest time without a patch.
func (n *node) longestSilence(views int) time.Duration {
	const between = 100 * time.Millisecond
	d := n.scan(1, views)
	d.open(notice, 0)
	n.notices(10)
	n.wait(time.Minute)
	began, heard, silence := n.now(), n.now(), time.Duration(0)
	d.onPatch = func() { heard = n.now() }
	for tick := range 600 {
		n.advance(n.ops(row.Update, "notice", 10, func(i int) []int { return []int{i, 100 + tick} })...)
		n.runFor(began + time.Duration(tick+1)*between - n.now())
		silence = max(silence, n.now()-heard)
	}
	return silence
}

// A user has been let into a project, and their client gets no patch until the board's new view is ready.
func TestAGroupThatIsPausedForAViewWaitsBehindLittleOfWhatAnotherUserOpens(t *testing.T) {
	n := noticeBoard(t)
	n.project(1, 10)
	held := n.connect(1)
	held.open(board, 1)
	n.wait(time.Second)
	n.scan(2, 100)
	n.advance(n.op(row.Insert, "member", 1, 1))
	atMost(t, "its wait, beside 100 scans", n.runUntil(func() bool { return held.rows() == 20 }), 2*scanCost)
}

// Nobody stands out where every user's query is costly, so none of them may be put off while the core is free.
func TestWhereEveryUsersQueryIsCostlyNoneWaitsOnAnIdleCore(t *testing.T) {
	n := noticeBoard(t)
	for person := range 30 {
		d := n.scan(person, 1)
		atMost(t, "its wait", n.runUntil(d.answered(0)), scanCost*5/4)
		n.expect("its query", d.states[0].State, protocol.Complete)
	}
}

// An app whose queries are costly to open puts all its users in debt, and fills the node. Commits must still reach them.
func TestWhereEveryUserIsInDebtForOpeningCommitsStillArriveAtOnce(t *testing.T) {
	n := noticeBoard(t)
	var devices []*device
	for person := range 50 {
		devices = append(devices, n.connect(person))
		devices[person].open(notice, 1)
	}
	n.wait(time.Minute)
	for person, d := range devices {
		for i := range 20 {
			d.open(scanAll, -1000*person-i)
		}
	}
	n.runFor(time.Second)
	n.advance(n.op(row.Update, "notice", 1, 7))
	atMost(t, "the longest wait for the commit", n.slowest(devices...), 50*promptly/10)
	n.expect("their queries still wait", n.Stats.Waiting > 500, true)
}

func TestAUserWhoRetainsMuchHasFewCoresForItsLongTasks(t *testing.T) {
	const views = 6
	n := noticeBoard(t, func(c *Config) { c.Limits.UserBytes, c.Limits.NodeBytes = 2<<20, 64<<20 })
	// coresFor hands out slices as to any number of workers, once each of a user's views is part way through.
	coresFor := func(person, memory int, query string) int {
		d, begun := n.connect(person), map[sched.Job]bool{}
		for i := range views {
			d.open(query, -1000*person-i)
		}
		d.group.user.Memory += memory
		t.Cleanup(func() { d.group.user.Memory -= memory })
		before := len(n.parked)
		n.stuck = func(fiber *sched.Fiber) bool {
			resumes := begun[fiber.Job()]
			begun[fiber.Job()] = viewWork(fiber)
			return resumes
		}
		for n.Poll(); !n.Queue().Idle(); {
			n.step()
		}
		return len(n.parked) - before
	}
	n.expect("cores for a user who holds much", coresFor(1, n.config.Limits.UserBytes, firstNotices), 2)
	n.expect("the work that more workers are woken for", n.Queue().Backlog(), time.Duration(0))
	n.expect("cores for another user meanwhile", coresFor(2, 0, firstNotices), views)
	n.expect("cores for tasks that take no memory", coresFor(3, n.config.Limits.UserBytes, scanAll), views)
	n.unstick()
	n.wait(time.Second)
	n.expect("queries that still wait", int(n.Stats.Waiting), 0)
}
