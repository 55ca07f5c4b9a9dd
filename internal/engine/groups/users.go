package groups

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/engine/waits"
)

// user is what all groups of one user share.
type user struct {
	// A user has two accounts. The embedded one pays for opening queries, and retains the user's memory. Upkeep pays for repairs
	// and patches. So a user whose new query is costly still hears of each commit at once, even on a node that is full.
	sched.Account
	upkeep sched.Account
	// A third pays for the patch that ends a grace period, which is due at a time whatever else waits. Taking rows away
	// costs less than sending them did.
	drops    sched.Account
	dropping sched.Client

	name   string
	groups []*Group
	// bytes is the size of its queries, and of the rows that they need, counted for each group. It depends only on rows
	// that the user may read, so a refusal that follows from it says nothing about the others.
	bytes  int
	weight int  // the part of bytes that is the queries themselves
	absent bool // it is among users.absent
	// openings counts the messages that have opened queries. Withholds says that some query may be withheld.
	openings  uint32
	withholds bool
	// lastWait is its latest long wait, if any.
	lastWait *waits.Wait
}

func (u *user) isAsNew(now time.Duration) bool {
	return u.AsNew(now) && u.upkeep.AsNew(now) && u.drops.AsNew(now)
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
		us.byName[name], u.dropping.Account, u.drops.Prompt = u, &u.drops, true
		u.upkeep.Main = &u.Account
	}
	return u
}

func (us *users) leave(now time.Duration, u *user) {
	if len(u.groups) == 0 && !u.absent {
		u.absent, us.absent = true, append(us.absent, u)
	}
	for len(us.absent) > 0 && (len(us.absent[0].groups) > 0 || us.absent[0].isAsNew(now)) {
		first := us.absent[0]
		if first.absent, us.absent[0], us.absent = false, nil, us.absent[1:]; len(first.groups) == 0 {
			delete(us.byName, first.name)
		}
	}
}

// Memory returns the bytes that all views and queries retain.
func (h *Hub) Memory() int { return int(h.registry.Stats.Memory) + h.users.weight }

// freeMemory keeps the node and each user within their limits. It takes only from the user who retains most, so whoever
// fills the node loses nothing but their own queries.
func (h *Hub) freeMemory() {
	// Finding that user takes a pass over all groups, so it is done only when users have been charged for so much more.
	limits, charged := &h.config.Limits, &h.registry.Stats.Charged
	for (h.Memory() > limits.NodeBytes || *charged > h.searchAt) && len(h.all) > 0 {
		u := slices.MaxFunc(h.all, func(a, b *Group) int { return cmp.Compare(a.user.Memory, b.user.Memory) }).user
		switch {
		case h.Memory() > limits.NodeBytes:
			shares := shares{}
			u, burden := shares.heaviest(h.all, u)
			u.shed(burden/4, shares.of, errNoMemory)
		case u.Memory > limits.userMemory():
			u.shed(u.Memory/4, (*views.View).Size, errUserMemory)
		default:
			h.searchAt = *charged + int64(limits.userMemory()/16)
			return
		}
	}
}

// shares has the size of some views, each divided by the number of its users. A view's memory is charged to just one of them, but
// that user's leaving would free none of it.
type shares map[*views.View]int

func (ss shares) of(v *views.View) int {
	if _, known := ss[v]; !known {
		ss[v] = v.Size() / v.Users()
	}
	return ss[v]
}

// burden returns a user's memory without the shares of other users.
func (ss shares) burden(u *user) int {
	bytes, seen := u.Memory, map[*views.View]bool{}
	note := func(v *views.View) {
		if v.IsChargedTo(&u.Account) && !seen[v] {
			bytes, seen[v] = bytes-v.Size()+ss.of(v), true
		}
	}
	for _, g := range u.groups {
		for _, s := range g.queries.all {
			s.views(note)
			s.common.views(note)
		}
	}
	return bytes
}

// heaviest returns the user with the largest burden. It starts from the one who is charged most, since no user's burden is
// over that user's charge.
func (ss shares) heaviest(groups []*Group, first *user) (u *user, burden int) {
	u, burden = first, ss.burden(first)
	for _, g := range groups {
		if other := g.user; other.Memory > burden && other.groups[0] == g {
			if b := ss.burden(other); b > burden {
				u, burden = other, b
			}
		}
	}
	return u, burden
}

// shed ends the user's queries, at least one, until so many bytes are free. Those in their grace period go first, and then
// the largest. Taking a quarter at a time keeps the passes of freeMemory rare, and leaves the smaller queries of all but a tiny node.
func (u *user) shed(bytes int, sizeOf func(*views.View) int, reason error) {
	type victim struct {
		*subscription
		size int
	}
	var victims []victim
	for _, g := range u.groups {
		if g.schema.rehearsal != nil { // the group must then move without one, since nothing else would move it
			g.hub.migrator.endRehearsal(g)
			g.hub.migrator.moveSoon(g)
		}
		for _, s := range g.queries.all {
			v := victim{s, int(s.weight)}
			s.views(func(view *views.View) { v.size += sizeOf(view) })
			victims = append(victims, v)
		}
	}
	isOpen := func(v victim) int { return int(bit(v.expires == 0)) }
	slices.SortStableFunc(victims, func(a, b victim) int { return cmp.Or(isOpen(a)-isOpen(b), b.size-a.size) })
	target := u.Memory - bytes
	for ; len(victims) > 0; victims = victims[1:] {
		if v := victims[0]; v.expires != 0 {
			v.drop()
		} else {
			v.refuse(reason)
		}
		if u.Memory <= target {
			return
		}
	}
	for _, g := range u.groups { // the rest is retained by its rooms
		g.rooms.GiveUp()
	}
}
