// Package waits answers the operator's question "why did this user wait?". It owns the long waits that have ended, and knows when
// the node was last full.
//
// The package has no clock or lock. It is called under the engine's lock.
package waits

import (
	"iter"
	"slices"
	"time"
)

const (
	// Long is how long a user must wait for that to be remembered. A wait that ends in a refusal always is.
	Long = time.Second
	// fullWhenLate is how overdue the queue must be for the node to count as full.
	fullWhenLate = 250 * time.Millisecond
	// kept is how many waits are remembered for users who have since left the node.
	kept = 1024
)

// Cause is why a user had to wait.
type Cause string

// The causes. When several apply, the first of them is given.
const (
	// SlowConnection: the client's socket was not taking patches.
	SlowConnection Cause = "connection"
	// NodeFull: at some time in the wait, even the tasks of users within their share were overdue.
	NodeFull Cause = "node_full"
	// OwnWork: the node kept up with the others, and this user had asked for far more than its share.
	OwnWork Cause = "own_work"
	// SharedWork: the wait was for work that is spread out or paid for by others, such as a crowd of arrivals, a commit
	// that reaches very many views, a costly shared view or a migration. A node that is behind Postgres also shows as this.
	SharedWork Cause = "shared_work"
)

// Wait is one time that a user waited for the node. Waits of one user that overlap count as one.
type Wait struct {
	For     string        `json:"for"` // such as "a query's rows to be read"
	Cause   Cause         `json:"cause"`
	Took    time.Duration `json:"took_ns"`
	Ago     time.Duration `json:"ago_ns"`  // since it ended; 0 if it still lasts
	Refused bool          `json:"refused"` // a query reached its deadline, and was refused as overloaded

	user  string
	ended time.Duration
}

// UserReport is what the node knows about one user's waits.
type UserReport struct {
	User    string `json:"user"`
	Clients int    `json:"clients"`
	Queries int    `json:"queries"`
	// Memory is the bytes that the node retains for the user. Bytes is what counts against budget.user_mib.
	Memory int `json:"memory"`
	Bytes  int `json:"bytes"`
	// Debt is for how long the user's tasks will still come after those of users who have kept to their share.
	Debt time.Duration `json:"debt_ns"`
	// Tasks is how many of its tasks wait for a core.
	Tasks int `json:"tasks"`
	// Waiting is how many of its queries have no answer yet, or are being opened again.
	Waiting int `json:"waiting"`
	// Now is the longest of its present waits, and Last is the latest long one that has ended. Either may be nil.
	Now  *Wait `json:"now"`
	Last *Wait `json:"last"`
}

// Log remembers the long waits that have ended. The zero Log is empty.
type Log struct {
	recent []*Wait       // the oldest first
	fullAt time.Duration // when the node was last full, or 0
	counts map[Cause]int64
}

// NoticeLateness is to be called often, because the queue has often drained by the time that a wait ends.
func (l *Log) NoticeLateness(now, late time.Duration) {
	if late > fullWhenLate {
		l.fullAt = now
	}
}

// FullAt returns when the node was last full, or 0.
func (l *Log) FullAt() time.Duration { return l.fullAt }

// Describe returns a wait that has lasted from a time until now. It takes the cause that the user's own state points to.
func (l *Log) Describe(user, what string, cause Cause, since, now time.Duration) *Wait {
	if cause != SlowConnection && l.fullAt > since {
		cause = NodeFull
	}
	return &Wait{For: what, Cause: cause, Took: now - since, user: user, ended: now}
}

// Add takes a wait that has just ended, and the latest that Add has returned for its user, if any. It returns the user's latest.
func (l *Log) Add(w, last *Wait) *Wait {
	if last != nil && w.ended-w.Took <= last.ended {
		last.Cause, last.Took, last.ended, last.Refused = w.Cause, max(last.Took, w.Took), w.ended, last.Refused || w.Refused
		return last
	}
	if l.counts == nil {
		l.counts = map[Cause]int64{}
	}
	l.counts[w.Cause]++
	l.recent = append(l.recent[max(len(l.recent)+1-kept, 0):], w)
	return w
}

// Count returns how many long waits have had a cause.
func (l *Log) Count(cause Cause) int64 { return l.counts[cause] }

// Users yields the user of each wait that is remembered, with that wait, the latest first.
func (l *Log) Users() iter.Seq2[string, *Wait] {
	return func(yield func(string, *Wait) bool) {
		for _, w := range slices.Backward(l.recent) {
			if !yield(w.user, w) {
				return
			}
		}
	}
}

// SeenAt returns a copy of a wait that has ended, to be reported at some time. It returns nil for nil.
func (w *Wait) SeenAt(now time.Duration) *Wait {
	if w == nil {
		return nil
	}
	seen := *w
	seen.Ago = now - w.ended
	return &seen
}
