package groups

import (
	"cmp"
	"slices"
	"time"
)

// This file answers the operator's question "why did this user wait?". Nothing here influences what a client is sent.

const (
	// longWait is how long a user must wait for that to be remembered. A wait that ends in a refusal always is.
	longWait = time.Second
	// fullWhenLate is how overdue the queue must be for the node to count as full.
	fullWhenLate = 250 * time.Millisecond
	// keptWaits is how many waits are remembered for users who have since left the node.
	keptWaits = 1024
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

// waitLog remembers the long waits that have ended.
type waitLog struct {
	hub    *Hub
	recent []*Wait       // the oldest first
	fullAt time.Duration // when the node was last full, or 0
	counts map[Cause]int64
}

// noticeFullness is called at each Poll, because the queue has often drained by the time that a wait ends.
func (h *Hub) noticeFullness() {
	if h.queue.Late() > fullWhenLate {
		h.waits.fullAt = h.now()
	}
}

const (
	forRepair = "a view to be repaired"
	forPatch  = "a patch to be sent"
)

var waitsFor = [...]string{
	compiling: "a query to be compiled",
	gating:    "the subqueries of its read rules to be answered",
	choosing:  "a query to be compiled",
	watching:  "a query's rows to be read",
	hydrating: "a query's rows to be read",
}

// waitSince describes a wait of the group that has lasted from a time until now.
func (log *waitLog) waitSince(g *Group, since time.Duration, what string) *Wait {
	h := log.hub
	w := &Wait{For: what, Cause: SharedWork, Took: h.now() - since, user: g.user.name, ended: h.now()}
	switch {
	case what == forPatch && g.patcher.timer.socketWasBusy:
		w.Cause = SlowConnection
	case log.fullAt > since:
		w.Cause = NodeFull
	case g.user.Heavy(h.now()) || g.user.upkeep.Heavy(h.now()):
		w.Cause = OwnWork
	}
	return w
}

// patchWait returns since when a connected client has been due a patch, or 0, and what that patch waits for.
func patchWait(g *Group) (since time.Duration, what string) {
	if g.state != live {
		return 0, ""
	}
	return g.patcher.timer.wait(g.hub.now())
}

// endPatchWait is called when the group's patch has its turn.
func (log *waitLog) endPatchWait(g *Group) {
	if since, what := patchWait(g); since != 0 {
		log.endWait(g, since, what, false)
	}
}

// endWait remembers a wait that ends now, if it was long or ends in a refusal.
func (log *waitLog) endWait(g *Group, since time.Duration, what string, refused bool) {
	if g.hub.now()-since < longWait && !refused || g.patcher.socket == nil { // a rehearsal has no client to keep waiting
		return
	}
	w := log.waitSince(g, since, what)
	if last := g.user.lastWait; last != nil && since <= last.ended {
		last.Cause, last.Took, last.ended, last.Refused = w.Cause, max(last.Took, w.Took), w.ended, last.Refused || refused
		return
	}
	if log.counts == nil {
		log.counts = map[Cause]int64{}
	}
	log.counts[w.Cause]++
	w.Refused, g.user.lastWait = refused, w
	log.recent = append(log.recent[max(len(log.recent)+1-keptWaits, 0):], w)
}

// LongWaits returns how many long waits have had a cause.
func (h *Hub) LongWaits(cause Cause) int64 { return h.waits.counts[cause] }

// User reports on one user. It reports false if the user has no account here, but may still have its last wait then.
func (h *Hub) User(name string) (UserReport, bool) {
	r, u := UserReport{User: name}, h.users.byName[name]
	var last *Wait
	if u != nil {
		r, last = h.report(u), u.lastWait
	}
	for i := len(h.waits.recent) - 1; i >= 0 && last == nil; i-- {
		if w := h.waits.recent[i]; w.user == name {
			last = w
		}
	}
	if last != nil {
		r.Last = new(*last)
		r.Last.Ago = h.now() - last.ended
	}
	return r, u != nil
}

// Users reports on at most so many users: first those in a long wait, the longest first, and then those whose long
// waits have ended, the latest first. It passes over all groups.
func (h *Hub) Users(most int) (reports []UserReport) {
	type waiter struct {
		name  string
		since time.Duration
	}
	var waiters []waiter
	for _, g := range h.all {
		if since, what := longestWait(g); what != "" && h.now()-since >= longWait {
			waiters = append(waiters, waiter{g.user.name, since})
		}
	}
	slices.SortStableFunc(waiters, func(a, b waiter) int { return cmp.Compare(a.since, b.since) })
	for _, w := range slices.Backward(h.waits.recent) {
		waiters = append(waiters, waiter{name: w.user})
	}
	for i := 0; i < len(waiters) && len(reports) < most; i++ {
		if !slices.ContainsFunc(reports, func(r UserReport) bool { return r.User == waiters[i].name }) {
			r, _ := h.User(waiters[i].name)
			reports = append(reports, r)
		}
	}
	return reports
}

// longestWait returns the oldest of the group's present waits. What is empty if it has none.
func longestWait(g *Group) (since time.Duration, what string) {
	for i := 0; g.queries.count.unready > 0 && i < len(g.queries.all); i++ {
		if s := g.queries.all[i]; s.state.unready() && (what == "" || s.waits < since) {
			since, what = s.waits, waitsFor[s.state]
		}
	}
	if due, patch := patchWait(g); due != 0 && (what == "" || due < since) {
		return due, patch
	}
	return since, what
}

func (h *Hub) report(u *user) UserReport {
	u.recount()
	r := UserReport{User: u.name, Clients: len(u.groups), Memory: u.Memory, Bytes: u.bytes}
	r.Debt, r.Tasks = max(u.Debt(h.now()), u.upkeep.Debt(h.now())), u.Tasks()+u.upkeep.Tasks()
	for _, g := range u.groups {
		r.Queries, r.Waiting = r.Queries+len(g.queries.all), r.Waiting+g.queries.count.unready
		if since, what := longestWait(g); what != "" && (r.Now == nil || h.now()-since > r.Now.Took) {
			r.Now = h.waits.waitSince(g, since, what)
		}
	}
	return r
}
