package groups

import (
	"cmp"
	"slices"
	"time"
)

// queryTable is the subscriptions of one group.
//
// Invariant: count is true of all, and closed has exactly those of all whose grace period has begun.
type queryTable struct {
	all    []*subscription // sorted by id
	closed []*subscription // the oldest first
	count  counts
}

// counts says how many subscriptions are in the states that stall a patch.
type counts struct {
	compiling  int // that need the compiler
	unready    int // whose views are not all known and hydrated; this includes those that are compiling
	rebinding  int // those of the unready that the client takes for complete
	unanswered int // that the client has not been told are complete; they may be ready
}

// add counts a subscription in its present state n times.
func (c *counts) add(s *subscription, n int) {
	if s.state == compiling || s.state == choosing {
		c.compiling += n
	}
	if s.state.unready() {
		c.unready += n
	}
	if s.state.unready() && s.complete {
		c.rebinding += n
	}
	if (s.state.unready() || s.state == ready) && !s.complete {
		c.unanswered += n
	}
}

// mayAnswer reports whether some subscription is ready, and the client has not been told so.
func (t *queryTable) mayAnswer() bool { return t.count.unanswered > t.count.unready }

func (t *queryTable) search(id uint32) (int, bool) {
	return slices.BinarySearchFunc(t.all, id, func(s *subscription, id uint32) int { return cmp.Compare(s.id, id) })
}

func (t *queryTable) find(id uint32) *subscription {
	if i, found := t.search(id); found {
		return t.all[i]
	}
	return nil
}

// add takes a subscription that has no state yet.
func (t *queryTable) add(s *subscription) {
	i, _ := t.search(s.id)
	t.all = slices.Insert(t.all, i, s)
}

// update is the only way to change a subscription's state, or whether it is complete.
func (t *queryTable) update(s *subscription, state subscriptionState, complete bool) {
	t.count.add(s, -1)
	s.state, s.complete = state, complete
	t.count.add(s, 1)
}

// close begins a subscription's grace period. No other may end later.
func (t *queryTable) close(s *subscription, expires time.Duration) {
	s.expires, t.closed = max(expires, 1), append(t.closed, s)
}

// remove takes a subscription that has ended.
func (t *queryTable) remove(s *subscription) {
	i, _ := t.search(s.id)
	t.all = slices.Delete(t.all, i, i+1)
	if s.expires != 0 {
		i := slices.Index(t.closed, s)
		t.closed = slices.Delete(t.closed, i, i+1)
	}
}
