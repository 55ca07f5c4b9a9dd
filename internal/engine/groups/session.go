package groups

import (
	"errors"
	"time"

	"github.com/levada-sync/levada/internal/engine/rollover"
	"github.com/levada-sync/levada/internal/engine/rooms"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/protocol"
)

// farewell is for how long a group stays after its session has ended. Its last patches take its rows away, and settle the
// writes that were saved, among them the one that ended the session.
const farewell = 200 * time.Millisecond

// session is a group's gate for the session rule. A group to which no such rule applies has none.
//
// Invariant: the group is sent rows only at ticks at which the gate is true. While it is, the gate has a slot, and so narrows
// each patch's span as a query's gate does.
type session struct {
	// The gate is always of the latest schema, whichever the group is on. So a new rule waits for no rehearsal.
	schema   *rollover.Version
	gate     [1]views.Use // may have no view
	want     compile.Fact
	state    sessionState
	bound    bool          // or else it waits for the next schema
	wasValid bool          // it has been true for the group's present claims
	leaves   time.Duration // when its farewell is over
}

type sessionState uint8

const (
	sessionUnknown sessionState = iota // the gate has no fact yet, so the group waits
	sessionValid
	sessionEnded // the group has no queries, and takes none
)

func (s *session) is(state sessionState) bool { return s != nil && s.state == state }

// bindSession gives the group the gate for its claims and the latest schema.
func (g *Group) bindSession() {
	h, old := g.hub, g.session
	latest := h.schemas.Latest
	ruled := latest.Compiler.HasSessionRule(g.claims)
	if old == nil && !ruled || old.is(sessionEnded) || g.state == rehearsing || g.state == left {
		return
	}
	defer old.release(h) // afterwards, so that a gate which stays the same is not hydrated again
	g.session = nil
	g.patcher.slots.forgetSession()
	g.rooms.Review(false)
	if !ruled {
		g.patcher.sendSoon()
		return
	}
	s := &session{schema: h.schemas.Join(), wasValid: old != nil && old.wasValid}
	if g.session = s; latest.Outdated() {
		return // a migration's transaction has not ended, and the next schema comes when it has
	}
	gate, err := latest.Compiler.For(g.claims).SessionGate()
	if s.want, s.bound = gate.Want, err == nil; gate.Awaited && g.state == live {
		return
	} else if err != nil {
		g.fail(sessionInDoubt(err))
		return
	} else if gate.Form != nil {
		h.registry.Acquire(&s.gate[0], *gate.Form, nil, g, g.bindingClass())
	}
	g.StateChanged()
}

// followSession is called for as long as the group's own schema is outdated.
func (g *Group) followSession() {
	ungated := g.session == nil
	if ungated || g.session.schema != g.hub.schemas.Latest {
		g.bindSession()
	}
	if ungated && g.session != nil && g.state == live {
		g.session.wasValid = true // it needed no session so far, and so may have rows to be taken away
	}
}

// refreshSession follows a change of the group's claims.
func (g *Group) refreshSession() {
	if g.session != nil {
		g.session.wasValid = false
	}
	g.bindSession()
}

func (s *session) release(h *Hub) {
	if s != nil {
		h.registry.Release(&s.gate[0])
		h.migrator.leave(s.schema)
	}
}

func (s *session) fact() (_ compile.Fact, ready bool, err error) {
	if ready, _, err = views.Inspect(s.gate[0]); ready && s.gate[0].View != nil {
		return s.gate[0].Fact(), true, err
	}
	return compile.Nothing, ready, err
}

func (g *Group) reviewSession() {
	s := g.session
	if s == nil || !s.bound || s.state == sessionEnded {
		return
	}
	was := s.state
	switch fact, ready, err := s.fact(); {
	case err != nil && !errors.Is(err, views.ErrRetired):
		g.fail(sessionInDoubt(err))
	case !ready:
		s.state = sessionUnknown
		g.patcher.slots.forgetSession()
	case fact != s.want && s.wasValid && g.state == live:
		s.state, s.leaves = sessionEnded, g.hub.now()+farewell
		g.patcher.slots.forgetSession()
		g.endQueries()
		g.patcher.sendSoon()
		g.planChores(s.leaves)
	case fact != s.want:
		g.fail(protocol.SessionUnseen())
	case s.state == sessionUnknown:
		s.state, s.wasValid = sessionValid, true
		g.patcher.slots.assignTo(ofSession, s.gate[:])
		g.patcher.sendSoon()
	}
	if s.state != was {
		g.rooms.Review(false)
	}
}

// WatchRoom starts a gate, which lasts until its Release or the group's end.
func (g *Group) WatchRoom(table string, key query.Values, tell func(string, *protocol.Error)) *rooms.Gate {
	if g.state == left {
		return new(rooms.Gate)
	}
	return g.rooms.Watch(&g.hub.rooms, g, table, key, tell)
}

// Standing implements rooms.Member.
func (g *Group) Standing() (s rooms.Standing, known bool) {
	if g.state != live || g.hub.Err() != nil {
		return s, false
	} else if g.session != nil {
		s.Session = g.session.gate[0].View
	}
	s.Claims, s.HasSession, s.SessionEnded = g.claims, g.hasSession(), g.session.is(sessionEnded)
	return s, true
}

// hasSession reports that the group needs none, or has one under the latest schema, even if it has news to review.
func (g *Group) hasSession() bool {
	s, latest := g.session, g.hub.schemas.Latest
	if s == nil {
		return !latest.Compiler.HasSessionRule(g.claims)
	}
	fact, ready, _ := s.fact()
	return s.state == sessionValid && s.schema == latest && ready && fact == s.want
}

func sessionInDoubt(err error) *protocol.Error {
	refusal := protocol.Errorf(protocol.Unavailable, "this node cannot tell whether the user has a session: %v", err)
	refusal.RetryMS = time.Second.Milliseconds()
	return refusal
}

// ofSession owns the slot of the session's gate.
const ofSession = noOwner | ofGate

func (ss *slots) forgetSession() {
	for i, of := range ss.owners {
		if of == ofSession {
			ss.set(i, 0, noOwner)
		}
	}
}
