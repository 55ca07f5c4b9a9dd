package sched

import (
	"time"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Account is what one user takes from a node. The zero Account is ready for use.
type Account struct {
	// paidUntil is when the user's own share of the processor will have paid for all the work done for it so far.
	// None of its tasks is due before then. A task that is not yet due still runs if no other is due sooner.
	paidUntil time.Duration
	// inDebtUntil is what paidUntil was when it last lay in the future. A task's wait up to then is the user's own doing.
	inDebtUntil time.Duration
	// reserve is what the user may yet have done, beyond its share, ahead of the users who have spent their own reserves.
	reserve Bucket
	// busyWork is the work done for the user since it last had no task. Once that is more than its credit covers, the user
	// is backlogged, and billedUntil is the time up to which its waiting has been added back to its debt.
	busyWork, billedUntil time.Duration

	clients       smallHeap[*Client] // that have a task waiting, by when their next is due
	tasks, paused int32              // of all its clients: those that wait, and those of them that are part way through
	continued     int32              // its large tasks that now have a core
	place         int32              // in the queue's agenda; 0 while it has no task waiting, or is throttled
	counted       bool               // in Queue.backlogged

	// Prompt says that the account's tasks come before all others for as long as it has no debt.
	Prompt bool
	// Memory is the bytes that the node retains for this user. What several users share is counted for only one of them.
	Memory int
	// Main is set in a user's further accounts, to the one that has the user's Memory.
	Main *Account
	// Routing limits how often changes may be matched to this user's views. That work cannot wait in the queue, since
	// it is how the node learns which clients need not wait.
	Routing Bucket
}

// Debt returns for how long the account's tasks will still come after those of users who have kept to their share.
func (a *Account) Debt(now time.Duration) time.Duration { return max(a.paidUntil-now, 0) }

// Strain is like Debt, but counts from when half of the user's credit is gone. Work that another user could pay for should stop
// there, or the user would be in debt by the time of the patch that it leads to.
func (a *Account) Strain(now time.Duration) time.Duration { return a.Debt(now - credit/2) }

// HadDebt reports whether the account has been in debt at any time since one.
func (a *Account) HadDebt(since time.Duration) bool { return a.inDebtUntil > max(since, 0) }

// Heavy reports whether the user has lately taken far more than its share.
func (a *Account) Heavy(now time.Duration) bool { return a.Debt(now) > deepDebt }

// AsNew reports whether the user has all its credit again, so that nothing is lost by forgetting the account.
func (a *Account) AsNew(now time.Duration) bool {
	return a.paidUntil <= now-credit && a.reserve.fullAt <= now
}

// Tasks returns how many of the account's tasks are waiting for a core.
func (a *Account) Tasks() int { return int(a.tasks) }

// covers reports whether the user could have so much more work done without going into debt.
func (a *Account) covers(now, cost time.Duration) bool {
	return max(a.paidUntil, now-credit)+cost*usersPerCore <= now
}

// nextClient is for an account that has a task waiting.
func (a *Account) nextClient() *Client { return a.clients.heap[0].value }

func (a *Account) isPrompt(now time.Duration) bool { return a.Prompt && a.paidUntil <= now }

func (a *Account) backlogged() bool { return a.busyWork*usersPerCore > credit }

// Client is the tasks of one of a user's clients. The account decides when the user has its turn, and the user's clients
// share those turns by the same rule. So a tab that asks for much delays that user's other devices only a little.
type Client struct {
	*Account

	paidUntil time.Duration    // like the account's, for this client's work alone
	fresh     smallHeap[*Task] // tasks that have not begun, by their due times
	paused    []*Task          // tasks that are part way through, the oldest first
	place     int32            // in its account's heap, plus one; 0 while it has no task waiting

	seniorPlace int32         // likewise, in the queue's seniority
	seniorAt    time.Duration // 0 unless it has been in debt since it last had no task, or in this load
	loading     bool
}

// Prefetch starts to fetch the memory of the client's account, for a task that is about to be added.
func (c *Client) Prefetch() { mapped.Prefetch(c.Account, 2) }

// owesLess reports whether a task would be due sooner for this client than for another.
func (c *Client) owesLess(now time.Duration, other *Client) bool {
	if c.Account != other.Account {
		return c.Strain(now) < other.Strain(now) || c.isPrompt(now)
	}
	return max(c.paidUntil, now) < other.paidUntil
}

// charge bills the client and its user. Contended says that other users are waiting for a core, and backlogged is how many
// users are backlogged.
func (c *Client) charge(now, cost time.Duration, contended bool, backlogged int) {
	a, share, most := c.Account, cost*usersPerCore, now+mostDebt
	if a.Heavy(now) {
		var spent time.Duration
		if contended {
			spent = share * time.Duration(1+a.tasks)
		}
		if !a.reserve.Take(now, spent, reserve) {
			most += spentDelay
		}
	}
	if a.backlogged() && a.paidUntil < most-spentDelay/2 {
		waited := min(now-a.billedUntil, cost*backloggedPerCore*time.Duration(backlogged))
		share, a.billedUntil = share+waited, a.billedUntil+waited
	} else {
		a.billedUntil = now
	}
	if a.paidUntil = min(max(a.paidUntil, now-credit)+share, most); a.paidUntil > now {
		a.inDebtUntil = a.paidUntil
	}
	c.paidUntil = min(max(c.paidUntil, now-credit)+share, most)
}

// next returns the task that the client would run now. New tasks go first, so that a quick query does not wait for a slow one.
// Bulk work does not, since its place in a backlog may be seconds away.
func (c *Client) next() *Task {
	switch {
	case len(c.fresh.heap) > 0 && len(c.paused) > 0 && c.paused[0].precedes(c.fresh.heap[0].value):
		return c.paused[0]
	case len(c.fresh.heap) > 0 && (len(c.paused) == 0 || c.Account.paused < mostPaused):
		return c.fresh.heap[0].value
	case len(c.paused) > 0:
		return c.paused[0]
	}
	return nil
}

// Bucket is a token bucket, kept as the time at which it will be full again. The zero Bucket is full.
type Bucket struct{ fullAt time.Duration }

// Take takes tokens that need so long to come back, and reports whether a bucket of that size had them.
func (b *Bucket) Take(now, tokens, size time.Duration) bool {
	b.fullAt = min(max(b.fullAt, now)+tokens, now+2*size)
	return b.fullAt-now <= size
}

// Owed returns how long the bucket will take to be full again.
func (b *Bucket) Owed(now time.Duration) time.Duration { return max(b.fullAt-now, 0) }

// Borrow takes tokens that need so long to come back, whether or not the bucket has them.
func (b *Bucket) Borrow(now, tokens time.Duration) { b.fullAt = max(b.fullAt, now) + tokens }
