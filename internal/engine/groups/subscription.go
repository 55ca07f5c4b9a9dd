package groups

import (
	"errors"
	"time"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// subscription is one query of one group. It goes through these states:
//
//	compiling ──▶ gating ──▶ choosing ──▶ watching ──▶ hydrating ──▶ ready
//	    ▲                       ▲                                      │
//	    │                       └── a fact or a mention has changed ───┤
//	    └──────────────────────── other claims, or another schema ─────┘
//
// A query without gates skips gating and choosing, and one without a common view skips watching. From any state it can
// end, or become dormant. If the compiler lacks the rules of a time zone, it is zoning until those have come
// (zones.go). It keeps its old views until it has acquired the new ones, so those that stay the same are not hydrated
// again.
type subscription struct {
	group     *Group
	id        uint32
	revisions uint32 // the sum of the gates' revisions when the parts were chosen
	weight    int32  // the bytes that it is charged for, apart from its views
	state     subscriptionState
	// complete says that the client has been told that the query is complete. Only such a subscription has slots.
	// It is independent of the state: a complete query whose gate changes is unready again, and the client is not told.
	complete bool
	// bound says that its views were chosen for the group's present claims.
	bound bool
	// withheld says that it is ready, and waits for its turn at its user's budget. Opening gives that turn. See share.go.
	withheld  bool
	uncertain bool // it is left unanswered while others of its opening could push it out
	// mayLoad and priority are as in its protocol.Query. It has a load from when the client is told so until it is answered.
	mayLoad  bool
	opening  uint32
	priority int32
	load     *load

	text    *protocol.Query // until it has been parsed
	request compile.Request

	gates   []views.Use
	common  *commonUse    // if it may share a common view
	parts   [2]views.Use  // the shared part and the personal part; either may have no view
	overlap *rows.Overlap // of their rows when those were last counted, if they have a table in common

	bytes int // for which its rows counted at the last audit
	// passedOver is when a patch first left it unanswered although it was ready, or 0.
	passedOver time.Duration
	waits      time.Duration // since when it has not been ready
	expires    time.Duration // when its grace period ends, or 0 if it is open
}

type subscriptionState uint8

const (
	// compiling: it waits to be parsed, and joined with the user's read rules.
	compiling subscriptionState = iota + 1
	// zoning: it waits for the rules of a time zone, and is then compiled again.
	zoning
	// gating: it waits for its gates to be hydrated.
	gating
	// choosing: it waits for the compiler to work out which views follow from the facts of its gates.
	choosing
	// watching: it waits for a common view to be hydrated, to learn whether that mentions any of its user's tokens.
	watching
	// hydrating: it waits for those views.
	hydrating
	// ready: it has all its views, and they are the right ones for the latest facts of its gates.
	ready
	// dormant: it was refused because it does not fit the schema for now, and is tried again under the next.
	dormant
	// ended: it has been dropped or refused.
	ended
)

func (s subscriptionState) unready() bool { return compiling <= s && s < ready }

func (g *Group) subscribe(s *subscription) {
	s.group = g
	g.queries.add(s)
	g.hub.Stats.Queries++
	s.become(compiling)
	if s.text != nil {
		s.setWeight(textWeight(s.text))
	}
}

func textWeight(q *protocol.Query) int {
	const overhead = 256
	weight := overhead + len(q.Query)
	for name, value := range q.Params {
		weight += len(name) + len(value)
	}
	return weight
}

// become makes every transition, and keeps the group's counts true.
func (s *subscription) become(next subscriptionState) {
	g := s.group
	if next.unready() && !s.state.unready() {
		s.cancelLoad()
		s.waits = g.hub.now()
		g.planChores(s.waits + g.hub.config.Limits.Wait)
	} else if s.state.unready() && !next.unready() {
		g.endWait(s.waits, waitsFor[s.state], false)
	}
	g.hub.Stats.Waiting += bit(next.unready()) - bit(s.state.unready())
	g.queries.update(s, next, s.complete)
	if s.passedOver = 0; !next.unready() {
		g.user.reviewWithheld()
	}
	if next == compiling || next == choosing {
		g.enqueue(g.bindingClass())
	}
}

func (s *subscription) setComplete(complete bool) { s.group.queries.update(s, s.state, complete) }

// review moves the subscription as far as the state of its views allows.
func (s *subscription) review() {
	if s.state != gating && (s.state < watching || s.state > ready) {
		return
	}
	gatesReady, revisions, err := views.Inspect(s.gates...)
	if err == nil && s.common != nil && s.state != gating {
		err = s.common.err()
	}
	switch {
	case err != nil || !gatesReady:
	case s.state == gating || revisions != s.revisions:
		s.become(choosing)
	case s.state == watching && !s.common.last().Ready():
	case s.state == watching && !s.group.schema.Serves(s.request):
		// Its parts may read what a migration has taken away. The group is about to move, and compile it again.
	case s.state != watching && s.common != nil && s.common.outdated():
		s.become(choosing)
	default:
		if s.state == watching && !s.chooseCommon() {
			s.review() // of the next common view
			return
		}
		var partsReady bool
		if partsReady, _, err = views.Inspect(s.parts[:]...); partsReady && s.state == hydrating {
			s.becomeReady()
		} else if errors.Is(err, ivm.ErrOverBudget) && s.awaitsChoice() {
			return
		}
	}
	if errors.Is(err, views.ErrRetired) {
		s.bound = false
		s.become(compiling)
		s.group.schema.mustMove = s.group.schema.mustMove || s.group.schema.Outdated()
	} else if err != nil {
		s.refuse(err)
	}
}

// awaitsChoice reports whether a gate or a watch has yet to reach the tick at which a part failed, and if so waits for it.
//
// That tick may change which views the query needs. The part has then gone by a former fact, and counted rows that the user
// may not read. A refusal would tell of those rows, and end a query whose real answer fits.
func (s *subscription) awaitsChoice() bool {
	g := s.group
	span := g.hub.registry.Span(0)
	for _, gate := range s.gates {
		span.Narrow(gate.View)
	}
	s.common.views(span.Narrow)
	for _, part := range s.parts {
		if part.View != nil && part.FailedAt() > span.To {
			s.become(hydrating)
			g.hub.registry.Await(span.Slowest, reviewer{g})
			return true
		}
	}
	return false
}

// reviewer is a views.Waiter that has a group look at its subscriptions again.
type reviewer struct{ *Group }

func (r reviewer) Wake() { r.StateChanged() }

func (s *subscription) becomeReady() {
	g := s.group
	s.become(ready)
	g.usage.uncounted = true
	switch {
	case s.complete:
		g.patcher.rebind(s)
	case g.queries.count.unready > 0:
		g.patcher.sendAt(g.hub.Pacer.Partial(g.hub.now()))
	default:
		g.patcher.sendSoon()
	}
}

// bindingClass is the class of the subscription's new views. Those of a complete query stall every commit, so they are never
// paid for by the account that a costly new query puts in debt. Nor is a new query paid for by the other.
func (s *subscription) bindingClass() sched.Class {
	if s.group.state == live && !s.complete {
		return sched.Opening
	}
	return s.group.bindingClass()
}

// setGates gives the subscription the gates of a new compilation.
func (s *subscription) setGates(gates []compile.Form) {
	registry, old := s.group.hub.registry, s.gates
	s.bound, s.gates = false, make([]views.Use, len(gates))
	for i, form := range gates {
		registry.Acquire(&s.gates[i], form, nil, s.group, s.bindingClass())
	}
	for i := range old {
		registry.Release(&old[i])
	}
	s.become(gating)
}

func (s *subscription) setParts(forms []compile.Form) {
	registry := s.group.hub.registry
	var old [2]views.Use
	registry.Move(&old[0], &s.parts[0])
	registry.Move(&old[1], &s.parts[1])
	for i, form := range forms {
		registry.Acquire(&s.parts[i], form, s.parts[0].View, s.group, s.bindingClass())
	}
	registry.Release(&old[1])
	registry.Release(&old[0])
	s.bound = true
	s.become(hydrating)
}

// views calls f for each of the subscription's gates and parts.
func (s *subscription) views(f func(*views.View)) {
	for _, uses := range [...][]views.Use{s.gates, s.parts[:]} {
		for _, u := range uses {
			if u.View != nil {
				f(u.View)
			}
		}
	}
}

// ran returns for how long a view that the subscription waits for has had a core. That time is no wait. If it counted
// towards the deadline, a query that takes longer than Limits.Wait would be refused and tried again for ever.
func (s *subscription) ran() (longest time.Duration) {
	note := func(v *views.View) {
		if v != nil && !v.Ready() {
			longest = max(longest, v.Ran())
		}
	}
	s.views(note)
	s.common.views(note)
	return longest
}

// refuse ends the subscription for a reason, or makes it dormant if a later schema may cure that.
func (s *subscription) refuse(err error) {
	g := s.group
	if errors.Is(err, row.ErrMigrating) && s.expires == 0 {
		s.release()
		s.become(dormant)
	} else {
		s.end()
	}
	if errors.Is(err, ivm.ErrTooManyRows) {
		err = s.request.ExplainSize(err)
	}
	g.refuse(s.id, err)
}

// drop ends a subscription that the client has closed.
func (s *subscription) drop() {
	g := s.group
	s.end()
	g.patcher.addEnding(protocol.QueryState{ID: s.id, State: protocol.Dropped}, g.hub.Pacer.Unhurried(g.hub.now()))
}

func (s *subscription) end() {
	g := s.group
	s.release()
	s.become(ended)
	s.setWeight(0)
	g.queries.remove(s)
	g.hub.Stats.Queries--
}

// release lets go of all of the subscription's views. Its rows leave the replica with the next patch.
func (s *subscription) release() {
	registry := s.group.hub.registry
	if s.complete && s.group.state != left {
		s.group.patcher.slots.vacate(s)
	}
	s.endLoad()
	s.setComplete(false)
	s.setBytes(0)
	s.unwatch()
	registry.Release(&s.parts[1])
	registry.Release(&s.parts[0])
	for i := range s.gates {
		registry.Release(&s.gates[i])
	}
	s.overlap.Release()
	s.gates, s.overlap, s.bound = nil, nil, false
}

func (s *subscription) setWeight(weight int) {
	g, more := s.group, weight-int(s.weight)
	s.weight = int32(weight)
	g.user.Memory += more
	g.hub.users.weight += more
	if !g.usage.waived {
		g.user.addWeight(g, more)
	}
}

func (s *subscription) setBytes(bytes int) {
	s.group.usage.counted += bytes - s.bytes
	s.bytes = bytes
}

// answerable reports whether a subscription is ready but unanswered, and has all its results at a tick.
func (s *subscription) answerable(tick int64) bool {
	if s.state != ready || s.complete {
		return false
	}
	span := views.Span{From: tick, To: tick}
	s.views(span.Narrow)
	return span.Has(tick)
}
