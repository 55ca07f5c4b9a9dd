package registry

import (
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// audience is the subscribers of one view, who take turns to pay for it.
//
// Invariant: each subscription's Use has that subscription's place.
type audience struct {
	subscribers []subscription
	payer       int32 // the subscriber that paid last
	unpaid      int32 // how many subscribers in a row could not pay for routing
	// first is the room for the first subscriber, since most views never have a second.
	first [1]subscription
}

// subscription is the view's side of a Use. It is not a client's query, as package hub's type of that name is.
type subscription struct {
	Subscriber
	use   *Use
	watch *Watch // if the use is one
}

func (a *audience) join(s Subscriber, u *Use) {
	if a.subscribers == nil {
		a.subscribers = a.first[:0]
	}
	u.place = int32(len(a.subscribers))
	if a.subscribers = append(a.subscribers, subscription{Subscriber: s, use: u}); cap(a.subscribers) > len(a.first) {
		clear(a.first[:]) // or it would keep that subscriber alive
	}
}

func (a *audience) leave(u *Use) {
	last := len(a.subscribers) - 1
	a.subscribers[u.place] = a.subscribers[last]
	a.subscribers[u.place].use.place = u.place
	a.subscribers[last], a.subscribers = subscription{}, a.subscribers[:last]
}

// Users returns how many different users subscribe to the view, which takes a look at each subscriber.
func (a *audience) Users() int {
	if len(a.subscribers) == 1 {
		return 1
	}
	users := map[*sched.Account]bool{}
	for _, s := range a.subscribers {
		users[s.Payer(sched.Opening).Account] = true
	}
	return len(users)
}

// account returns who pays for the view's next task: the subscriber that paid last, until that is in debt.
func (a *audience) account(class sched.Class, now time.Duration) *sched.Client {
	const mostAsked = 64
	count := len(a.subscribers)
	var best *sched.Client
	for range min(count, mostAsked) {
		c := a.subscribers[int(a.payer)%count].Payer(class)
		if c.Debt(now) == 0 {
			return c
		}
		if a.payer = (a.payer + 1) % int32(count); best == nil || c.Debt(now) < best.Debt(now) {
			best = c
		}
	}
	return best
}

// Each user's views may be hit once in each hitEvery, with bursts of hitBurst. That is far beyond what a client can be
// sent, so only queries that no equality narrows on a busy table come near it.
const (
	hitEvery = 100 * time.Microsecond
	hitBurst = 100_000
)

// payForHits reports false once all the subscribers in a row have been unable to pay for routing.
func (a *audience) payForHits(hits, now time.Duration) bool {
	const mostAsked = 4 // at once; the others are asked at the next charges
	for range min(len(a.subscribers), mostAsked) {
		payer := a.subscribers[int(a.payer)%len(a.subscribers)].Payer(sched.Upkeep)
		if payer.Routing.Take(now, hits*hitEvery, hitBurst*hitEvery) {
			a.unpaid = 0
			return true
		}
		a.payer, a.unpaid = (a.payer+1)%int32(len(a.subscribers)), a.unpaid+1
	}
	if int(a.unpaid) < len(a.subscribers) {
		return true
	}
	a.unpaid = 0
	return false
}

func (a *audience) tellStateChanged() {
	for _, s := range a.subscribers {
		s.StateChanged()
	}
}

// tellRowsChanged fetches each subscriber, and then its account, while it tells earlier ones. They are far apart in memory.
func (a *audience) tellRowsChanged(id ID, news News, arrived time.Duration) {
	const ahead, subscriberLines = 3, 6
	for i, all := -2*ahead, a.subscribers; i < len(all); i++ {
		if next := i + 2*ahead; next < len(all) {
			mapped.PrefetchBehind(all[next].Subscriber, subscriberLines)
		}
		if next := i + ahead; 0 <= next && next < len(all) {
			all[next].Payer(sched.Upkeep).Prefetch()
		}
		if i >= 0 && all[i].watch == nil {
			all[i].RowsChanged(id, news, arrived)
		}
	}
}
