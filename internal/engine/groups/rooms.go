package groups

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

// RoomGate watches whether a group's user may be in one room. It is a task of its own, so no patch ever waits for it.
//
// Invariant: it admits and refuses only by the group's present claims, the latest schema, and the rows at the end of some commit,
// and admits only while those claims have a session.
type RoomGate struct {
	task  sched.Task
	group *Group
	table string
	key   query.Values
	tell  func(room string, refusal *protocol.Error) // as in presence.Gates; nil once it is released

	schema    *rollover.Version // that it was compiled under, or nil
	newClaims bool
	lagging   bool // its view must move on before it admits again
	room      string
	misfit    error
	view      [1]views.Use // may have none
}

// WatchRoom starts a gate, which lasts until its Release or the group's end.
func (g *Group) WatchRoom(table string, key query.Values, tell func(string, *protocol.Error)) *RoomGate {
	r := &RoomGate{group: g, table: table, key: key}
	if g.state != left {
		r.task.Job, r.tell, g.rooms = r, tell, append(g.rooms, r)
		r.enqueue(sched.Opening)
	}
	return r
}

// Release ends the gate.
func (r *RoomGate) Release() {
	if g := r.group; r.tell != nil {
		r.tell("", nil)
		r.tell, g.rooms = nil, slices.DeleteFunc(g.rooms, func(other *RoomGate) bool { return other == r })
		g.hub.queue.Cancel(&r.task)
		r.bind(nil, compile.RoomGate{})
	}
}

func (r *RoomGate) giveUp() {
	tell := r.tell
	r.Release()
	tell("", errRoomUnknown)
}

// reviewRooms follows the group's first patch, and each change of its claims, its session or the schema.
func (g *Group) reviewRooms(newClaims bool) {
	for _, r := range g.rooms {
		r.newClaims = r.newClaims || newClaims
		r.tell("", nil)
		r.enqueue(sched.Opening)
	}
}

func (r *RoomGate) enqueue(class sched.Class) {
	if q := &r.group.hub.queue; r.tell != nil {
		q.Add(&r.task, r.Payer(class), class, q.Now)
	}
}

// Payer implements views.Subscriber.
func (r *RoomGate) Payer(class sched.Class) *sched.Client { return r.group.Payer(class) }

// RowsChanged implements views.Subscriber. A gate has no rows, so any news means that its view has long been behind.
func (r *RoomGate) RowsChanged(_ views.ID, news views.News, _ time.Duration) {
	if news != views.NoNews && news != views.ViewNews {
		r.lagging = true
		r.tell("", nil)
		r.StateChanged()
	}
}

// StateChanged implements views.Subscriber.
func (r *RoomGate) StateChanged() { r.enqueue(sched.Upkeep) }

// Wake implements views.Waiter.
func (r *RoomGate) Wake() { r.StateChanged() }

var (
	// A row that does not exist and one that is hidden must have the same refusal.
	errRoomForbidden = protocol.Errorf(protocol.Forbidden, "the row does not exist, or the rules keep this user out of its room")
	errRoomUnknown   = protocol.Errorf(protocol.Unavailable, "the node cannot tell whether this user may be in the room")
)

// Start implements sched.Job.
func (r *RoomGate) Start() sched.Step {
	h := r.group.hub
	switch latest := h.schemas.Latest; {
	case r.tell == nil || h.Err() != nil || r.group.state != live || latest.Outdated():
	case r.group.session.is(sessionEnded):
		r.tell("", errRoomForbidden)
	case r.schema != latest || r.newClaims:
		r.newClaims = false
		return &roomStep{of: r, schema: latest, claims: r.group.claims}
	case errors.Is(r.misfit, row.ErrMigrating):
		r.tell("", protocol.Errorf(protocol.Migrating, "%v", r.misfit))
	case r.misfit != nil:
		r.tell("", protocol.Errorf(protocol.BadRoom, "%v", r.misfit))
	default:
		r.tellFact()
	}
	return nil
}

func (r *RoomGate) tellFact() {
	registry, gate := r.group.hub.registry, &r.view[0]
	switch ready, _, err := inspect(r.view[:]); {
	case err != nil:
		logRoomBug(err)
		r.tell("", errRoomUnknown)
	case !ready, gate.View != nil && gate.Fact() != compile.Something && !registry.FactIsCommitted(gate.View, r):
		r.tell("", nil)
	case gate.View == nil || gate.Fact() != compile.Something:
		r.tell("", errRoomForbidden)
	case !r.group.hasSession():
		r.tell("", nil)
	default:
		span := registry.Span(0)
		span.Narrow(gate.View)
		if s := r.group.session; s != nil && s.gate[0].View != nil {
			span.Narrow(s.gate[0].View)
		}
		if _, committed := registry.Whole(span); committed && (!r.lagging || span.Slowest == nil) {
			r.tell(r.room, nil)
		} else {
			registry.Await(span.Slowest, r)
		}
		r.lagging = false
	}
}

func logRoomBug(err error) {
	if crash, ok := errors.AsType[*sched.Panic](err); ok {
		slog.Error("a room's rules could not be run, which is a bug; it is refused", "panic", crash.Cause, "stack", string(crash.Stack))
	}
}

// bind lets go of the old view last, so that one which stays the same is not hydrated again.
func (r *RoomGate) bind(schema *rollover.Version, gate compile.RoomGate) {
	h, was := r.group.hub, r.schema
	var old views.Use
	h.registry.Move(&old, &r.view[0])
	if r.schema, r.room = schema, gate.Room; gate.Form != nil {
		h.registry.Acquire(&r.view[0], *gate.Form, nil, r, sched.Opening)
	}
	if h.registry.Release(&old); was != nil {
		h.migrator.leave(was)
	}
}

// roomStep compiles a gate, without the lock.
type roomStep struct {
	of     *RoomGate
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
	r, schemas := s.of, s.of.group.hub.schemas
	switch {
	case r.tell == nil:
	case err != nil:
		logRoomBug(err)
		r.giveUp()
	case s.schema == schemas.Latest && !s.schema.Outdated():
		r.misfit = s.misfit
		r.bind(schemas.Join(), s.gate)
	}
	r.StateChanged()
}

// PausedAt implements views.Subscriber.
func (r *RoomGate) PausedAt() (tick int64, paused bool) { return 0, false }
