package views

import (
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// audience is the subscribers of one view, who take turns to pay for it.
//
// Invariant: each subscription's Use has that subscription's place.
type audience struct {
	only  [1]subscription // unless it has a crowd; most views never have a second
	crowd *crowd
}

type crowd struct {
	subscribers []subscription
	payer       int // the subscriber that paid last
	unpaid      int // how many subscribers in a row could not pay for routing
}

func (a *audience) subscribers() []subscription {
	if a.crowd != nil {
		return a.crowd.subscribers
	}
	return a.only[:bit(a.only[0].use != nil)]
}

// subscription is the view's side of a Use. It is not a client's query, as package groups's type of that name is.
type subscription struct {
	Subscriber
	use   *Use
	watch *Watch // if the use is one
}

func (a *audience) join(s Subscriber, u *Use) {
	u.place = int32(len(a.subscribers()))
	if u.place == 0 {
		a.only[0] = subscription{Subscriber: s, use: u}
		return
	} else if a.crowd == nil {
		a.crowd, a.only[0] = &crowd{subscribers: append(make([]subscription, 0, 2), a.only[0])}, subscription{}
	}
	a.crowd.subscribers = append(a.crowd.subscribers, subscription{Subscriber: s, use: u})
}

func (a *audience) leave(u *Use) {
	all := a.subscribers()
	last := len(all) - 1
	all[u.place] = all[last]
	all[u.place].use.place = u.place
	if all[last] = (subscription{}); last == 1 {
		a.only[0], a.crowd = all[0], nil
	} else if last > 1 {
		a.crowd.subscribers = all[:last]
	}
}

// Users returns how many different users subscribe to the view. Beyond a few hundred, it takes the rest to be like
// those.
func (a *audience) Users() int {
	const mostCounted = 256
	if len(a.subscribers()) <= 1 {
		return 1
	}
	users := map[*sched.Account]bool{}
	for i, s := range a.subscribers() {
		if users[s.Payer(sched.Opening).Account] = true; len(users) == mostCounted {
			return mostCounted * len(a.subscribers()) / (i + 1)
		}
	}
	return len(users)
}

// IsShared reports whether the view has several uses, though they may be one user's.
func (a *audience) IsShared() bool { return a.crowd != nil }

// Audience returns a copy of the view's subscribers, with one for each use.
func (a *audience) Audience() (all []Subscriber) {
	for _, s := range a.subscribers() {
		all = append(all, s.Subscriber)
	}
	return all
}

// account returns who pays for the view's next task: the subscriber that paid last, until that is strained.
func (a *audience) account(class sched.Class, now time.Duration) *sched.Client {
	const fewAsked, mostAsked = 8, 64 // the latter only to find one who is not in debt
	if a.crowd == nil {
		return a.only[0].Payer(class)
	}
	var best *sched.Client
	for asked := range min(len(a.subscribers()), mostAsked) {
		c := a.crowd.paying().Payer(class)
		if c.Strain(now) == 0 {
			return c
		}
		if a.crowd.payer++; best == nil || c.Strain(now) < best.Strain(now) {
			best = c
		}
		if asked >= fewAsked && best.Debt(now) == 0 {
			break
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
	pays := func(s Subscriber) bool {
		return s.Payer(sched.Upkeep).Routing.Take(now, hits*hitEvery, hitBurst*hitEvery)
	}
	c := a.crowd
	if c == nil {
		return pays(a.only[0].Subscriber)
	}
	for range min(len(c.subscribers), mostAsked) {
		if pays(c.paying()) {
			c.unpaid = 0
			return true
		}
		c.payer, c.unpaid = c.payer+1, c.unpaid+1
	}
	if c.unpaid < len(c.subscribers) {
		return true
	}
	c.unpaid = 0
	return false
}

func (c *crowd) paying() Subscriber { return c.subscribers[c.payer%len(c.subscribers)].Subscriber }

// wantedFrom returns the first tick at which a subscriber that is stalled could use a result.
func (a *audience) wantedFrom() int64 {
	from := int64(never)
	for _, s := range a.subscribers() {
		if tick, paused := s.PausedAt(); paused && s.watch == nil {
			from = min(from, tick+1)
		}
	}
	return from
}

func (a *audience) tellHydrated() {
	for _, s := range a.subscribers() {
		s.Hydrated()
	}
}

func (a *audience) tellStateChanged() {
	for _, s := range a.subscribers() {
		s.StateChanged()
	}
}

// tellRowsChanged fetches each subscriber while it tells earlier ones, since they are far apart in memory. In a burst
// it fetches their accounts too. Other news for many is mostly delayed, and so needs no account yet.
func (a *audience) tellRowsChanged(id ID, news News, arrived time.Duration) {
	const ahead, subscriberLines = 4, 6
	for i, all := -2*ahead, a.subscribers(); i < len(all); i++ {
		if next := i + 2*ahead; next < len(all) {
			mapped.PrefetchBehind(all[next].Subscriber, subscriberLines)
		}
		if next := i + ahead; news == BulkNews && 0 <= next && next < len(all) {
			all[next].Payer(sched.Upkeep).Prefetch()
		}
		if i >= 0 && all[i].watch == nil {
			all[i].RowsChanged(id, news, arrived)
		}
	}
}
