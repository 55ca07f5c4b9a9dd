package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/view"
	"github.com/levada-sync/levada/protocol"
)

const quickAttempt = 4096 + 1 // reads, of one that fails

func newNoticeBoard(t *testing.T) *node {
	n := newNode(t, roomForLongLists)
	n.insert("notice", 10_000, func(i int) []int { return []int{i, i} })
	return n
}

// openQuickly hands out many openings before it takes any back, as an engine does.
func (n *node) openQuickly() {
	for {
		var batch []*view.Opening
		for o := n.NextOpening(Quick); o != nil; o = n.NextOpening(Quick) {
			if batch = append(batch, o); len(batch) == 64 {
				break
			}
		}
		if batch == nil {
			return
		}
		for _, o := range batch {
			n.opener.Open(o)
		}
		n.must(n.Opened(batch))
		n.Flush(n.now)
	}
}

// scan has a new device of a person ask for so many costly views that nobody else has.
func (n *node) scan(person, views int) *device {
	d := n.connect(person)
	for i := range views {
		d.open(scanAll, -1000*n.clients-i)
	}
	return d
}

func TestANewcomerWaitsBehindLittleOfWhatManyAttackersAsk(t *testing.T) {
	const attackers, peers = 100, 10_000
	n := newNoticeBoard(t)
	for person := range peers {
		n.connect(attackers + person)
	}
	for person := range attackers {
		n.scan(person, 50)
	}
	newcomer := n.connect(attackers + peers)
	id := newcomer.open(notice, 1)
	n.openQuickly()
	n.expect("the newcomer's query", newcomer.states[id].State, protocol.Complete)
	if each := n.views.Stats.OpenReads / attackers; each > quickBurst+quickAttempt {
		t.Errorf("it waited for %d reads of each attacker", each)
	}
	n.expect("the bar, which they have not raised", n.quickBurst(), quickBurst)
	n.expect("openings of theirs that hold up an ordinary user's costly ones", n.openOne(Costly), false)
}

func TestAUserWhoAsksForVeryMuchStandsOutBeforeAnyOfItIsTried(t *testing.T) {
	n := newNoticeBoard(t)
	d := n.connect(1)
	for i := range 4 {
		d.open(fmt.Sprintf(`{"from": "notice", "where": {"or": [["value", "in", %s], ["value", "<", %d]]}}`,
			numbers(2000), -i), 0)
	}
	n.openQuickly()
	n.expect("reads, and parked views", []int64{n.views.Stats.OpenReads, n.Stats.Parked}, []int{0, 4})
}

func TestOfThoseWhoStandOutOneWhoAsksForLittleGoesFirst(t *testing.T) {
	n := newNoticeBoard(t)
	for person := range 1000 {
		n.connect(100 + person)
	}
	for person := range 10 {
		n.scan(person, 50)
	}
	modest := n.scan(10, 4)
	n.openQuickly()
	for range 4 {
		n.openOne(Heavy)
	}
	n.expect("its complete queries", []int{len(modest.states), modest.patches}, []int{4, 1})
}

func TestHangingUpDoesNotSpareAUserTheBill(t *testing.T) {
	n := newNoticeBoard(t)
	for range 3 {
		d := n.scan(1, 1)
		o := n.NextOpening(Quick)
		n.Leave(d.group)
		n.opener.Open(o)
		n.must(n.Opened([]*view.Opening{o}))
	}
	n.scan(1, 1)
	n.expect("a fourth quick opening", n.openOne(Quick), false)
}

func TestNothingIsForgivenWhileAUserWaitsForMore(t *testing.T) {
	n := newNoticeBoard(t)
	d := n.scan(1, 50)
	u := d.group.user
	for n.openQuickly(); n.openOne(Costly) || n.openOne(Heavy); {
	}
	n.Flush(n.now + time.Hour)
	n.expect("in debt after an hour of waiting", n.indebted(u), true)
	n.Leave(d.group)
	n.Flush(n.now + 2*time.Hour)
	n.expect("its debt an hour after it left, and users who wait", []int{n.owesReads(u), len(n.debtors)}, []int{0, 0})
}

func TestALargeViewThatIsOpenGoesFirstToWhoeverOwesLeast(t *testing.T) {
	const all = `{"from": "notice"}`
	n := newNoticeBoard(t)
	for person := range 1000 {
		n.connect(100 + person)
	}
	var devices []*device
	ask := func(person, times int) {
		for range times {
			devices = append(devices, n.connect(person))
			devices[len(devices)-1].open(all, 0)
		}
	}
	ask(0, 1)
	n.wait(0)
	ask(1, 8)
	n.wait(time.Millisecond)
	ask(2, 3)
	n.wait(time.Duration(devices[0].group.user.size) * attachTime)
	patches := ""
	for _, d := range devices {
		patches += fmt.Sprint(d.patches)
	}
	n.expect("patches of the first user's devices, the second's and the third's", patches, "1"+"11110000"+"111")
}
