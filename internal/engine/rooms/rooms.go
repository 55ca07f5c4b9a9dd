// Package rooms decides who may be in which room of presence, by the read rules of the room's row.
//
// It promises that a Gate admits and refuses only by its member's present claims, the latest schema, and the rows at the end of
// some commit, and admits only while those claims have a session. Each gate is a task of its own, so no patch ever waits for one.
//
// The package has no clock or lock. It is called under the lock of its sched.Queue, and so are its callbacks.
package rooms

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/rollover"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Node is what all gates share.
type Node struct {
	Queue   *sched.Queue
	Views   *views.Registry
	Schemas *rollover.Versions
	Leave   func(*rollover.Version) // ends a Join of those
}

// Member is the client group that asks to be in rooms.
type Member interface {
	Payer(sched.Class) *sched.Client
	// Standing reports false while nothing may be decided for the member.
	Standing() (Standing, bool)
}

// Standing is who a member is at present.
type Standing struct {
	Claims query.Values
	// HasSession is also true for claims that need none. If neither it nor SessionEnded is, the answer has yet to come.
	HasSession, SessionEnded bool
	Session                  *views.View // the gate of the session rule, if any
}

// Gates is the gates of one member. The zero Gates has none.
type Gates struct{ all []*Gate }

// Gate watches whether a member may be in one room. The zero Gate is one that has been released.
type Gate struct {
	task   sched.Task
	node   *Node
	member Member
	of     *Gates
	table  string
	key    query.Values
	tell   func(room string, refusal *protocol.Error) // as in presence.Gates; nil once it is released

	schema    *rollover.Version // that it was compiled under, or nil
	newClaims bool
	lagging   bool // its view must move on before it admits again
	room      string
	misfit    error
	view      views.Use // may have no view
}

// Watch starts a gate, which lasts until it is released.
func (gs *Gates) Watch(node *Node, m Member, table string, key query.Values, tell func(string, *protocol.Error)) *Gate {
	g := &Gate{node: node, member: m, of: gs, table: table, key: key, tell: tell}
	g.task.Job, gs.all = g, append(gs.all, g)
	g.enqueue(sched.Opening)
	return g
}

// Review follows the member's first patch, and each change of its claims, its session or the schema.
func (gs *Gates) Review(newClaims bool) {
	for _, g := range gs.all {
		g.newClaims = g.newClaims || newClaims
		g.tell("", nil)
		g.enqueue(sched.Opening)
	}
}

// Release ends all the gates.
func (gs *Gates) Release() {
	for len(gs.all) > 0 {
		gs.all[0].Release()
	}
}

// GiveUp ends all the gates, and tells their client to ask again.
func (gs *Gates) GiveUp() {
	for len(gs.all) > 0 {
		gs.all[0].giveUp()
	}
}

// Views calls f for the view of each gate that has one.
func (gs *Gates) Views(f func(*views.View)) {
	for _, g := range gs.all {
		if g.view.View != nil {
			f(g.view.View)
		}
	}
}

// Release ends the gate.
func (g *Gate) Release() {
	if g.tell != nil {
		g.tell("", nil)
		g.tell, g.of.all = nil, slices.DeleteFunc(g.of.all, func(other *Gate) bool { return other == g })
		g.node.Queue.Cancel(&g.task)
		g.bind(nil, compile.RoomGate{})
	}
}

func (g *Gate) giveUp() {
	tell := g.tell
	g.Release()
	tell("", errRoomUnknown)
}

func (g *Gate) enqueue(class sched.Class) {
	if q := g.node.Queue; g.tell != nil {
		q.Add(&g.task, g.Payer(class), class, q.Now)
	}
}

// Payer implements views.Subscriber.
func (g *Gate) Payer(class sched.Class) *sched.Client { return g.member.Payer(class) }

// RowsChanged implements views.Subscriber. A gate has no rows, so any news means that its view has long been behind.
func (g *Gate) RowsChanged(_ views.ID, news views.News, _ time.Duration) {
	if news != views.NoNews && news != views.ViewNews {
		g.lagging = true
		g.tell("", nil)
		g.StateChanged()
	}
}

// StateChanged implements views.Subscriber.
func (g *Gate) StateChanged() { g.enqueue(sched.Upkeep) }

// Hydrated implements views.Subscriber.
func (g *Gate) Hydrated() { g.StateChanged() }

// Wake implements views.Waiter.
func (g *Gate) Wake() { g.StateChanged() }

var (
	// A row that does not exist and one that is hidden must have the same refusal.
	errRoomForbidden = protocol.Errorf(protocol.Forbidden, "the row does not exist, or the rules keep this user out of its room")
	errRoomUnknown   = protocol.Errorf(protocol.Unavailable, "the node cannot tell whether this user may be in the room")
)

// Start implements sched.Job.
func (g *Gate) Start() sched.Step {
	member, known := g.member.Standing()
	switch latest := g.node.Schemas.Latest; {
	case g.tell == nil || !known || latest.Outdated():
	case member.SessionEnded:
		g.tell("", errRoomForbidden)
	case g.schema != latest || g.newClaims:
		g.newClaims = false
		return &roomStep{of: g, schema: latest, claims: member.Claims}
	case errors.Is(g.misfit, row.ErrMigrating):
		g.tell("", protocol.Errorf(protocol.Migrating, "%v", g.misfit))
	case g.misfit != nil:
		g.tell("", protocol.Errorf(protocol.BadRoom, "%v", g.misfit))
	default:
		g.tellFact(member)
	}
	return nil
}

func (g *Gate) tellFact(member Standing) {
	registry, gate := g.node.Views, &g.view
	switch ready, _, err := views.Inspect(g.view); {
	case err != nil:
		logRoomBug(err)
		g.tell("", errRoomUnknown)
	case !ready:
		g.tell("", nil)
	case gate.View == nil || gate.Fact() != compile.Something:
		g.tell("", errRoomForbidden)
	case !member.HasSession:
		g.tell("", nil)
	default:
		span := registry.Span(0)
		span.Narrow(gate.View)
		if member.Session != nil {
			span.Narrow(member.Session)
		}
		if _, committed := registry.Whole(span); committed && (!g.lagging || span.Slowest == nil) {
			g.tell(g.room, nil)
		} else {
			registry.Await(span.Slowest, g)
		}
		g.lagging = false
	}
}

func logRoomBug(err error) {
	if crash, ok := errors.AsType[*sched.Panic](err); ok {
		slog.Error("a room's rules could not be run, which is a bug; it is refused", "panic", crash.Cause, "stack", string(crash.Stack))
	}
}

// bind lets go of the old view last, so that one which stays the same is not hydrated again.
func (g *Gate) bind(schema *rollover.Version, gate compile.RoomGate) {
	registry, was := g.node.Views, g.schema
	var old views.Use
	registry.Move(&old, &g.view)
	if g.schema, g.room = schema, gate.Room; gate.Form != nil {
		registry.Acquire(&g.view, *gate.Form, nil, g, sched.Opening)
	}
	if registry.Release(&old); was != nil {
		g.node.Leave(was)
	}
}

// roomStep compiles a gate, without the lock.
type roomStep struct {
	of     *Gate
	schema *rollover.Version
	claims query.Values

	gate   compile.RoomGate
	misfit error
}

// Run implements sched.Step.
func (s *roomStep) Run(fiber *sched.Fiber) {
	weight := 2 * protocol.MaxStateBytes // for the key and the rules
	for _, claim := range s.claims {
		weight += len(claim)
	}
	fiber.Spent(time.Duration(weight) * sched.CompilePrice)
	s.gate, s.misfit = s.schema.Compiler.For(s.claims).RoomGate(s.of.table, s.of.key)
}

// Finish implements sched.Step.
func (s *roomStep) Finish(err error) {
	g, schemas := s.of, s.of.node.Schemas
	switch {
	case g.tell == nil:
	case err != nil:
		logRoomBug(err)
		g.giveUp()
	case s.schema == schemas.Latest && !s.schema.Outdated():
		g.misfit = s.misfit
		g.bind(schemas.Join(), s.gate)
	}
	g.StateChanged()
}

// PausedAt implements views.Subscriber.
func (g *Gate) PausedAt() (tick int64, paused bool) { return 0, false }

// Meeting implements views.Subscriber.
func (g *Gate) Meeting() (tick *int64, awaited bool) { return nil, false }
