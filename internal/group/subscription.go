package group

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/mapped"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/view"
	"github.com/levada-sync/levada/protocol"
)

// subscription is one query of one group. Its gates decide which view it gets.
type subscription struct {
	group    *Group
	request  query.Request
	compiled *query.Compiled // only while it may be needed soon: it is large, and can be made again

	gates   []use
	seat    *seat // if it has a common view
	content use
	chosen  uint32 // the sum of the gates' revisions when content was
	size    int    // as charged to the user
	expires time.Duration
	id      uint32

	unrouted uint8 // of its views, likewise

	complete bool // the client has been told so, or is about to be
	waiting  bool
	blocking bool
	deferred bool // it is among the attachments
	lost     bool // it names what is gone, and has no views until its group moves on
	closed   bool
	ended    bool
}

var errInternal = errors.New("the node failed to run this query")

// sorted returns a group's subscriptions in an order that a simulation can repeat.
func (g *Group) sorted() []*subscription {
	all := make([]*subscription, 0, len(g.queries))
	for _, s := range g.queries {
		mapped.Prefetch(s, 2)
		all = append(all, s)
	}
	slices.SortFunc(all, func(a, b *subscription) int { return cmp.Compare(a.id, b.id) })
	return all
}

func (s *subscription) query() Query {
	return Query{id: s.id, request: s.request, complete: s.complete}
}

func (h *Hub) subscribe(g *Group, q Query) {
	s := &subscription{group: g, id: q.id, request: q.request, complete: q.complete, lost: q.lost}
	g.queries[q.id] = s
	h.weights.add(&g.user.weight, q.Weight())
	h.owe(g.user, q.Weight()/weightPerRead)
	h.Stats.Queries++
	if !s.lost {
		h.bind(s, q.compiled)
	}
}

// rebind takes a subscription's query as it has been compiled again.
func (h *Hub) rebind(s *subscription, q Query) {
	if g := s.group; q.err != nil {
		h.unsubscribe(s)
		h.turnDown(g, q)
		if s.closed {
			h.forgetDormant(g, s.id)
		}
		return
	}
	h.weights.add(&s.group.user.weight, q.Weight()-s.request.Weight())
	s.request, s.lost = q.request, false
	h.bind(s, q.compiled)
}

// bind gives a subscription a new compilation. Views that it has already are kept, since they are taken before the
// old uses are given up.
func (h *Hub) bind(s *subscription, compiled *query.Compiled) {
	old := s.gates
	s.compiled, s.gates = compiled, make([]use, len(compiled.Gates))
	for i, gate := range compiled.Gates {
		h.acquire(&s.gates[i], s, gate, true)
	}
	for i := range old {
		h.release(&old[i])
	}
	h.resolve(s)
}

// resolve moves a subscription as far as the state of its gates and its view allows.
func (h *Hub) resolve(s *subscription) {
	if s.lost {
		return
	}
	var revisions uint32
	for i := range s.gates {
		gate := s.gates[i].shared
		if !h.usable(s, gate) {
			return
		}
		revisions += gate.revision
	}
	if s.compiled != nil || revisions != s.chosen {
		s.chosen = revisions
		if err := h.choose(s); err != nil {
			h.refuse(s, err)
			return
		}
	}
	if s.seat != nil && !h.place(s) || !h.usable(s, s.content.shared) {
		return
	}
	if s.group.scouting {
		h.setWaiting(s, false)
		return
	}
	if err := h.charge(s); err != nil {
		h.refuse(s, err)
		return
	}
	if !h.mayAttach(s) {
		h.setWaiting(s, true)
		return
	}
	h.setAttached(s, true)
	h.setWaiting(s, false)
	if !s.complete {
		s.complete = true
		h.report(s.group, protocol.QueryState{ID: s.id, State: protocol.Complete})
	} else {
		h.wake(s.group)
	}
}

// usable reports whether a view is running. If not, the subscription is refused or waits.
func (h *Hub) usable(s *subscription, sh *shared) bool {
	switch {
	case sh.err != nil:
		h.refuse(s, sh.err)
	case sh.view == nil:
		h.setWaiting(s, true)
	}
	return sh.view != nil && sh.err == nil
}

// choose seats a subscription, or else gives it its content.
func (h *Hub) choose(s *subscription) error {
	compiled, err := h.compiled(s, s.compiled)
	if err != nil {
		return err
	}
	facts := s.facts()
	seat := h.takeSeat(s, compiled, facts)
	h.leaveSeat(s)
	s.compiled, s.seat = nil, seat
	if seat == nil {
		return h.setContent(s, compiled, facts)
	}
	return nil
}

// compiled compiles a subscription's query again, unless that has been kept.
func (h *Hub) compiled(s *subscription, kept *query.Compiled) (*query.Compiled, error) {
	if kept != nil {
		return kept, nil
	}
	h.bill(s, s.request.Weight()/weightPerWork)
	user := s.group.era.compiler.For(s.group.claims)
	return guarded(func() (*query.Compiled, error) { return user.Compile(s.request) })
}

// guarded keeps a bug of the compiler, which a client's query may reach, from ending the process.
func guarded[T any](compile func() (T, error)) (_ T, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a query could not be compiled, which is a bug; it is refused", "panic", cause)
			err = errInternal
		}
	}()
	return compile()
}

func (s *subscription) facts() []query.Fact {
	facts := make([]query.Fact, 0, query.MaxGates)
	for i := range s.gates {
		facts = append(facts, s.gates[i].shared.fact)
	}
	return facts
}

func (h *Hub) setContent(s *subscription, compiled *query.Compiled, facts []query.Fact) error {
	form, err := guarded(func() (query.Form, error) { return compiled.Form(facts), nil })
	if err == nil && (s.content.shared == nil || s.content.shared.form.Key != h.keyFor(s.group, form)) {
		h.dropContent(s)
		h.acquire(&s.content, s, form, false)
	}
	return err
}

func (h *Hub) dropContent(s *subscription) {
	h.setAttached(s, false)
	h.release(&s.content)
}

// attached reports whether the rows of the subscription's view are counted in the replica, or will be when it thaws.
func (s *subscription) attached() bool {
	return s.content.shared != nil && s.content.shared.groups[s.content.place] != nil
}

func (h *Hub) setAttached(s *subscription, attached bool) {
	if s.attached() == attached {
		return
	}
	g, n := s.group, int32(1)
	if !attached {
		g, n = nil, -1
	}
	h.touch(s.group)
	s.content.shared.groups[s.content.place] = g
	if !s.group.ended && s.group.frozen == nil {
		h.countView(s.group, s.content.shared, n)
	}
}

func (h *Hub) countView(g *Group, sh *shared, n int32) {
	for id := range sh.view.Rows() {
		g.replica.rows.Expect(id)
	}
	for id := range sh.view.Rows() {
		g.replica.count(&h.views.Rows, id, n)
	}
}

func (h *Hub) setWaiting(s *subscription, waiting bool) {
	g := s.group
	blocking := waiting && (s.complete || g.loading())
	if waiting != s.waiting {
		h.touch(g)
	}
	h.Stats.Waiting += int64(count(waiting) - count(s.waiting))
	g.waiting += count(waiting) - count(s.waiting)
	g.blocked += count(blocking) - count(s.blocking)
	s.waiting, s.blocking = waiting, blocking
	if g.blocked == 0 {
		g.waitEnds = 0
	}
}

func count(set bool) int {
	if set {
		return 1
	}
	return 0
}

func (h *Hub) refuse(s *subscription, err error) {
	h.unsubscribe(s)
	if !s.group.scouting {
		h.report(s.group, refusal(s.id, err))
	}
}

func refusal(id uint32, err error) protocol.QueryState {
	state := protocol.QueryState{ID: id, State: protocol.Refused, Code: protocol.BadQuery, Message: err.Error()}
	switch {
	case errors.Is(err, view.ErrOverBudget), errors.Is(err, query.ErrShape), errors.Is(err, errTooMany):
		state.Code = protocol.OverBudget
	case errors.Is(err, declare.ErrUndeclared):
		state.Code = protocol.Undeclared
	case errors.Is(err, row.ErrMigrating):
		state.Code = protocol.Migrating
	case errors.Is(err, errInternal):
		state.Code = protocol.Internal
	}
	return state
}

// expire drops the query that has been closed longest.
func (h *Hub) expire(g *Group) { h.drop(g.closed[0]) }

func (h *Hub) drop(s *subscription) {
	g := s.group
	if !s.ended {
		h.unsubscribe(s)
	}
	if g.frozen != nil {
		h.dropFrozen(s)
		g.endGrace(s)
	}
	g.news.addState(protocol.QueryState{ID: s.id, State: protocol.Dropped})
	h.wake(g)
}

func (g *Group) endGrace(s *subscription) {
	if i := slices.Index(g.closed, s); i >= 0 {
		g.closed = slices.Delete(g.closed, i, i+1)
	}
}

// strip lets go of all of a subscription's views.
func (h *Hub) strip(s *subscription) {
	h.dropContent(s)
	h.setWaiting(s, false)
	h.leaveSeat(s)
	for i := range s.gates {
		h.release(&s.gates[i])
	}
}

func (h *Hub) unsubscribe(s *subscription) {
	g := s.group
	h.strip(s)
	if g.frozen == nil { // or else its drop may be due before the client can be told of its end
		g.endGrace(s)
	}
	delete(g.queries, s.id)
	h.setSize(s, 0)
	h.weights.add(&g.user.weight, -s.request.Weight())
	g.user.unrouted -= int(s.unrouted)
	s.ended = true
	h.Stats.Queries--
}

// report says that a query is complete or refused, in the next patch at the hub's version.
func (h *Hub) report(g *Group, state protocol.QueryState) {
	h.touch(g)
	g.latest().addState(state)
	if state.State == protocol.Refused {
		h.noteRefusal(state)
	}
	if g.waiting > 0 && state.State == protocol.Complete {
		h.alarm(g, h.now+gather)
	} else {
		h.wake(g)
	}
}
