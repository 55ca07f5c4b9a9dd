package groups

import (
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// These tests are of one commit that updates thousands of rows, as a nightly job does.

// newJobs has 4,000 tasks, which are dealt out to some projects. It returns what gives them all a title.
func newJobs(t *testing.T, projects int, tune ...func(*Config)) (*node, func(title int) []row.Op) {
	n := newNodeOf(t, `{"task": {"read": true}, "notice": {"read": true}}`, []*row.Table{
		storetest.IntTable("task", 1, []string{"id", "project", "title"}, []row.Sort{{Column: 1}}),
		storetest.IntTable("notice", 1, []string{"id", "value"}),
	}, append(tune, roomForLongLists)...)
	n.insert("task", 4000, func(i int) []int { return []int{i, i % projects, 0} })
	return n, func(title int) []row.Op {
		return n.ops(row.Update, "task", 4000, func(i int) []int { return []int{i, i % projects, title} })
	}
}

// Each of the 200 lists has the route of every task, and keeps one.
func TestAJobThatMovesNoRowIsNotPairedWithEachViewThatHasItsRoute(t *testing.T) {
	n, job := newJobs(t, 1)
	var answer func() string
	for person := range 200 {
		answer = n.connect(person).openAsSent(`{"from": "task", "where": {"or": [["id", "=", {"param": "p"}], ["project", "<", 0]]}}`, person)
	}
	n.wait(time.Minute)
	hits := n.stats.Hits
	n.commit(job(7)...)
	atMost(t, "of 800,000 pairs, those that were listed", n.stats.Hits-hits, 1000)
	n.expect("the last answer", answer(), `[{"id":199,"project":0,"title":7}]`)
}

func TestTheRowsOfACommitOfSeveralTicksAreNotReadAgain(t *testing.T) {
	n, job := newJobs(t, 1)
	d := n.connect(1)
	answer := d.openAsSent(`{"from": "task", "where": ["title", "<", 8], "aggregate": ["sum", "title"]}`, 0)
	n.wait(time.Minute)
	reads := n.readsOf(func() {
		n.advancePartway(job(7)[:2000]...)
		n.advance(append(job(7)[2000:], job(9)[:10]...)...)
	})
	n.expect("reads, and the sum", []any{reads, answer()}, []any{0, `[{"sum":"27930"}]`})
}

// The job reaches a sum that 200 clients share, which takes several slices, and a list of each of 1,000 clients. An ordinary commit
// for those 200 follows.
func TestTheClientsOfAWidelySharedViewAreNotTheLastToHaveAJob(t *testing.T) {
	const users, sharing = 1000, 200
	n, job := newJobs(t, users, slowReads(4))
	n.notices(1)
	var devices []*device
	for person := range users {
		devices = append(devices, n.connect(person))
		devices[person].open(`{"from": "task", "where": ["project", "=", {"param": "p"}]}`, person)
		if person >= users-sharing {
			devices[person].open(`{"from": "task", "where": ["id", "<", 1000], "aggregate": ["sum", "title"]}`, 0)
			devices[person].open(notice, 0)
		}
	}
	n.wait(time.Minute)
	repairs := n.stats.Repairs
	n.advance(job(7)...)
	n.advance(n.op(row.Update, "notice", 0, 7))
	n.slowest(devices[users-sharing:]...)
	atMost(t, "repairs until they all have both", n.stats.Repairs-repairs, 2*sharing)
}

// Every client has an ordinary commit waiting behind the job, and further ones keep coming for all.
func TestTicksAreRareWhileClientsWaitForAJob(t *testing.T) {
	const users = 1000
	n, job := newJobs(t, users, slowReads(100))
	n.notices(1)
	for person, d := range n.crowd(users) {
		d.open(`{"from": "task", "where": ["project", "=", {"param": "p"}]}`, person)
		d.open(notice, 0)
	}
	n.wait(time.Minute)
	n.advance(job(7)...)
	n.runUntil(func() bool { return !n.Views().IsMatching() })
	n.follow(50*time.Millisecond, time.Millisecond, 1, 1) // in which the clients come to wait
	atMost(t, "ticks in 200 ms", n.follow(200*time.Millisecond, time.Millisecond, 1, 1), 5)
	n.expect("whether some of its repairs still wait", n.Queue().Waiting(sched.Awaited) > 0, true)
}
