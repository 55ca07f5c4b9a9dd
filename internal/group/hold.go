package group

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	// burstGroups is how many groups with news at once make a burst. Its patches are not held, since they will queue
	// for the link anyway, which would stand idle meanwhile.
	burstGroups = 2048
	// A group that had a patch this lately is likely to have another soon.
	lately = time.Second

	released time.Duration = -1
)

// bursting reports whether the groups that are ready make a burst. One that comes within a hold of the last is no
// burst but the usual load, and is held like any other news.
func (h *Hub) bursting() bool {
	if len(h.ready) < burstGroups {
		return false
	}
	before := h.crowdedAt
	h.crowdedAt = h.now
	return h.now-before >= h.Hold
}

// holds reports whether a group's news waits for more. Counting from the first change, and not from the last patch,
// gives the fewest patches for the longest wait.
func (h *Hub) holds(g *Group, burst bool) bool {
	c := &g.clock
	if c.held == released || g.awaited() || c.held == 0 && (burst || h.Hold == 0) {
		return false
	}
	if c.held == 0 {
		c.held = max(h.now, 1)
		h.held = append(h.held, alarm{c.held, g})
	}
	return true
}

// awaited reports whether the news answers something that the client did.
func (g *Group) awaited() bool {
	return g.arriving != nil || g.news.ledger != nil || g.news.claims ||
		slices.ContainsFunc(g.news.states, func(s protocol.QueryState) bool { return s.State != protocol.Dropped })
}

// endHolds wakes the groups that have been held for long enough.
func (h *Hub) endHolds() {
	for len(h.held) > 0 && h.held[0].at+h.Hold <= h.now {
		if a := h.held[0]; a.at == a.group.clock.held {
			a.group.clock.held = released
			h.wake(a.group)
		}
		h.held[0], h.held = alarm{}, h.held[1:]
	}
}

// quietFirst leaves the busy groups to the end of a burst. Many get another patch by then, and both share a write.
func (h *Hub) quietFirst() {
	quiet := 0
	for i, g := range h.ready {
		if g.clock.patched < h.now-lately {
			h.ready[quiet], h.ready[i] = g, h.ready[quiet]
			quiet++
		}
	}
}
