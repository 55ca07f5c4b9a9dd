package hub

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/protocol"
)

// Stats counts what a Hub has done.
type Stats struct {
	Groups, Queries int64 // now
	Waiting         int64 // queries that do not have all their views, now

	Patches, PatchBytes int64
	PatchesInPlace      int64 // of the patches: those that only ended queries, because the group could not advance
	Puts, Deletes       int64
	Resumes, Resets     int64
	Records             int64

	Refusals                           int64
	OverBudget, Overloaded, BadQueries int64 // of the refusals; the rest are internal errors

	Rehearsals, UnrehearsedMoves int64 // after migrations
}

func (s *Stats) countPatch(p *protocol.Patch, bytes int) {
	s.Patches, s.PatchBytes = s.Patches+1, s.PatchBytes+int64(bytes)
	s.Puts, s.Deletes = s.Puts+int64(p.PutCount), s.Deletes+int64(p.DeleteCount)
	s.Resets += bit(p.First && p.Reset && p.FromStep > 0)
	s.Resumes += bit(p.First && !p.Reset)
}

func (s *Stats) countRefusal(code protocol.Code) {
	switch s.Refusals++; code {
	case protocol.OverBudget:
		s.OverBudget++
	case protocol.Overloaded:
		s.Overloaded++
	case protocol.Internal:
	default:
		s.BadQueries++
	}
}

func bit(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

// UserReport answers the question "why does this user wait?".
type UserReport struct {
	User    string `json:"user"`
	Clients int    `json:"clients"`
	Queries int    `json:"queries"`
	// Memory is the bytes that the node holds for the user. Bytes is what counts against budget.user_mib.
	Memory int `json:"memory"`
	Bytes  int `json:"bytes"`
	// Debt is for how long the user's tasks will still come after those of users who have kept to their share.
	Debt time.Duration `json:"debt"`
	// Tasks is how many of its tasks wait for a core.
	Tasks int `json:"tasks"`
	// Waiting is how many of its queries have no answer yet, or are being opened again.
	Waiting int `json:"waiting"`
	// Waited is for how long the one that has waited longest has done so, and For says what it waits for.
	Waited time.Duration `json:"waited"`
	For    string        `json:"for,omitempty"`
}

// User reports on one user. It reports false if the node does not know the user.
func (h *Hub) User(name string) (UserReport, bool) {
	if u := h.users.byName[name]; u != nil {
		return h.report(u), true
	}
	return UserReport{User: name}, false
}

// Users reports on the users that wait or are far over their share: at most so many, those that have waited longest first.
func (h *Hub) Users(most int) (reports []UserReport) {
	seen := map[*user]bool{}
	for _, g := range h.all {
		if (g.count.unready > 0 || g.timing.heldSince != 0 || g.user.Heavy(h.now())) && !seen[g.user] {
			seen[g.user], reports = true, append(reports, h.report(g.user))
		}
	}
	slices.SortStableFunc(reports, func(a, b UserReport) int {
		return cmp.Or(cmp.Compare(b.Waited, a.Waited), cmp.Compare(b.Debt, a.Debt))
	})
	return reports[:min(len(reports), most)]
}

func (h *Hub) report(u *user) UserReport {
	now := h.now()
	r := UserReport{User: u.name, Clients: len(u.groups), Memory: u.Memory, Bytes: u.bytes, Debt: u.Debt(now), Tasks: u.Tasks()}
	note := func(since time.Duration, what string) {
		if now-since >= r.Waited {
			r.Waited, r.For = now-since, what
		}
	}
	for _, g := range u.groups {
		r.Queries, r.Waiting = r.Queries+len(g.subscriptions), r.Waiting+g.count.unready
		if g.timing.heldSince != 0 {
			note(g.timing.heldSince, "a view to be repaired")
		}
		for i := 0; g.count.unready > 0 && i < len(g.subscriptions); i++ {
			if s := g.subscriptions[i]; s.state.unready() {
				note(s.waits, waitsFor[s.state])
			}
		}
	}
	return r
}

var waitsFor = [...]string{
	compiling: "a query to be compiled",
	gating:    "the subqueries of its read rules to be answered",
	choosing:  "a query to be compiled",
	watching:  "a query's rows to be read",
	hydrating: "a query's rows to be read",
}
