package groups

import (
	"cmp"
	"slices"
)

// Which of a user's new queries is ready first depends on hidden rows, and must not decide which is over the user's budget.
// So they have their turns in the order of opening, on all the user's clients, and the smallest first among those that were
// opened together. A query that fits for now is answered before those of earlier openings, and is taken back if one of them needs
// the room. None is taken back for one of its own opening, and none is refused before its turn.

// claim is what an open query asks of its user's budget.
type claim struct {
	*subscription
	size  int
	known bool // or else it is not ready, and size is 0
}

// claims returns those of the user's open queries, in their turns. The user's bytes must be exact.
func (a *audit) claims() (all []claim) {
	registry := a.group.hub.registry
	for _, g := range a.group.user.groups {
		for i := 0; i < len(g.queries.all) && !g.usage.waived; i++ {
			s := g.queries.all[i]
			if s.expires != 0 || s.state == dormant {
				continue
			}
			c := claim{subscription: s, size: s.bytes + int(s.weight), known: s.complete || s.bytes > 0}
			if span := registry.Span(0); !c.known && s.state == ready {
				s.views(span.Narrow)
				if at, ok := registry.Whole(span); ok {
					count, bytes := a.size(s, at.Tick)
					c.size, c.known = bytes+rowOverhead*count+int(s.weight), true
				}
			}
			if !c.known {
				c.size = 0
			}
			all = append(all, c)
		}
	}
	a.spend(len(all))
	slices.SortStableFunc(all, func(x, y claim) int { return cmp.Or(cmp.Compare(x.opening, y.opening), x.size-y.size) })
	return all
}

// loser returns the first query that must end for the user to stay within its limit. Without one, undecided says that this depends
// on a query that is not ready.
//
// The turns before that of the first unanswered query are over. If those queries have outgrown the limit, the largest loses.
func (a *audit) loser() (_ *subscription, undecided bool) {
	claims, limit := a.claims(), a.group.hub.config.Limits.UserBytes
	turn := slices.IndexFunc(claims, func(c claim) bool { return !c.complete })
	if turn < 0 {
		turn = len(claims)
	}
	for turn > 0 && turn < len(claims) && claims[turn-1].opening == claims[turn].opening {
		turn--
	}
	k := kept{of: map[*Group]int{}}
	for _, c := range claims[:turn] {
		k.add(c)
	}
	if k.total > limit {
		return cmp.Or(k.ofGreedier(a.group, 0), k.largest(a.group), k.largest(k.fullest())), false
	}
	for i, c := range claims[turn:] {
		if undecided && c.opening != claims[turn+i-1].opening {
			break
		}
		if undecided = undecided || !c.known; k.total+c.size <= limit {
			k.add(c)
		} else if other := k.ofGreedier(c.group, c.size); other == nil {
			return c.subscription, false // even if others of its opening are not ready, since those can only take room
		} else if !undecided {
			return other, false
		}
	}
	return nil, undecided
}

// kept is the claims that have had their turns.
type kept struct {
	claims []claim
	of     map[*Group]int
	total  int
}

func (k *kept) add(c claim) {
	k.claims, k.total = append(k.claims, c), k.total+c.size
	k.of[c.group] += c.size
}

func (k *kept) fullest() *Group {
	return slices.MaxFunc(k.claims, func(x, y claim) int { return k.of[x.group] - k.of[y.group] }).group
}

func (k *kept) largest(g *Group) *subscription {
	var best claim
	for _, c := range k.claims {
		if c.group == g && c.size > best.size {
			best = c
		}
	}
	return best.subscription
}

// ofGreedier returns the largest query of the user's fullest client, if that client has over twice what this one would have
// with so much more. So a tab that fills its user's limit does not lock out the other devices.
func (k *kept) ofGreedier(g *Group, more int) *subscription {
	if len(k.claims) == 0 || k.of[k.fullest()] <= 2*(k.of[g]+more) {
		return nil
	}
	return k.largest(k.fullest())
}

// withhold leaves unanswered those of the group's new queries for which the user has no room just now. It reports false if
// the answered ones have none either.
func (a *audit) withhold(tick int64) bool {
	g := a.group
	var fresh []*subscription
	bytes := g.usage.counted
	for _, s := range g.queries.all {
		if s.answerable(tick) {
			fresh, bytes = append(fresh, s), bytes-s.bytes
		}
	}
	most := max(g.usage.bytes+g.user.left(g.hub), 0)
	if bytes > max(most, g.usage.bytes) {
		return false
	}
	for _, s := range fresh {
		if s.withheld = bytes+s.bytes > most; s.withheld {
			g.user.withholds = true
		} else {
			bytes += s.bytes
		}
	}
	g.user.setBytes(g, bytes)
	return true
}

// markUncertain notes which queries others of their openings could still push out, and so must wait. Only smaller ones can, so a
// query is certain if there is room for each of those that have no size yet to be as large as itself.
func (a *audit) markUncertain(tick int64) {
	g, unknown := a.group, map[uint32]int{}
	for _, s := range g.queries.all {
		if !s.complete && s.expires == 0 && s.state != dormant && !s.answerable(tick) {
			unknown[s.opening]++
		}
	}
	for _, s := range g.queries.all {
		if s.uncertain = false; len(unknown) > 0 && s.answerable(tick) && unknown[s.opening] > 0 {
			count, bytes := a.size(s, tick)
			s.uncertain = unknown[s.opening]*(bytes+rowOverhead*count+int(s.weight)) > g.user.left(g.hub)
		}
	}
}

// reviewWithheld is called when a query has become ready or has ended, which may decide the turn of one that was withheld.
func (u *user) reviewWithheld() {
	if !u.withholds {
		return
	}
	u.withholds = false
	for _, g := range u.groups {
		for _, s := range g.queries.all {
			if s.withheld {
				s.withheld, g.usage.uncounted = false, true
				g.patcher.sendSoon()
			}
		}
	}
}

// left returns how many more bytes the user may have.
func (u *user) left(h *Hub) int { return h.config.Limits.UserBytes - u.bytes }
