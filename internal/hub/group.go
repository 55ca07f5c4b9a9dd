package hub

import (
	"cmp"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/registry"
	"github.com/levada-sync/levada/internal/resume"
	"github.com/levada-sync/levada/internal/rollover"
	"github.com/levada-sync/levada/internal/sched"
	"github.com/levada-sync/levada/protocol"
)

// Group is one client group on one socket. Package group has only the functions that make its patches.
//
// Events only take note and queue the group's task. When that has its turn, Start looks at all that has been noted, and
// does the one thing that is most urgent. So any number of events cost one look.
type Group struct {
	hub   *Hub
	user  *user
	task  sched.Task
	state groupState
	// unreviewed says that something has happened which may move a subscription to another state.
	unreviewed bool
	timing     timing

	// slots has the views of the complete subscriptions, and the rows that the client was last sent for each.
	slots   []slot
	replica replica
	news    news
	since   int64          // no patch may be made at an earlier tick
	taken   int64          // the tick at which its slots last took their views' rows
	awaited *registry.View // that it has asked the registry to be woken by
	socket  group.Socket

	subscriptions []*subscription // sorted by id
	closed        []*subscription // those in their grace period, the oldest first
	count         counts

	schema  *rollover.Version
	checked *rollover.ClientSchema // against which its queries were last checked
	// mustMove says that it cannot be sent any later version until it has moved to the latest schema.
	mustMove bool
	claims   query.Values
	// generation counts the changes of its claims or schema, each of which voids the compilations under way.
	generation int

	arrival   *arrival // until its first patch
	rehearsal *Group   // which prepares its views for the latest schema, if any
	client    string
	serial    uint64 // as in an Arrival
	place     int    // in the hub's list of groups
	record    func(*group.Record)
	records   recordTiming
	drops     *Drops
	// hadLargeView says that one of its views has had over half of the rows that a query may have.
	hadLargeView bool
	bytes        int // of its rows, as they count against its user's limit
}

type groupState uint8

const (
	// loading: it waits for its first patch, which answers all the queries of its hello.
	loading groupState = iota
	// live: it is sent a patch whenever its views have changed.
	live
	// rehearsing: it has no client, and only opens views for another group's sake (migrate.go).
	rehearsing
	// left: it has ended, and ignores every call.
	left
)

// arrival is what only the first patch needs.
type arrival struct {
	held    resume.Held
	settled uint64
	loaded  func() // nil once it has been called
}

func (a *arrival) endLoading() {
	if a != nil && a.loaded != nil {
		loaded := a.loaded
		a.loaded = nil
		loaded()
	}
}

// counts says how many subscriptions are in the states that hold a patch up.
type counts struct {
	compiling  int // that need the compiler
	unready    int // whose views are not all known and hydrated; this includes those that are compiling
	rebinding  int // those of the unready that the client takes for complete
	unanswered int // that the client has not been told are complete; they may be ready
}

func (h *Hub) newGroup(u *user, claims query.Values, a *arrival) *Group {
	g := &Group{hub: h, user: u, claims: claims, arrival: a, schema: h.schemas.Join()}
	g.task.Job, g.checked, g.timing.sent = g, g.schema.Client, h.now()-h.config.Gap
	g.planChores(h.now() + loadingReview)
	return g
}

// Open subscribes the group to queries.
func (g *Group) Open(queries []protocol.Query) {
	most := g.hub.config.Limits.Queries
	for _, q := range queries {
		if old := g.find(q.ID); old != nil && old.state == dormant {
			old.end() // the client has used the id again
		}
		for len(g.closed) > 0 && len(g.subscriptions) >= most {
			g.closed[0].drop() // its grace period is cut short, which is better than refusing an open query
		}
		switch {
		case g.state == left:
		case g.find(q.ID) != nil:
			g.fail(protocol.Errorf(protocol.BadMessage, "query id %d is in use", q.ID))
		case len(g.news.endings) > 4*most:
			g.fail(protocol.Errorf(protocol.Slow, "queries are opened faster than their answers are read"))
		case len(g.subscriptions) >= most:
			g.refuse(q.ID, tooManyQueries(most))
		case g.user.weight > g.hub.config.Limits.mostWeight():
			g.refuse(q.ID, queriesWeighTooMuch(g.hub.config.Limits.mostWeight()))
		default:
			g.subscribe(&subscription{id: q.ID, text: &q})
		}
	}
}

func (g *Group) search(id uint32) (int, bool) {
	return slices.BinarySearchFunc(g.subscriptions, id, func(s *subscription, id uint32) int { return cmp.Compare(s.id, id) })
}

func (g *Group) find(id uint32) *subscription {
	if i, found := g.search(id); found {
		return g.subscriptions[i]
	}
	return nil
}

// Close starts the grace period of queries, at the time when the node heard of that. A query that has not been answered
// is dropped at once. Close ignores ids that were refused or closed before.
func (g *Group) Close(heard time.Duration, ids []uint32) {
	for _, id := range ids {
		switch s := g.find(id); {
		case s == nil || s.expires != 0:
		case s.state == dormant:
			s.end()
		case !s.complete && g.state != loading && g.news.hasEnding(id):
			s.end() // the client has yet to hear that it was refused, and would take a drop for one before its time
		case !s.complete && g.state != loading:
			s.drop()
		default:
			s.expires, g.closed = max(heard+g.hub.config.Grace, 1), append(g.closed, s)
			g.drops.add(s.expires)
			g.planChores(s.expires)
		}
	}
}

// Refresh applies new claims to all of the group's queries, in one patch.
func (g *Group) Refresh(claims query.Values) {
	if g.state == left {
		return
	}
	g.claims, g.news.claims = claims, true
	g.generation++
	for _, s := range g.subscriptions {
		if s.state != dormant {
			s.bound = false
			s.become(compiling)
		}
	}
	g.sendSoon()
}

// Leave ends a group whose socket has closed. It does nothing if the hub has ended the group itself.
// It writes no record: the client would never hear of it, and so would resume from the one before.
func (g *Group) Leave() {
	h, was := g.hub, g.state
	if was == left {
		return
	}
	g.state = left
	g.arrival.endLoading()
	g.endRehearsal()
	for len(g.subscriptions) > 0 {
		g.subscriptions[len(g.subscriptions)-1].end()
	}
	g.setBytes(0)
	h.queue.Cancel(&g.task)
	h.patchAlarms.Clear(&g.timing.patchAlarm)
	h.choreAlarms.Clear(&g.timing.choreAlarm)
	g.slots, g.news, g.arrival = nil, news{}, nil
	h.leaveSchema(g.schema)
	if was != rehearsing {
		h.remove(g)
	}
}

func (g *Group) fail(reason *protocol.Error) {
	if g.state != left {
		g.socket.Send(reason)
		g.Leave()
	}
}

// Account implements registry.Subscriber.
func (g *Group) Account() *sched.Account { return &g.user.Account }

// StateChanged implements registry.Subscriber.
func (g *Group) StateChanged() {
	g.unreviewed = true
	g.enqueue(g.bindingClass())
}

// Wake implements registry.Waiter.
func (g *Group) Wake() {
	g.awaited, g.timing.awaitsTick = nil, false
	g.sendAt(g.hub.now())
}

func (g *Group) enqueue(class sched.Class) {
	if g.state != left {
		g.hub.queue.Add(&g.task, g.Account(), class, g.hub.now())
	}
}

// bindingClass says how urgent it is to bind the group's queries to views: to compile them, and to hydrate those views.
func (g *Group) bindingClass() sched.Class {
	switch {
	case g.state == rehearsing:
		return sched.Background
	case g.state == loading:
		return sched.Arriving
	case g.count.unanswered > 0:
		return sched.Opening
	}
	return sched.Bulk
}

// Start implements sched.Job. It first brings the subscriptions and the schema up to date. It then returns the step for a
// patch or a record if one is due, and otherwise the step that compiles queries.
func (g *Group) Start() sched.Step {
	if g.hub.Err() != nil {
		return nil
	}
	if g.unreviewed {
		g.review()
	}
	for g.schema.Outdated() && g.followSchema() {
	}
	if g.rehearsal != nil && !g.OnOldSchema() && g.count.unready == 0 {
		g.endRehearsal() // the group itself now holds the views
	}
	var step sched.Step
	if g.state == rehearsing && g.count.unready == 0 {
		g.arrival.endLoading()
	} else if g.state != rehearsing {
		step = g.startPatch()
	}
	switch {
	case g.count.compiling == 0 || g.mustMove || g.state == left:
	case step == nil:
		step = g.startCompiling()
	default:
		g.enqueue(g.bindingClass())
	}
	return step
}

// review moves each subscription as far as the state of its views allows.
func (g *Group) review() {
	g.unreviewed = false
	g.hub.queue.Charge(g.Account(), g.bindingClass(), time.Duration(len(g.subscriptions))*sched.CheckPrice)
	for i := len(g.subscriptions) - 1; i >= 0; i-- { // backwards, since one may end
		g.subscriptions[i].review()
	}
}
