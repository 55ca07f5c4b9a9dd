package hub

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/rollover"
	"github.com/levada-sync/levada/internal/sched"
)

// After a migration, each group stays on its old schema until it is moved to the new one. Moving only compiles its queries
// again: one that names no replaced table keeps its views. The others need new views, and the group is held until those
// are hydrated. To spare it that wait, a rehearsal opens them beforehand. That is a group with the same user and queries,
// but no client. A group whose queries or rules the migration has changed cannot stay, and moves without one.

const (
	// Migrations come in runs, so rehearsals begin only when there has been none for this long.
	quietAfter = time.Second
	// mostRehearsals bounds the groups that have their views twice.
	mostRehearsals = 32
	// A schema is far larger than a patch, so idle clients are told of one in turn. All at once would delay commits.
	tellEvery, tellWithin = time.Millisecond, 3 * time.Second
)

// migrator moves the groups that are in no hurry.
type migrator struct {
	// paused keeps all those groups where they are. Only tests set it.
	paused     bool
	waiting    []*Group
	quietAt    time.Duration
	rehearsals int
}

// begin follows each tick that changes a schema.
func (m *migrator) begin(h *Hub) {
	m.waiting, m.quietAt = slices.Clone(h.all), h.now()+quietAfter
	for _, g := range h.all {
		if g.rehearsal != nil && g.rehearsal.schema.Outdated() {
			g.endRehearsal()
		}
		if g.schema.Ends != 0 {
			g.planChores(g.schema.Ends)
		}
		g.enqueue(sched.Bulk)
	}
}

// poll starts further rehearsals, and returns when it next has to be called.
func (m *migrator) poll(h *Hub) time.Duration {
	const mostAtOnce = 64
	now := h.now()
	if len(m.waiting) == 0 || m.paused || h.schemas.Latest.Outdated() {
		return now + time.Hour
	} else if now < m.quietAt {
		return m.quietAt
	}
	for i := 0; i < mostAtOnce && len(m.waiting) > 0 && m.rehearsals < mostRehearsals; i++ {
		g := m.waiting[0]
		if m.waiting[0], m.waiting = nil, m.waiting[1:]; g.state != left && g.schema != h.schemas.Latest && g.rehearsal == nil {
			g.rehearse()
		}
	}
	return now + 4*time.Millisecond
}

// KeepOldSchemas has groups stay on their schemas for as long as they can. Only tests call it.
func (h *Hub) KeepOldSchemas(keep bool) { h.migrator.paused = keep }

// OnOldSchemas returns how many groups have yet to move to the latest schema.
func (h *Hub) OnOldSchemas() int { return h.schemas.Behind() }

// OnOldSchema reports whether the group is one of those.
func (g *Group) OnOldSchema() bool { return g.schema != g.hub.schemas.Latest }

func (g *Group) rehearse() {
	h := g.hub
	r := h.newGroup(g.user, g.claims, &arrival{loaded: g.moveSoon})
	r.state, g.rehearsal = rehearsing, r
	h.migrator.rehearsals++
	h.Stats.Rehearsals++
	for _, s := range g.subscriptions {
		if s.state == ready && !r.schema.Compiler.Alike(s.request) {
			r.subscribe(&subscription{id: s.id, request: s.request})
		}
	}
	r.enqueue(sched.Background)
}

func (g *Group) endRehearsal() {
	if r := g.rehearsal; r != nil {
		g.rehearsal, r.arrival = nil, nil
		g.hub.migrator.rehearsals--
		r.Leave()
	}
}

func (g *Group) moveSoon() {
	if g.state != left && g.schema.Outdated() {
		g.mustMove = true
		g.enqueue(sched.Bulk)
	}
}

// followSchema is for a group whose schema is outdated. It moves the group if that is necessary and possible, and then
// reports true, since the latest schema can be outdated too.
func (g *Group) followSchema() (moved bool) {
	h := g.hub
	if g.checked != g.schema.Client {
		g.checked = g.schema.Client
		g.mustMove = g.mustMove || slices.ContainsFunc(g.subscriptions, func(s *subscription) bool {
			// One that is compiling is checked when it has been compiled.
			return s.state == dormant || s.state != compiling && !g.schema.Serves(s.request)
		})
		g.tellSchema()
	}
	switch {
	case !g.mustMove:
	case g.schema == h.schemas.Latest:
		g.await(nil) // the migration's transaction has not ended
	default:
		g.move()
		return true
	}
	return false
}

// tellSchema has even an idle client told that its schema has changed, since it must stop showing what is gone.
func (g *Group) tellSchema() {
	if h := g.hub; g.replica.schema != g.schema.Client.Public.ID {
		apart := min(tellEvery, tellWithin/time.Duration(len(h.all)+1))
		g.sendAt(h.now() + time.Duration(g.place)*apart)
	}
}

func (g *Group) move() {
	h, old := g.hub, g.schema
	g.schema, g.mustMove = h.schemas.Join(), false
	g.checked = nil
	g.generation++
	for _, s := range g.subscriptions {
		s.bound = s.bound && (s.state == ready || s.state == hydrating || s.state == compiling)
		s.become(compiling)
	}
	if g.rehearsal == nil {
		h.Stats.UnrehearsedMoves++
	}
	h.leaveSchema(old)
	g.sendAt(h.now() + h.Hold)
}

func (h *Hub) leaveSchema(v *rollover.Version) {
	if h.schemas.Leave(v) {
		h.views.Retire(h.schemas.Gone)
	}
}
