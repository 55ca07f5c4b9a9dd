package groups

import (
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/rollover"
	"github.com/levada-sync/levada/internal/engine/sched"
)

// After a migration, each group stays on its old schema until it is moved to the new one. Moving only compiles its queries
// again: one that names no replaced table keeps its views. The others need new views, and the group is paused until those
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

// groupSchema is the schema that a group is on. Only the migrator moves a group to another.
type groupSchema struct {
	*rollover.Version
	checked *rollover.ClientSchema // against which the group's queries were last checked
	// mustMove says that the group cannot be sent any later version until it has moved to the latest schema.
	mustMove  bool
	rehearsal *Group // which prepares its views for the latest schema, if any
}

func joinSchema(schemas *rollover.Versions) groupSchema {
	latest := schemas.Join()
	return groupSchema{Version: latest, checked: latest.Client}
}

// migrator moves groups to the latest schema: at once if they must move, and otherwise a few at a time.
type migrator struct {
	hub *Hub
	// paused keeps the groups that are in no hurry where they are. Only tests set it.
	paused     bool
	waiting    []*Group
	quietAt    time.Duration
	rehearsals int
}

// begin follows each tick that changes a schema.
func (m *migrator) begin() {
	h := m.hub
	m.waiting, m.quietAt = slices.Clone(h.all), h.now()+quietAfter
	for _, g := range h.all {
		if g.schema.rehearsal != nil && g.schema.rehearsal.schema.Outdated() {
			m.endRehearsal(g)
		}
		for i := 0; g.schema.mustMove && g.patcher.awaitsTick && i < len(g.queries.all); i++ {
			g.queries.all[i].waits = h.now() // so far it has waited for a migration's transaction, and not for the node
		}
		g.rooms.Review(false)
		if g.schema.Ends != 0 {
			g.planChores(g.schema.Ends)
		}
		g.enqueue(sched.Rebinding)
	}
}

// poll starts further rehearsals, and returns when it next has to be called.
func (m *migrator) poll() time.Duration {
	h := m.hub
	const mostAtOnce = 64
	now := h.now()
	if len(m.waiting) == 0 || m.paused || h.schemas.Latest.Outdated() {
		return now + time.Hour
	} else if now < m.quietAt {
		return m.quietAt
	}
	for i := 0; i < mostAtOnce && len(m.waiting) > 0 && m.rehearsals < mostRehearsals; i++ {
		g := m.waiting[0]
		if m.waiting[0], m.waiting = nil, m.waiting[1:]; g.state != left && g.schema.Version != h.schemas.Latest && g.schema.rehearsal == nil {
			m.rehearse(g)
		}
	}
	return now + 4*time.Millisecond
}

// KeepOldSchemas has groups stay on their schemas for as long as they can. Only tests call it.
func (h *Hub) KeepOldSchemas(keep bool) { h.migrator.paused = keep }

// OnOldSchemas returns how many groups have yet to move to the latest schema.
func (h *Hub) OnOldSchemas() int { return h.schemas.Behind() }

// OnOldSchema reports whether the group is one of those.
func (g *Group) OnOldSchema() bool { return g.schema.Version != g.hub.schemas.Latest }

func (m *migrator) rehearse(g *Group) {
	h := m.hub
	r := h.newGroup(g.user, g.claims, &arrival{loaded: func() { m.moveSoon(g) }})
	r.state, g.schema.rehearsal = rehearsing, r
	r.waiveCharges()
	m.rehearsals++
	h.Stats.Rehearsals++
	for _, s := range g.queries.all {
		if s.state == ready && !r.schema.Compiler.Alike(s.request) {
			r.subscribe(&subscription{id: s.id, request: s.request})
		}
	}
	r.enqueue(sched.Background)
}

func (m *migrator) endRehearsal(g *Group) {
	if r := g.schema.rehearsal; r != nil {
		g.schema.rehearsal, r.arrival = nil, nil
		m.rehearsals--
		r.Leave()
	}
}

func (m *migrator) moveSoon(g *Group) {
	if g.state != left && g.schema.Outdated() {
		g.schema.mustMove = true
		g.enqueue(sched.Bulk)
	}
}

// followSchema is for a group whose schema is outdated. It moves the group if that is necessary and possible, and then
// reports true, since the latest schema can be outdated too.
func (m *migrator) followSchema(g *Group) (moved bool) {
	h := m.hub
	if g.followSession(); g.state == left {
		return false
	}
	if g.schema.checked != g.schema.Client {
		g.schema.checked = g.schema.Client
		g.schema.mustMove = g.schema.mustMove || slices.ContainsFunc(g.queries.all, func(s *subscription) bool {
			// One that is compiling is checked when it has been compiled.
			return s.state == dormant || s.state != compiling && !g.schema.Serves(s.request)
		})
		m.tellSchema(g)
	}
	switch {
	case !g.schema.mustMove:
	case g.schema.Version == h.schemas.Latest:
		g.patcher.await(nil) // the migration's transaction has not ended
	case g.patcher.finishOldSchema():
		m.move(g)
		return true
	}
	return false
}

// tellSchema has even an idle client told that its schema has changed, since it must stop showing what is gone.
func (m *migrator) tellSchema(g *Group) {
	if h := m.hub; g.patcher.replica.told != g.schema.Client {
		apart := min(tellEvery, tellWithin/time.Duration(len(h.all)+1))
		g.patcher.sendAt(h.now() + time.Duration(g.place)*apart)
	}
}

func (m *migrator) move(g *Group) {
	h, old := m.hub, g.schema.Version
	g.schema.Version, g.schema.mustMove, g.schema.checked = h.schemas.Join(), false, nil
	g.generation++
	for _, s := range g.queries.all {
		s.bound = s.bound && (s.state == ready || s.state == hydrating || s.state == compiling)
		s.become(compiling)
	}
	if g.schema.rehearsal == nil {
		h.Stats.UnrehearsedMoves++
	}
	m.leave(old)
	g.patcher.sendAt(h.Pacer.Unhurried(h.now()))
}

func (m *migrator) leave(v *rollover.Version) {
	if h := m.hub; h.schemas.Leave(v) {
		h.registry.Retire(h.schemas.Gone)
	}
}
