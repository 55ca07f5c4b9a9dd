package sched

import "time"

// Account is what one user takes from a node. The zero Account is ready for use.
type Account struct {
	// paidUntil is when the user's own share of the processor will have paid for all the work done for it so far.
	// None of its tasks is due before then. A task that is not yet due still runs if no other is due sooner.
	paidUntil time.Duration
	fresh     heap[*Task] // tasks that have not begun, by their due times
	paused    []*Task     // tasks that are part way through, the oldest first
	place     int32       // in the queue's heap, plus one; 0 while it has no task waiting

	// Memory is the bytes that the node holds for this user. What several users share is counted for only one of them.
	Memory int
	// Routing limits how often changes may be matched to this user's views. That work cannot wait in the queue, since
	// it is how the node learns which clients need not wait.
	Routing Bucket
}

// Debt returns for how long the account's tasks will still come after those of users who have kept to their share.
func (a *Account) Debt(now time.Duration) time.Duration { return max(a.paidUntil-now, 0) }

// Heavy reports whether the user has lately taken far more than its share.
func (a *Account) Heavy(now time.Duration) bool { return a.Debt(now) > deepDebt }

// AsNew reports whether the user has all its credit again, so that nothing is lost by forgetting the account.
func (a *Account) AsNew(now time.Duration) bool { return a.paidUntil <= now-credit }

// Tasks returns how many of the account's tasks are waiting for a core.
func (a *Account) Tasks() int { return len(a.fresh) + len(a.paused) }

// covers reports whether the user could have so much more work done without going into debt.
func (a *Account) covers(now, cost time.Duration) bool {
	return max(a.paidUntil, now-credit)+cost*usersPerCore <= now
}

func (a *Account) charge(now, cost time.Duration) {
	a.paidUntil = min(max(a.paidUntil, now-credit)+cost*usersPerCore, now+mostDebt)
}

// next returns the task that the account would run now. New tasks go first, so that a user's quick query does not wait
// for that user's slow one.
func (a *Account) next() *Task {
	switch {
	case len(a.fresh) > 0 && len(a.paused) < mostPaused:
		return a.fresh[0].value
	case len(a.paused) > 0:
		return a.paused[0]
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
