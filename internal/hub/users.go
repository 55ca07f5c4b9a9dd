package hub

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/registry"
	"github.com/levada-sync/levada/internal/sched"
)

// user is what all groups of one user share.
type user struct {
	sched.Account
	name   string
	groups []*Group
	// bytes is the size of its queries, and of the rows that they need, counted for each group. It depends only on rows
	// that the user may read, so a refusal that follows from it says nothing about the others.
	bytes  int
	weight int  // the part of bytes that is the queries themselves
	absent bool // it is among users.absent
	// lastWait is its latest long wait, if any.
	lastWait *Wait
}

// users is everybody who has a group, or had one so lately that leaving and coming back could escape a debt.
type users struct {
	byName map[string]*user
	absent []*user // in the order in which they left; some have come back
	weight int     // of all queries
}

func (us *users) join(name string) *user {
	u := us.byName[name]
	if u == nil {
		if u = (&user{name: name}); us.byName == nil {
			us.byName = map[string]*user{}
		}
		us.byName[name] = u
	}
	return u
}

func (us *users) leave(now time.Duration, u *user) {
	if len(u.groups) == 0 && !u.absent {
		u.absent, us.absent = true, append(us.absent, u)
	}
	for len(us.absent) > 0 && (len(us.absent[0].groups) > 0 || us.absent[0].AsNew(now)) {
		first := us.absent[0]
		if first.absent, us.absent[0], us.absent = false, nil, us.absent[1:]; len(first.groups) == 0 {
			delete(us.byName, first.name)
		}
	}
}

// rowOverhead is added to the size of each row that counts against a user's limit, so that tiny rows are not free.
const rowOverhead = 64

// audit checks a group's rows against the budgets, before a patch. That holds the lock, so an audit stops when it has
// used up a slice, and the group's task queues again. The next audit finds the work that this one has done.
type audit struct {
	*Group
	cost time.Duration
}

func (a *audit) spend(checks int) {
	cost := time.Duration(checks) * sched.CheckPrice
	a.cost += cost
	a.hub.queue.Charge(a.Account(), a.sendClass(), cost)
}

func (a *audit) isSpent() bool { return a.cost >= sched.SliceTime }

// size returns the rows that a subscription needs at a tick, and their bytes. A row that is in both parts counts once,
// because how a query is split can depend on whether a hidden row mentions its user, and no refusal may tell that.
func (a *audit) size(s *subscription, tick int64) (count, bytes int) {
	var sets [2]*rows.Set
	for i, u := range s.parts {
		if u.View != nil {
			sets[i], _ = u.Rows(tick)
			count, bytes = count+sets[i].Len(), bytes+sets[i].Bytes()
		}
	}
	if sets[0].Tables()&sets[1].Tables() == 0 {
		s.overlap = nil
		return count, bytes
	}
	if s.overlap == nil {
		s.overlap = new(rows.Overlap)
	}
	a.spend(s.overlap.Update(sets[0], sets[1]))
	return count - s.overlap.Len, bytes - s.overlap.Bytes
}

// overBudget ends one query whose two parts together need too many rows at a tick, and reports whether there was one, or
// may still be one when the audit is spent. A view that is too large by itself has already ended its run.
func (a *audit) overBudget(at registry.Stamp) bool {
	g, env := a.Group, &a.hub.config.Views.Env
	hasOverHalf := func(s slot) bool {
		if s.view == nil || !s.fresh && s.progress.Unchanged(g.taken) {
			return false
		}
		set, _ := s.view.Rows(at.Tick)
		return 2*set.Len() > env.MaxRows || 2*set.Bytes() > env.MaxBytes
	}
	g.hadLargeView = g.hadLargeView || slices.ContainsFunc(g.slots, hasOverHalf)
	if g.count.unanswered == g.count.unready && !g.hadLargeView {
		return false
	}
	for _, s := range g.subscriptions {
		if s.parts[1].View == nil || s.complete && !g.hadLargeView || !s.complete && !s.answerable(at.Tick) {
			continue
		}
		if a.isSpent() {
			return true
		}
		count, bytes := a.size(s, at.Tick)
		g.hadLargeView = g.hadLargeView || 2*count > env.MaxRows || 2*bytes > env.MaxBytes
		if count > env.MaxRows || bytes > env.MaxBytes {
			s.refuse(env.OverBudget())
			return true
		}
	}
	return false
}

func (g *Group) setBytes(bytes int) {
	g.user.bytes += bytes - g.bytes
	g.bytes = bytes
}

// overLimit counts the rows that a patch at a tick would leave the client with. If its user would then hold too much,
// overLimit ends one query and reports true. It also does when the audit is spent.
func (a *audit) overLimit(at registry.Stamp) bool {
	g := a.Group
	// Adding up costs a look at every view's rows, so it is done only when queries come or go, and now and then besides.
	const patchesBetweenCounts = 16
	if g.count.unanswered == g.count.unready && len(g.news.endings) == 0 && g.replica.position.Step%patchesBetweenCounts != 0 {
		return false
	}
	total, culprit, culpritBytes := 0, (*subscription)(nil), 0
	for _, s := range g.subscriptions {
		if !s.complete && !s.answerable(at.Tick) {
			continue
		}
		if a.isSpent() {
			return true
		}
		count, bytes := a.size(s, at.Tick)
		bytes += rowOverhead * count
		// A new query is refused rather than one that the client already has, and a large one rather than a small one.
		if total += bytes; bytes > 0 && (culprit == nil || culprit.complete && !s.complete ||
			culprit.complete == s.complete && bytes > culpritBytes) {
			culprit, culpritBytes = s, bytes
		}
	}
	closed := len(g.closed)
	if total > g.bytes {
		if err := g.makeRoom(total-g.bytes, culprit); len(g.closed) < closed {
			return true
		} else if err != nil {
			culprit.refuse(err)
			return true
		}
	}
	g.setBytes(total)
	return false
}

// makeRoom returns an error unless the user may hold so many more bytes for a subscription. If it may not, but the group
// has another query in its grace period, that is dropped first. So are those of the user's other groups.
func (g *Group) makeRoom(more int, needy *subscription) error {
	limit := g.hub.config.Limits.UserBytes
	for i := 0; g.user.bytes+more > limit && g.state != rehearsing && i < len(g.user.groups); i++ {
		for other := g.user.groups[i]; other != g && len(other.closed) > 0 && g.user.bytes+more > limit; {
			other.dropOldest()
		}
	}
	if g.user.bytes+more <= limit {
		return nil
	}
	if i := slices.IndexFunc(g.closed, func(s *subscription) bool { return s != needy }); i >= 0 {
		g.closed[i].drop()
		return nil
	}
	return userHoldsTooMuch(limit)
}

// dropOldest cuts the oldest grace period short, and frees its rows' bytes without waiting for the group's next patch.
func (g *Group) dropOldest() {
	bytes := g.bytes
	for _, s := range g.slots {
		if s.of == g.closed[0] {
			bytes -= s.sent.Bytes() + rowOverhead*s.sent.Len()
		}
	}
	g.setBytes(max(bytes, 0))
	g.closed[0].drop()
}

// Memory returns the bytes that all views and queries hold.
func (h *Hub) Memory() int { return int(h.views.Stats.Memory) + h.users.weight }

// freeMemory keeps the node within its limit. It takes only from the user who holds most, so whoever fills the node
// loses nothing but their own queries. Those in their grace period go first, and then the largest.
func (h *Hub) freeMemory() {
	for h.Memory() > h.config.Limits.NodeBytes && len(h.all) > 0 {
		u := slices.MaxFunc(h.all, func(a, b *Group) int { return cmp.Compare(a.user.Memory, b.user.Memory) }).user
		type victim struct {
			*subscription
			size int
		}
		var victims []victim
		for _, g := range u.groups {
			if g.rehearsal != nil { // the group must then move without one, since nothing else would move it
				g.endRehearsal()
				g.moveSoon()
			}
			for _, s := range g.subscriptions {
				v := victim{s, s.weight}
				s.views(func(view *registry.View) { v.size += view.Size() })
				victims = append(victims, v)
			}
		}
		isOpen := func(v victim) int { return int(bit(v.expires == 0)) }
		slices.SortStableFunc(victims, func(a, b victim) int { return cmp.Or(isOpen(a)-isOpen(b), b.size-a.size) })
		// Taking a quarter at a time keeps these passes rare, and leaves the smaller queries of all but a tiny node.
		for target := u.Memory - u.Memory/4; len(victims) > 0; victims = victims[1:] {
			if v := victims[0]; v.expires != 0 {
				v.drop()
			} else {
				v.refuse(errNoMemory)
			}
			if u.Memory <= target {
				break
			}
		}
	}
}
