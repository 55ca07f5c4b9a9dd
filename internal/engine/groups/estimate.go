package groups

import (
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/ivm/rows"
)

// Most users are far from their limits, and to count each of their queries' rows before each patch would be half of the
// work under the lock. So their groups only add up the sizes of their sets, which is an upper bound.
//
// That bound depends on how queries are split, and so on hidden rows. Nothing is refused or dropped because of it: all
// of a user's estimates are made exact before any limit is applied.

// estimatedShare is the part of a user's limit up to which its groups are estimated. It bounds the work of a recount.
const estimatedShare = 16

// estimate reports whether a patch at a tick would leave the user far from every limit, and if so charges for it.
func (a *audit) estimate(tick int64) bool {
	g, h, ss := a.group, a.group.hub, &a.group.patcher.slots
	if g.usage.waived || g.usage.hadLargeView {
		return false
	}
	size, large := ss.size, false
	add := func(v *views.View) {
		set, _ := v.Rows(tick)
		size, large = size+countsFor(set), large || h.hasOverHalf(set)
	}
	for _, i := range ss.stale(h.registry, make([]int, 0, 32)) {
		if size -= countsFor(ss.sent[i]); ss.ids[i] != 0 {
			add(h.registry.View(ss.ids[i]))
		}
	}
	for i := 0; g.queries.mayAnswer() && i < len(g.queries.all); i++ {
		if s := g.queries.all[i]; s.answerable(tick) {
			s.views(add)
			s.withheld = false
		}
	}
	if large || g.user.bytes-g.usage.bytes+size > h.config.Limits.UserBytes/estimatedShare {
		return false
	}
	g.user.setBytes(g, size)
	g.usage.estimated, g.usage.overSince = true, 0
	return true
}

// recount replaces the group's estimate by the exact bytes of the rows that it has been sent.
func (a *audit) recount() {
	g, ss := a.group, &a.group.patcher.slots
	if !g.usage.estimated {
		return
	}
	sent := map[owner][2]rows.Set{}
	for i, of := range ss.owners {
		if ss.sent[i].Len() > 0 {
			sent[of] = [2]rows.Set{sent[of][1], ss.sent[i]}
		}
	}
	for _, s := range g.queries.all {
		count, bytes := a.sizeOf(s, sent[ownerOf(s)])
		s.setBytes(bytes + rowOverhead*count)
	}
	a.spend(len(g.queries.all) + len(ss.ids))
	g.usage.estimated = false
	g.user.setBytes(g, g.usage.counted)
}

// recount makes the user's bytes exact.
func (u *user) recount() {
	for _, g := range u.groups {
		(&audit{group: g}).recount()
	}
}

// exceeds reports whether so many more bytes would take the user over its limit. If so, its bytes are exact.
func (u *user) exceeds(h *Hub, more int) bool {
	limit := h.config.Limits.UserBytes
	if u.bytes+more > limit {
		u.recount()
	}
	return u.bytes+more > limit
}
