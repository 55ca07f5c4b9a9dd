package group

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/query"
)

const (
	// maxScouts bounds the groups that have their views twice.
	maxScouts = 256
	// longestScouting is when a debtor's group is moved on without its next views, which may take any time. Others are
	// better off being served until their era ends.
	longestScouting = 3 * time.Second
)

// scout opens the views that a lingering group will need, while that is still being served. It is a group that is
// given no rows and has no client. Its user is its own, so that the real one is not charged twice.
type scout struct {
	Group
	of    *Group
	until time.Duration
}

func (h *Hub) lingers(g *Group) bool { return !g.ended && g.era != h.era }

// Scout begins to open the views of one more lingering group. It reports false if there is none, or no room.
func (h *Hub) Scout() bool {
	for len(h.lingering) > 0 && len(h.scouts) < maxScouts && !h.partway {
		g := h.lingering[0]
		h.lingering[0], h.lingering = nil, h.lingering[1:]
		if !h.lingers(g) || g.mustMove {
			continue
		}
		s := &scout{of: g, until: h.now + longestScouting, Group: Group{
			client: g.client, user: &user{name: g.user.name}, claims: g.claims, era: h.era, scouting: true,
			queries: make(map[uint32]*subscription, len(g.queries)),
		}}
		user := h.era.compiler.For(g.claims)
		for _, q := range h.Queries(g) {
			if h.era.compiler.Alike(q.request) {
				continue
			}
			q.Compile(user)
			if q.err == nil {
				h.subscribe(&s.Group, Query{id: q.id, request: q.request, compiled: q.compiled})
			}
		}
		h.scouts = append(h.scouts, s)
		return true
	}
	return false
}

func (h *Hub) isDone(s *scout) bool {
	return s.waiting == 0 || !h.lingers(s.of) || h.now >= s.until && h.indebted(s.of.user)
}

func (h *Hub) dismiss(s *scout) {
	for _, sub := range s.sorted() {
		h.unsubscribe(sub)
	}
}

// hurry puts a held group before the others, since its client now lacks a commit or an answer.
func (h *Hub) hurry(g *Group) {
	if g.mustMove && !g.hurried {
		g.hurried, h.asking = true, append(h.asking, g)
	}
}

// endLingering makes the groups of an era urgent once its time is up.
func (h *Hub) endLingering(e *era) {
	if e.ends == 0 || h.now < e.ends {
		return
	}
	e.ends = 0
	h.urgent = append(h.urgent, slices.DeleteFunc(h.sortedGroups(), func(g *Group) bool { return g.era != e })...)
}

// MoveOn brings one group to the latest schema: one that is urgent, or else one whose scout is done. It reports false
// if there is none.
func (h *Hub) MoveOn() bool {
	for _, e := range h.eras {
		h.endLingering(e)
	}
	for _, line := range []*[]*Group{&h.asking, &h.urgent} {
		for len(*line) > 0 && !h.partway {
			g := (*line)[0]
			(*line)[0], *line = nil, (*line)[1:]
			if h.lingers(g) {
				h.moveOn(g)
				return true
			}
		}
	}
	i := slices.IndexFunc(h.scouts, h.isDone)
	if i < 0 || h.partway {
		return false
	}
	s := h.scouts[i]
	h.scouts = slices.Delete(h.scouts, i, i+1)
	if h.lingers(s.of) {
		h.moveOn(s.of)
	}
	h.dismiss(s)
	return true
}

func (h *Hub) moveOn(g *Group) {
	defer h.leaveEra(g.era)
	h.freeze(g)
	h.era.groups++
	g.era, g.blocked, g.mustMove, g.hurried = h.era, g.blocked-count(g.mustMove), false, false
	g.news.schema = g.news.schema || g.schema != h.era.face.public.ID
	woken := g.sleepers()
	user := h.era.compiler.For(g.claims)
	for _, s := range g.sorted() {
		h.renew(s, user)
	}
	for i := range woken {
		h.forgetDormant(g, woken[i].id)
		woken[i].Compile(user)
	}
	h.Open(g, woken)
	h.wake(g)
}

// renew brings a subscription to the latest schema.
func (h *Hub) renew(s *subscription, user *query.User) {
	if !s.lost && user.Alike(s.request) {
		if request, err := user.Renew(s.request); err == nil && user.Admit(request) == nil {
			s.request = request
			return
		}
	}
	q := s.query()
	q.Compile(user)
	h.rebind(s, q)
	// A view that it would keep until it can choose the next may read a table that will not go on.
	if !s.ended && (s.compiled != nil || s.seat != nil && s.seat.state == unplaced) {
		h.dropContent(s)
		if s.compiled != nil {
			h.leaveSeat(s)
		}
	}
}
