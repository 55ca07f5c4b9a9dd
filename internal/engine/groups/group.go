package groups

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/rooms"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/protocol"
)

// Group is one client group on one socket. Package patch has only the functions that make its patches.
//
// It joins five parts, each with its own state: its queries (queries.go), the patcher that sends its rows (patcher.go), the
// schema that it is on (migrate.go), what it counts against its user's limits (budget.go), and its recorder (record.go).
//
// Events only take note and queue the group's task. When that has its turn, Start looks at all that has been noted, and
// does the one thing that is most urgent. So any number of events cost one look.
type Group struct {
	task  sched.Task // first, so that the queue fetches what a patch reads
	hub   *Hub
	user  *user
	state groupState
	// unreviewed says that something has happened which may move a subscription to another state.
	unreviewed bool
	upset      bool          // that may be one that is ready
	namedZone  bool          // one of its queries has had a time zone
	lags       bool          // its lag was last published as more than 0
	lag        *atomic.Int64 // as in an Arrival
	upkeep     sched.Client  // of its user's account for repairs and patches

	patcher  patcher
	queries  queryTable
	schema   groupSchema
	usage    usage
	recorder recorder
	session  *session // nil without a session rule

	passedOver time.Duration // since when patches have kept it from compiling, or 0
	arrival    *arrival      // until its first patch

	opening sched.Client // of its user's other account
	claims  query.Values
	// generation counts the changes of its claims or schema, each of which voids the compilations under way.
	generation int

	client     string
	serial     uint64 // as in an Arrival
	place      int    // in the hub's list of groups
	drops      *Drops
	choreAlarm sched.Alarm
	rooms      rooms.Gates
}

type groupState uint8

const (
	// loading: it waits for its first patch, which gives the state of all the queries of its hello.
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
	replica   resume.Replica
	settled   uint64
	loaded    func() // nil once it has been called
	outOfTurn bool   // it has given up its turn early, and loaded now only ends its place in Hub.outOfTurn
}

func (a *arrival) endLoading() {
	if a != nil && a.loaded != nil {
		loaded := a.loaded
		a.loaded = nil
		loaded()
	}
}

// mostOutOfTurn keeps a crowd of honest arrivals, whose users may all be a little in debt, from all loading at once.
const mostOutOfTurn = 256

// reviewTurn has a loading group give its turn to the next arrival once its user has gone beyond its share. The queue puts
// its work behind that arrival's anyway. Otherwise a few dozen attackers could take every turn for seconds.
func (a *arrival) reviewTurn(g *Group) {
	switch h := g.hub; {
	case g.user.Heavy(h.now()):
		a.endLoading()
	case g.state == loading && !a.outOfTurn && g.user.Debt(h.now()) > 0 && h.outOfTurn < mostOutOfTurn:
		a.endLoading()
		a.outOfTurn, a.loaded = true, func() { h.outOfTurn-- }
		h.outOfTurn++
	}
}

func (h *Hub) newGroup(u *user, claims query.Values, a *arrival) *Group {
	g := &Group{hub: h, user: u, claims: claims, arrival: a}
	g.opening.Account, g.upkeep.Account = &u.Account, &u.upkeep
	g.task.Job, g.task.Flocks, g.schema = g, true, joinSchema(h.schemas)
	g.patcher = patcher{group: g, hub: h}
	g.planChores(h.now() + loadingReview)
	return g
}

// Open subscribes the group to queries.
func (g *Group) Open(queries []protocol.Query) {
	most := g.hub.config.Limits.Queries
	g.user.openings++
	for _, q := range queries {
		if old := g.queries.find(q.ID); old != nil && old.state == dormant {
			old.end() // the client has used the id again
		}
		for len(g.queries.closed) > 0 && len(g.queries.all) >= most+g.hub.config.Limits.Closed {
			g.queries.closed[0].drop() // its grace period is cut short, which is better than refusing an open query
		}
		switch {
		case g.state == left, g.session.is(sessionEnded):
		case g.queries.find(q.ID) != nil:
			g.fail(protocol.Errorf(protocol.BadMessage, "query id %d is in use", q.ID))
		case len(g.patcher.news.endings) > most+max(3*most, protocol.MaxUnanswered):
			g.fail(protocol.Errorf(protocol.Slow, "queries are opened faster than their answers are read"))
		case len(g.queries.all)-len(g.queries.closed) >= most:
			g.refuse(q.ID, tooManyQueries(most))
		case !g.user.mayWeigh(g, g.hub.config.Limits.mostWeight(), nil):
			g.refuse(q.ID, queriesWeighTooMuch(g.hub.config.Limits.mostWeight()))
		default:
			g.subscribe(&subscription{id: q.ID, opening: g.user.openings, text: &q, priority: q.Priority, mayLoad: q.MayLoad})
		}
	}
}

// Close starts the grace period of queries, at the time when the node heard of that. A query that has not been answered
// is dropped at once. Close ignores ids that were refused or closed before.
func (g *Group) Close(heard time.Duration, ids []uint32) {
	for _, id := range ids {
		switch s := g.queries.find(id); {
		case s == nil || s.expires != 0:
		case s.state == dormant:
			s.end()
		case !s.complete && g.state != loading && g.patcher.news.hasEnding(id):
			s.end() // the client has yet to hear that it was refused, and would take a drop for one before its time
		case !s.complete && g.state != loading:
			s.drop()
		default:
			g.queries.close(s, heard+g.hub.config.Grace)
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
	g.patcher.last.put(views.Stamp{}, nil)
	g.claims, g.patcher.news.claims, g.patcher.last = claims, true, nil
	g.generation++
	g.rooms.Review(true)
	for _, s := range g.queries.all {
		if s.state != dormant {
			s.bound = false
			s.become(compiling)
		}
	}
	g.patcher.sendSoon()
	g.refreshSession()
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
	g.hub.migrator.endRehearsal(g)
	g.endQueries()
	g.session.release(h)
	g.session = nil
	g.user.setBytes(g, 0)
	h.survey.publish(g, 0)
	h.queue.Cancel(&g.task)
	h.queue.EndLoad(&g.opening)
	g.rooms.Release()
	h.patchAlarms.Clear(&g.patcher.alarm)
	h.choreAlarms.Clear(&g.choreAlarm)
	g.patcher.last.put(views.Stamp{}, nil)
	g.patcher.slots.release(&g.task)
	g.patcher.slots, g.patcher.news, g.patcher.last, g.arrival = slots{}, news{}, nil, nil
	h.migrator.leave(g.schema.Version)
	if was != rehearsing {
		h.remove(g)
	}
}

func (g *Group) endQueries() {
	for len(g.queries.all) > 0 {
		g.queries.all[len(g.queries.all)-1].end()
	}
}

func (g *Group) fail(reason *protocol.Error) {
	if g.state != left {
		g.patcher.socket.Send(reason)
		g.Leave()
	}
}

// Prefetch implements sched.Prefetcher.
func (g *Group) Prefetch() {
	const socketLines = 5
	if u := g.user; u != nil { // see mapped.Prefetch
		mapped.Prefetch(&u.bytes, 1)
	}
	mapped.Prefetch(g.patcher.unsent, 1)
	mapped.PrefetchBehind(g.patcher.socket, socketLines)
	g.patcher.slots.prefetch()
}

// Payer implements views.Subscriber.
func (g *Group) Payer(class sched.Class) *sched.Client {
	if class.KeepsUp() {
		return &g.upkeep
	}
	return &g.opening
}

func (g *Group) charge(class sched.Class, cost time.Duration) {
	payer := g.Payer(class)
	if g.patcher.news.expired {
		payer = &g.user.dropping // or work that has come before everybody's would not count against that account
	}
	g.hub.queue.Charge(payer, class, cost)
}

// RowsChanged implements views.Subscriber.
func (g *Group) RowsChanged(view views.ID, news views.News, arrived time.Duration) {
	if g.patcher.slots.changed.Add(view); news != views.NoNews {
		g.patcher.rowsChanged(news == views.BulkNews, arrived)
	}
}

// Views implements views.Lender.
func (g *Group) Views() []views.ID { return g.patcher.slots.ids }

// PausedAt implements views.Subscriber.
func (g *Group) PausedAt() (tick int64, paused bool) {
	t := &g.patcher.timer
	return g.patcher.since, t.pausedSince != 0 || t.due != 0 && !t.socketWasBusy
}

// Meeting implements views.Subscriber.
func (g *Group) Meeting() (tick *int64, awaited bool) {
	return &g.patcher.meeting, g.patcher.timer.pausedSince != 0 && g.patcher.since < g.patcher.meeting
}

// StateChanged implements views.Subscriber.
func (g *Group) StateChanged() {
	g.upset = true
	g.Hydrated()
}

// Hydrated implements views.Subscriber. It concerns only the subscriptions that are not ready, so the views of the others
// need not be read.
func (g *Group) Hydrated() {
	g.unreviewed = true
	if g.state != rehearsing && g.retainsMuch() {
		g.enqueue(sched.Upkeep) // its audit must not wait behind all the hydrations that it has asked for
	} else {
		g.enqueue(g.bindingClass())
	}
}

func (g *Group) enqueue(class sched.Class) {
	g.task.Last = g.patcher.timer.burst && g.queries.count.compiling == 0
	switch q := &g.hub.queue; {
	case g.state == live && g.patcher.news.expired && !g.patcher.socket.Busy():
		q.Add(&g.task, &g.user.dropping, sched.Upkeep, q.Now)
	case g.state == live && class == sched.Upkeep && g.patcher.timer.oldest != 0 && g.user.upkeep.Heavy(q.Now):
		// Repairs are due when their commits arrived. Views that are far behind would else all go on, several times over,
		// before the patch had its turn. The user's debt keeps this from passing anybody else's work.
		q.Add(&g.task, &g.upkeep, class, g.patcher.timer.oldest-1)
	case g.state != left:
		q.Add(&g.task, g.Payer(class), class, q.Now)
	}
}

// bindingClass says how urgent it is to bind the group's queries to views: to compile them, and to hydrate those views.
func (g *Group) bindingClass() sched.Class {
	switch {
	case g.state == rehearsing:
		return sched.Background
	case g.state == loading:
		return sched.Arriving
	case g.queries.count.unanswered > 0 && g.queries.count.rebinding == 0:
		return sched.Opening
	case g.patcher.timer.prompt, g.queries.count.unanswered > 0:
		return sched.Awaited
	case g.queries.count.unready == 0:
		return sched.Rebinding
	}
	return sched.Bulk
}

// Start implements sched.Job. It first brings the subscriptions and the schema up to date. It then returns the step for a
// patch or a record if one is due, and otherwise the step that compiles queries.
func (g *Group) Start() sched.Step {
	if g.hub.Err() != nil {
		return nil
	}
	forBurst := g.task.Last && g.task.Class() == sched.Bulk
	if g.unreviewed {
		g.review()
	}
	for g.state != left && g.schema.Outdated() && g.hub.migrator.followSchema(g) {
	}
	if g.state == left { // for want of a session
		return nil
	}
	if g.schema.rehearsal != nil && !g.OnOldSchema() && g.queries.count.unready == 0 {
		g.hub.migrator.endRehearsal(g) // the group itself now retains the views
	}
	var step sched.Step
	if g.state == rehearsing && g.queries.count.unready == 0 {
		g.arrival.endLoading()
	} else if g.state != rehearsing && !g.compilesFirst() {
		step = g.patcher.startPatch()
	} else if g.state == live && g.patcher.timer.due != 0 {
		g.patcher.enqueue()
	}
	switch {
	case !g.mayCompile():
		g.passedOver = 0
	case step == nil && forBurst: // the patches behind this turn are not to wait for that work
		g.enqueue(g.bindingClass())
	case step == nil:
		step, g.passedOver = g.startCompiling(), 0
	default:
		g.passedOver = cmp.Or(g.passedOver, g.hub.now(), 1)
		g.enqueue(g.bindingClass())
	}
	return step
}

func (g *Group) mayCompile() bool {
	return g.queries.count.compiling > 0 && !g.schema.mustMove && g.state != left
}

// compilesFirst reports whether the group's patch has to wait for one turn. On an overloaded node it has news at every turn, and
// would otherwise never compile a query.
func (g *Group) compilesFirst() bool {
	const longestWait = time.Second
	return g.passedOver != 0 && g.hub.now()-g.passedOver >= longestWait && g.mayCompile() && !g.patcher.news.expired
}

// review moves each subscription as far as the state of its views allows.
func (g *Group) review() {
	upset := g.upset
	g.unreviewed, g.upset = false, false
	g.reviewSession()
	g.charge(g.bindingClass(), time.Duration(len(g.queries.all))*sched.CheckPrice)
	for i := len(g.queries.all) - 1; i >= 0; i-- { // backwards, since one may end
		if s := g.queries.all[i]; s.state != ready || upset || g.upset {
			s.review()
		}
	}
}
