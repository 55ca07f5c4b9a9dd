package groups

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/waits"
)

// This file finds out what each group waits for, and tells package waits.

const (
	forRepair = "a view to be repaired"
	forPatch  = "a patch to be sent"
)

var waitsFor = [...]string{
	compiling: "a query to be compiled",
	zoning:    "the rules of a time zone, from Postgres",
	gating:    "the subqueries of its read rules to be answered",
	choosing:  "a query to be compiled",
	watching:  "a query's rows to be read",
	hydrating: "a query's rows to be read",
}

// waitSince describes a wait of the group that has lasted from a time until now.
func (g *Group) waitSince(since time.Duration, what string) *waits.Wait {
	now, cause := g.hub.now(), waits.SharedWork
	if what == forPatch && g.patcher.timer.socketWasBusy {
		cause = waits.SlowConnection
	} else if g.user.Heavy(now) || g.user.upkeep.Heavy(now) {
		cause = waits.OwnWork
	}
	return g.hub.waits.Describe(g.user.name, what, cause, since, now)
}

// patchWait returns since when a connected client has been due a patch, or 0, and what that patch waits for.
func patchWait(g *Group) (since time.Duration, what string) {
	if g.state != live {
		return 0, ""
	}
	return g.patcher.timer.wait(g.hub.now())
}

// endPatchWait is called when the group's patch has its turn.
func (g *Group) endPatchWait() {
	if t, now := &g.patcher.timer, g.hub.now(); g.state == live && t.oldest != 0 {
		g.hub.Times.Begun(t.burst, now-t.due, now-t.oldest)
	}
	if since, what := patchWait(g); since != 0 {
		g.endWait(since, what, false)
	}
}

// endWait remembers a wait that ends now, if it was long or ends in a refusal.
func (g *Group) endWait(since time.Duration, what string, refused bool) {
	if g.hub.now()-since < waits.Long && !refused || g.patcher.socket == nil { // a rehearsal has no client to keep waiting
		return
	}
	w := g.waitSince(since, what)
	w.Refused = refused
	g.user.lastWait = g.hub.waits.Add(w, g.user.lastWait)
}

// LongWaits returns how many long waits have had a cause.
func (h *Hub) LongWaits(cause waits.Cause) int64 { return h.waits.Count(cause) }

// User reports on one user. It reports false if the user has no account here, but may still have its last wait then.
func (h *Hub) User(name string) (waits.UserReport, bool) {
	r, u := waits.UserReport{User: name}, h.users.byName[name]
	var last *waits.Wait
	if u != nil {
		r, last = h.report(u), u.lastWait
	}
	for user, w := range h.waits.Users() {
		if last == nil && user == name {
			last = w
		}
	}
	r.Last = last.SeenAt(h.now())
	return r, u != nil
}

// Users reports on at most so many users: first those in a long wait, the longest first, and then those whose long
// waits have ended, the latest first. It passes over all groups.
func (h *Hub) Users(most int) (reports []waits.UserReport) {
	type waiter struct {
		name  string
		since time.Duration
	}
	var waiters []waiter
	for _, g := range h.all {
		if since, what := longestWait(g); what != "" && h.now()-since >= waits.Long {
			waiters = append(waiters, waiter{g.user.name, since})
		}
	}
	slices.SortStableFunc(waiters, func(a, b waiter) int { return cmp.Compare(a.since, b.since) })
	for user := range h.waits.Users() {
		waiters = append(waiters, waiter{name: user})
	}
	for i := 0; i < len(waiters) && len(reports) < most; i++ {
		if !slices.ContainsFunc(reports, func(r waits.UserReport) bool { return r.User == waiters[i].name }) {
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

func (h *Hub) report(u *user) waits.UserReport {
	u.recount()
	r := waits.UserReport{User: u.name, Clients: len(u.groups), Memory: u.Memory, Bytes: u.bytes}
	r.Debt, r.Tasks = max(u.Debt(h.now()), u.upkeep.Debt(h.now())), u.Tasks()+u.upkeep.Tasks()
	for _, g := range u.groups {
		r.Queries, r.Waiting = r.Queries+len(g.queries.all), r.Waiting+g.queries.count.unready
		if since, what := longestWait(g); what != "" && (r.Now == nil || h.now()-since > r.Now.Took) {
			r.Now = g.waitSince(since, what)
		}
	}
	return r
}
