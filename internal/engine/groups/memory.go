package groups

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/engine/views"
)

// Memory returns the bytes that all views and queries retain.
func (h *Hub) Memory() int { return int(h.registry.Stats.Memory) + h.users.weight }

// freeMemory keeps the node and each user within their limits. It takes only from the users who retain most, so whoever
// fills the node loses nothing but their own queries.
func (h *Hub) freeMemory() {
	// Finding those users takes a pass over all groups, so it is done only when users have been charged for so much
	// more.
	limits, charged := &h.config.Limits, &h.registry.Stats.Charged
	for (h.Memory() > limits.NodeBytes || *charged > h.searchAt) && len(h.all) > 0 {
		u := slices.MaxFunc(h.all, func(a, b *Group) int { return cmp.Compare(a.user.Memory, b.user.Memory) }).user
		switch {
		case h.Memory() > limits.NodeBytes:
			newCull(h).run(u)
		case u.Memory > limits.userMemory():
			u.shed(u.Memory/4, (*views.View).Size, errUserMemory)
		default:
			h.searchAt = *charged + int64(limits.userMemory()/16)
			return
		}
	}
}

// cull is one pass over a full node. It takes a quarter from the user with the largest burden, and from each who has
// more than that one is left with, until there is some room. So passes are few, however many users hold about the same.
//
// A user's burden is its queries, and its share of each of their views.
type cull struct {
	hub     *Hub
	shares  map[*views.View]int
	burdens map[*user]int        // as they were before the user lost anything
	taken   map[*views.View]bool // from their sharers
	losers  map[*user]bool       // of a view that they shared
	least   int                  // the burden from which a user is among the heaviest
}

func newCull(h *Hub) *cull {
	return &cull{hub: h, shares: map[*views.View]int{}, burdens: map[*user]int{}, taken: map[*views.View]bool{},
		losers: map[*user]bool{}}
}

// run starts from the user who is charged most. A view's memory is charged to just one of its users, so each view is
// part of the burden of somebody whose charge is at least that share. Its other users are looked at only if that one
// loses it.
func (c *cull) run(first *user) {
	heavy, most := []*user{first}, c.burden(first)
	for _, g := range c.hub.all {
		if u := g.user; u != first && u.Memory > most-most/4 && u.groups[0] == g {
			heavy, most = append(heavy, u), max(most, c.burden(u))
		}
	}
	slices.SortStableFunc(heavy, func(a, b *user) int { return c.burdens[b] - c.burdens[a] })
	c.least = most - most/4
	for i, u := range heavy {
		if i > 0 && (c.hasRoom() || c.burdens[u] < c.least) {
			return
		} else if c.losers[u] {
			continue
		}
		for _, v := range u.shed(c.burdens[u]/4, c.share, errNoMemory) {
			c.takeFromSharers(v)
		}
	}
}

// hasRoom leaves a margin, since the next pass would otherwise be due at once.
func (c *cull) hasRoom() bool {
	limit := c.hub.config.Limits.NodeBytes
	return c.hub.Memory() <= limit-limit/64
}

func (c *cull) share(v *views.View) int {
	if _, known := c.shares[v]; !known {
		c.shares[v] = v.Size() / v.Users()
	}
	return c.shares[v]
}

func (c *cull) burden(u *user) int {
	bytes, known := c.burdens[u]
	if known {
		return bytes
	}
	bytes = u.Memory
	var seen map[*views.View]bool
	note := func(v *views.View) {
		if !v.IsShared() || seen[v] {
			return
		} else if seen == nil {
			seen = map[*views.View]bool{}
		}
		if seen[v], bytes = true, bytes+c.share(v); v.IsChargedTo(&u.Account) {
			bytes -= v.Size()
		}
	}
	for _, g := range u.groups {
		for _, s := range g.queries.all {
			s.views(note)
			s.common.views(note)
		}
	}
	c.burdens[u] = bytes
	return bytes
}

// takeFromSharers follows one user's loss of a view that others have too. That has freed none of it, so the others who
// are among the heaviest lose the same view, and not each another.
func (c *cull) takeFromSharers(v *views.View) {
	if c.taken[v] {
		return
	}
	c.taken[v] = true
	for _, subscriber := range v.Audience() {
		g, isGroup := subscriber.(*Group)
		if c.hasRoom() {
			return
		} else if !isGroup || g.state == rehearsing || c.burden(g.user) < c.least {
			continue
		}
		for _, s := range slices.Backward(slices.Clone(g.queries.all)) {
			if s.parts[0].View == v || s.parts[1].View == v {
				s.giveUp(errNoMemory)
				c.losers[g.user] = true
			}
		}
	}
}

// giveUp ends a subscription for the sake of its memory.
func (s *subscription) giveUp(reason error) {
	if s.expires != 0 {
		s.drop()
	} else {
		s.refuse(reason)
	}
}

// shed ends the user's queries, at least one, until so many bytes are free. Those in their grace period go first, and
// then the largest. Taking a quarter at a time keeps the passes of freeMemory rare, and leaves the smaller queries of
// all but a tiny node. It returns the shared views that are larger than half of what their queries weighed.
func (u *user) shed(bytes int, sizeOf func(*views.View) int, reason error) (shared []*views.View) {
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
	for _, v := range victims {
		for _, part := range v.parts { // and no gate, which all of a user's queries may have
			if part.View != nil && part.IsShared() && v.expires == 0 && 2*part.Size() > v.size {
				shared = append(shared, part.View)
			}
		}
		v.giveUp(reason)
		if bytes -= v.size; u.Memory <= target || bytes <= 0 && len(shared) > 0 {
			return shared
		}
	}
	for _, g := range u.groups { // the rest is retained by its rooms
		g.rooms.GiveUp()
	}
	return shared
}
