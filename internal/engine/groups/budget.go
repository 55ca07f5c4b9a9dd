package groups

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/ivm/rows"
)

// usage is what one group counts against the limits of its user.
//
// Invariant: a user's bytes are the sum of the bytes and weights of its groups, and its weight that of their weights.
type usage struct {
	bytes   int // of the group's rows, as of its last audit or estimate
	weight  int // of its queries
	counted int // the sum of its subscriptions' bytes, which an audit makes its bytes if the user has room
	// redone is the work that its last audit spent on rows that had changed since the one before, if that audit was spent.
	redone time.Duration
	// overSince is when an audit first found that its rows would take the user over the limit, or 0 if the last one did not.
	overSince time.Duration
	// countsUnanswered says that some of the counted bytes may be those of queries that have not been answered.
	countsUnanswered bool
	uncounted        bool // some query has become ready since the last audit
	// estimated says that bytes is only an upper bound, and that counted and the subscriptions' bytes are out of date.
	estimated bool
	waived    bool // its bytes and weight stay 0
	// hadLargeView says that one of its views has had over half of the rows that a query may have.
	hadLargeView bool
}

// waiveCharges is for a group that only keeps views open for another, whose user must not pay for those twice. They still count
// as the user's memory.
func (g *Group) waiveCharges() {
	g.user.setBytes(g, 0)
	g.user.addWeight(g, -g.usage.weight)
	g.usage.waived = true
}

// retainsMuch reports whether the views of the group's user take more memory than its rows may. That depends on hidden rows, so it
// decides only when an audit is made, and not what that finds.
func (g *Group) retainsMuch() bool { return g.user.Memory > g.hub.config.Limits.UserBytes }

// rowOverhead is added to the size of each row that counts against a user's limit, so that tiny rows are not free.
const rowOverhead = 64

func countsFor(set rows.Set) int { return set.Bytes() + rowOverhead*set.Len() }

// audit checks a group's rows against the budgets, before a patch. That is done under the lock, so an audit stops when it has
// used up a slice, and the group's task queues again. The next audit finds the work that this one has done, but for the
// rows that have changed meanwhile. It has time for those besides its slice, or a group whose rows keep changing would never
// get a patch.
type audit struct {
	group        *Group
	cost, redone time.Duration
	postponed    bool // another of the user's groups may be about to make room
}

func (a *audit) spend(checks int) {
	cost := time.Duration(checks) * sched.CheckPrice
	a.cost += cost
	a.group.charge(a.group.patcher.sendClass(), cost)
}

func (a *audit) isSpent() bool { return a.cost >= sched.SliceTime+a.group.usage.redone }

// passes ends queries until the group is within the budgets, at the tick that cut returns for those that are left. It reports
// false if there is no such tick, or if the audit is spent or postponed. The group is then woken when it can go on.
func (a audit) passes(cut func() (views.Stamp, bool)) (at views.Stamp, ok bool) {
	g := a.group
	for at, ok = cut(); ok && !a.estimate(at.Tick) && (a.overBudget(at) || a.overLimit(at)); at, ok = cut() {
		if a.postponed {
			g.patcher.awaitSocket()
			return at, false
		}
		if a.spend(len(g.queries.all) + len(g.patcher.slots.ids)); a.isSpent() {
			g.usage.redone = a.redone
			g.enqueue(g.patcher.sendClass())
			return at, false
		}
	}
	g.usage.redone, g.usage.uncounted = 0, g.usage.uncounted && !ok
	return at, ok
}

// size returns the rows that a subscription needs at a tick, and their bytes. A row that is in both parts counts once,
// because how a query is split can depend on whether a hidden row mentions its user, and no refusal may tell that.
func (a *audit) size(s *subscription, tick int64) (count, bytes int) {
	return a.sizeOf(s, s.setsAt(tick))
}

func (a *audit) sizeOf(s *subscription, sets [2]rows.Set) (count, bytes int) {
	count, bytes = sets[0].Len()+sets[1].Len(), sets[0].Bytes()+sets[1].Bytes()
	if sets[0].Tables()&sets[1].Tables() == 0 {
		s.overlap.Release()
		s.overlap = nil
		return count, bytes
	}
	before, again := a.cost, s.overlap != nil
	if !again {
		s.overlap = new(rows.Overlap)
	}
	if a.spend(s.overlap.Update(sets[0], sets[1])); again {
		a.redone += a.cost - before
	}
	return count - s.overlap.Len, bytes - s.overlap.Bytes
}

// hasOverHalf reports whether a view has over half of the rows that a query may have.
func (h *Hub) hasOverHalf(set rows.Set) bool {
	env := &h.config.Views.Env
	return 2*set.Len() > env.MaxRows || 2*set.Bytes() > env.MaxBytes
}

// overBudget ends one query whose two parts together need too many rows at a tick, and reports whether there was one, or
// may still be one when the audit is spent. A view that is too large by itself has already failed.
func (a *audit) overBudget(at views.Stamp) bool {
	g, env := a.group, &a.group.hub.config.Views.Env
	g.usage.hadLargeView = g.usage.hadLargeView || g.patcher.slots.anyStale(g.hub.registry, at.Tick, g.hub.hasOverHalf)
	if !g.queries.mayAnswer() && !g.usage.hadLargeView {
		return false
	}
	for _, s := range g.queries.all {
		if s.parts[1].View == nil || s.complete && !g.usage.hadLargeView || !s.complete && !s.answerable(at.Tick) {
			continue
		}
		if a.isSpent() {
			return true
		}
		count, bytes := a.size(s, at.Tick)
		g.usage.hadLargeView = g.usage.hadLargeView || 2*count > env.MaxRows || 2*bytes > env.MaxBytes
		if count > env.MaxRows || bytes > env.MaxBytes {
			s.refuse(env.OverBudget())
			return true
		}
	}
	return false
}

func (u *user) setBytes(g *Group, bytes int) {
	if !g.usage.waived {
		u.bytes += bytes - g.usage.bytes
		g.usage.bytes = bytes
	}
}

func (u *user) addWeight(g *Group, more int) {
	u.bytes, u.weight, g.usage.weight = u.bytes+more, u.weight+more, g.usage.weight+more
}

// overLimit counts the rows that a patch at a tick would leave the client with. If its user would then have too much,
// overLimit ends one query and reports true. It also does when the audit is spent or postponed.
func (a *audit) overLimit(at views.Stamp) bool {
	g := a.group
	if a.recount(); !a.count(at.Tick) {
		return true
	}
	if more := g.usage.counted - g.usage.bytes; (more > 0 || g.queries.mayAnswer()) && !g.usage.waived && g.user.exceeds(g.hub, more) {
		if a.postponed = g.awaitsRoom(more); a.postponed {
			return true
		} else if g.user.exceeds(g.hub, more) {
			return a.makeRoom(at.Tick)
		}
	}
	g.user.setBytes(g, g.usage.counted)
	g.usage.overSince = 0
	return false
}

// withheldMemory is what a user's views may take while some of its queries wait for their turn.
func (l Limits) withheldMemory() int { return max(3*l.UserBytes, 1<<20) }

// makeRoom ends a query of a user who has no room for all of the group's, and otherwise withholds some. It reports as overLimit does.
func (a *audit) makeRoom(tick int64) bool {
	g := a.group
	if len(g.queries.closed) > 0 {
		g.queries.closed[0].drop()
		return true
	}
	loser, undecided := a.loser()
	switch {
	case loser != nil:
	case !undecided: // the excess was only in charges that are out of date
		g.user.setBytes(g, g.usage.counted)
		g.usage.overSince = 0
		return false
	case !a.withhold(tick):
		loser = slices.MaxFunc(g.queries.all, func(x, y *subscription) int { return x.bytes - y.bytes })
	default:
		g.usage.overSince = 0
		i := slices.IndexFunc(g.queries.all, func(s *subscription) bool { return s.withheld })
		if i >= 0 && g.user.Memory > g.hub.config.Limits.withheldMemory() {
			g.queries.all[i].refuse(errWithheldMemory) // its client tries again
			return true
		}
		a.postponed = i >= 0 && g.state == loading // a first patch answers every query
		return a.postponed
	}
	if loser.group != g {
		g.user.forgetRows(loser)
	}
	loser.refuse(userHasTooMuch(g.hub.config.Limits.UserBytes))
	return true
}

// awaitsRoom reports whether a group that needs more bytes than its user has left is to wait for the patches of the user's other
// groups. The same commit may take rows from those, and a refusal is final. No grace period is kept by waiting.
func (g *Group) awaitsRoom(more int) bool {
	const longestWait = 2 * time.Second
	u, h := g.user, g.hub
	if u.dropClosedOfOthers(g, more); u.bytes+more <= h.config.Limits.UserBytes || len(g.queries.closed) > 0 {
		return false
	}
	g.usage.overSince = cmp.Or(g.usage.overSince, h.now(), 1)
	return h.now()-g.usage.overSince < longestWait && slices.ContainsFunc(u.groups, func(other *Group) bool {
		return other.usage.overSince == 0 && len(other.patcher.slots.stale(h.registry, nil)) > 0
	})
}

// count brings the bytes of each subscription to a tick. It reports false if the audit is spent before that.
func (a *audit) count(tick int64) bool {
	g := a.group
	changed := g.queries.all
	if g.usage.countsUnanswered = g.usage.countsUnanswered || g.queries.mayAnswer(); !g.usage.countsUnanswered {
		changed = make([]*subscription, 0, 32)
		for _, i := range g.patcher.slots.stale(g.hub.registry, make([]int, 0, 32)) {
			if of := g.patcher.slots.owners[i]; of != noOwner && of != ofSession {
				changed = append(changed, g.queries.find(of.id()))
			}
		}
	}
	for _, s := range changed {
		switch {
		case !s.complete && !s.answerable(tick):
			s.setBytes(0)
		case a.isSpent():
			return false
		default:
			s.withheld = false
			count, bytes := a.size(s, tick)
			s.setBytes(bytes + rowOverhead*count)
		}
	}
	return true
}

// dropClosedOfOthers cuts short the grace periods of the user's other groups, until it may have so many more bytes.
func (u *user) dropClosedOfOthers(g *Group, more int) {
	limit := g.hub.config.Limits.UserBytes
	for i := 0; u.bytes+more > limit && g.state != rehearsing && i < len(u.groups); i++ {
		for other := u.groups[i]; other != g && len(other.queries.closed) > 0 && u.bytes+more > limit; {
			u.dropOldest(other)
		}
	}
}

// takeFromHeaviest ends the largest query of the user's client whose queries weigh most, if those weigh over twice as much as this one's.
func (u *user) takeFromHeaviest(g *Group, reason error) bool {
	other := slices.MaxFunc(u.groups, func(a, b *Group) int { return a.usage.weight - b.usage.weight })
	if g.state == rehearsing || other.usage.weight <= 2*g.usage.weight || len(other.queries.all) == 0 {
		return false
	}
	largest := slices.MaxFunc(other.queries.all, func(a, b *subscription) int { return int(a.weight - b.weight) })
	if u.forgetRows(largest); largest.expires != 0 {
		largest.drop()
	} else {
		largest.refuse(reason)
	}
	return true
}

// dropOldest cuts the oldest grace period short.
func (u *user) dropOldest(g *Group) {
	u.forgetRows(g.queries.closed[0])
	g.queries.closed[0].drop()
}

// forgetRows frees the bytes of a subscription that is about to end, without waiting for the group's next patch.
func (u *user) forgetRows(ending *subscription) {
	g := ending.group
	u.setBytes(g, min(g.usage.bytes, g.usage.counted-ending.bytes))
}

// mayWeigh reports whether the user's queries, apart from their rows, weigh no more than a limit, or can be made to. Grace periods
// are cut short first, but for that of a needy subscription.
func (u *user) mayWeigh(g *Group, most int, needy *subscription) bool {
	cutShort := func(of *Group) {
		for closed := &of.queries.closed; u.weight > most && len(*closed) > 0 && (*closed)[0] != needy; {
			u.dropOldest(of)
		}
	}
	if u.weight > most {
		u.recount()
	}
	cutShort(g)
	for i := 0; u.weight > most && i < len(u.groups); i++ {
		cutShort(u.groups[i])
	}
	for u.weight > most && u.takeFromHeaviest(g, queriesWeighTooMuch(g.hub.config.Limits.mostWeight())) {
	}
	return u.weight <= most
}
