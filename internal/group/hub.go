// Package group keeps each client group's replica equal to what its queries need.
//
// A Hub subscribes groups to shared views (subscription.go, shared.go, seat.go), counts for each group how many times it
// needs each row (replica.go), and turns what changed into patches (patch.go) when they are due (schedule.go). A patch
// is only ever made at a whole version, and for a group all of whose complete queries are at that version. A
// subscription waits for its view; a group is held while one that its client counts on does, or until it has moved on.
//
// The package has no clock, socket or goroutine: events go in, and frames and records come out through the callbacks
// of an Arrival. One goroutine calls a Hub in a loop like this, with time as any duration that only grows:
//
//	Advance, Join, Open, Close, Refresh, Leave    as they happen
//	NextOpening → view.Opener.Open → Opened       the middle step on any goroutine, however late
//	Adopt, and then Scout and MoveOn              after a migration (migrate.go), the last two at any pace
//	Flush                                         after any of those, and at the time that it returns
package group

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/resume"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/view"
	"github.com/levada-sync/levada/protocol"
)

// Config is what a Hub needs to know.
type Config struct {
	Epoch    row.Epoch       // with the schema of the first tick
	Compiler *query.Compiler // for that
	Budget   Budget

	Grace time.Duration // for which a closed query stays synced
	Gap   time.Duration // the least between one group's patches

	ReviewSeats time.Duration // in place of reviewSeats
	RecordSoon  time.Duration // if set, any change of keys is recorded within twice this, so that tiny tests have records

	Unshared bool // no two groups share a view, which lets a test show that sharing changes no answer
}

// Budget bounds what clients can ask of a node.
type Budget struct {
	View     view.Budget
	Queries  int // of one group, with those in their grace period
	UserRows int // held by all of one user's views
	UserWork int // that ticks do for one user in a second
	NodeRows int // held by all views
}

// Hub is every group and view of one node.
type Hub struct {
	Stats Stats
	// Strained says that the node has little time to spare, so that users who take much of it are refused.
	Strained bool
	// Hold is how long a change that no client has asked for waits for others to share its patch.
	Hold time.Duration

	config Config
	views  *view.Set
	shared map[string]*shared // by form
	groups map[string]*Group  // by client id
	users  map[string]*user

	version uint64
	partway bool // through a transaction of several ticks, until the last has been taken
	ticking bool // views and subscriptions are being taken through one
	trail   trail
	now     time.Duration
	size    int // of all views

	unsettled []*shared       // whose subscriptions have to be looked at again
	reseated  []*subscription // and so have these
	reviews   []*shared       // common views that may no longer mention some of their users
	accounts  map[*query.Plan]*account
	damage    error // of the copy, met while settling

	migration
	allowances
	openings
	schedule
	scratch  scratch
	refusals []protocol.QueryState
}

// Stats counts what a Hub has done.
type Stats struct {
	Groups, Queries           int64 // now
	Waiting                   int64 // queries without their view, now
	Opening                   int64 // views waiting or being opened, now
	Parked                    int64 // those of them that wait for the costly worker
	Patches, PatchBytes       int64
	Puts, Deletes             int64
	Resumes, Resets, Refusals int64
	OverBudget, BadQueries    int64 // of the refusals
	Reopenings, Records       int64
	SeatsTaken                int64 // queries that a common view answered at once
	SeatsLeft, SeatsRegained  int64 // moves from a common view to a personal one, and back
	MadeToMove                int64 // groups that a migration has held
	FrozenPatches             int64
	SetAside                  int64 // of the reopenings
}

// Arrival is a client whose socket is to be served.
type Arrival struct {
	Client   string
	User     string
	Claims   query.Values
	Position protocol.Position
	Held     resume.Held // what the replica holds at Position; nil if it is to be reset
	Churn    int         // how many of those keys its record does not account for
	Settled  uint64      // the last write that the client has seen settled
	Queries  []Query
	// The ids of the replica's schema, and of the one that the client expects the next patch under.
	Schema, Announced string

	Socket Socket
	Serial uint64        // higher for a socket that was accepted later
	Record func(*Record) // takes a record to store
	Loaded func()        // is called once: at the first patch, when the group ends, or when a view of it is parked
	Drops  *Drops        // optional
}

// NewHub starts at a whole version, and takes over the tick's snapshot.
func NewHub(config Config, first store.Tick) *Hub {
	config.ReviewSeats = cmp.Or(config.ReviewSeats, reviewSeats)
	h := &Hub{
		config: config, views: view.NewSet(config.Budget.View, first), version: first.Version,
		shared: map[string]*shared{}, groups: map[string]*Group{}, users: map[string]*user{},
		allowances: allowances{sizes: newCommons(2 * config.Budget.UserRows), weights: newCommons(MaxWeight)},
	}
	h.era, h.former = newEra(config.Compiler), store.NewFormer(config.Epoch.Schema)
	h.eras = []*era{h.era}
	h.meter.hub, h.views.Meter = h, &h.meter
	return h
}

// Shutdown ends every group with a reason, and releases the snapshots of all but unfinished openings.
func (h *Hub) Shutdown(reason *protocol.Error) {
	for _, g := range h.groups {
		g.socket.Send(reason)
		g.finish()
	}
	h.views.Close()
	h.former.Close()
}

// Views returns the hub's views, for their statistics.
func (h *Hub) Views() *view.Set { return h.views }

// Advance takes every view and group through a tick, and takes over its snapshot.
// After an error from this or any other method the copy is damaged, and only Shutdown may be called.
func (h *Hub) Advance(t store.Tick) error {
	h.partway, h.ticking = h.partway || t.More, true
	t, narrowed, err := h.former.Translate(t, h.views.Snapshot())
	if narrowed {
		h.narrow(t.Schema != nil)
	}
	if err := cmp.Or(err, h.views.Advance(t, h.viewChanged)); err != nil {
		return err
	}
	h.settle()
	h.trail.reset()
	h.ticking = false
	if err := h.followLedger(t); err != nil {
		return err
	}
	h.partway = t.More
	if !t.More {
		h.version = t.Version
		h.tell()
	}
	return h.damage
}

// Join starts serving a group, in place of any older socket of the same.
func (h *Hub) Join(now time.Duration, a Arrival) (*Group, error) {
	if older := h.groups[a.Client]; older != nil {
		reason := protocol.Errorf(protocol.Replaced, "this group has connected again")
		if older.serial > a.Serial {
			// This hello is from a socket that the client has most likely given up, so the one in use must not stop it.
			reason = protocol.Errorf(protocol.Unavailable, "a hello on an earlier socket of this group came late")
		}
		h.fail(older, reason)
	}
	return h.join(now, a, false)
}

func (h *Hub) join(now time.Duration, a Arrival, moved bool) (*Group, error) {
	h.now = now
	u := h.users[a.User]
	if u == nil {
		u = &user{name: a.User}
		h.users[a.User] = u
	}
	g := &Group{
		client: a.Client, user: u, claims: a.Claims, socket: a.Socket, record: a.Record, position: a.Position,
		queries:  make(map[uint32]*subscription, len(a.Queries)),
		arriving: &arriving{held: a.Held, settled: a.Settled, loaded: a.Loaded, moved: moved},
		clock:    clock{patched: now - h.config.Gap},
	}
	g.era, g.schema, g.announced, g.news.schema = h.era, a.Schema, a.Announced, true
	h.era.groups++
	g.replica.churn, g.drops, g.serial = a.Churn, a.Drops, a.Serial
	u.groups++
	h.groups[a.Client] = g
	h.Stats.Groups++
	h.Open(g, a.Queries)
	h.wake(g)
	return g, h.readLedger(g)
}

var errTooMany = errors.New("too many open queries, or too large ones")

// Open subscribes a group to queries.
func (h *Hub) Open(g *Group, queries []Query) {
	for _, q := range queries {
		if q.by != nil && q.by != h.era.compiler {
			q.Compile(h.era.compiler.For(g.claims))
		}
		for len(g.closed) > 0 && len(g.queries) >= h.config.Budget.Queries {
			h.expire(g) // its grace is cut short, which is better than refusing an open query
		}
		switch {
		case g.ended:
		case g.queries[q.id] != nil:
			h.fail(g, protocol.Errorf(protocol.BadMessage, "query id %d is in use", q.id))
		case max(len(g.news.states), len(g.latest().states)) > 4*h.config.Budget.Queries:
			h.fail(g, protocol.Errorf(protocol.Slow, "queries are opened faster than their answers are read"))
		case q.err != nil:
			h.turnDown(g, q)
		case len(g.queries) >= h.config.Budget.Queries || !h.weights.allows(g.user.weight, q.Weight(), len(h.users)):
			h.report(g, refusal(q.id, errTooMany))
		default:
			h.forgetDormant(g, q.id) // the client has used the id again
			h.subscribe(g, h.siftNew(g, q))
		}
	}
	h.hurry(g)
}

// Close starts the grace period of queries. It ignores ids that were refused or closed before.
func (h *Hub) Close(now time.Duration, g *Group, ids []uint32) {
	for _, id := range ids {
		if s := g.queries[id]; h.Strained && s != nil && !s.complete && g.arriving == nil && g.frozen.find(id) < 0 {
			h.drop(s) // it was never synced, and a busy node has better things to open
		} else {
			h.close(g, id, now+h.config.Grace)
		}
	}
}

func (h *Hub) close(g *Group, id uint32, expires time.Duration) {
	h.forgetDormant(g, id)
	s := g.queries[id]
	if i := g.frozen.find(id); s == nil && i >= 0 { // its client has yet to hear that it is refused
		s = g.frozen.parts[i].of
	}
	if s != nil && !s.closed {
		s.closed, s.expires = true, expires
		g.closed = append(g.closed, s)
		g.drops.add(expires)
		h.plan(g, expires)
	}
}

// Queries returns a group's queries, to be compiled again for new claims.
func (h *Hub) Queries(g *Group) (queries []Query) {
	for _, s := range g.sorted() {
		queries = append(queries, s.query())
	}
	return queries
}

// CompilerOf returns the one that a group's queries are for.
func (h *Hub) CompilerOf(g *Group) *query.Compiler { return cmp.Or(g.era, h.era).compiler }

// Refresh applies new claims to all of a group's queries, in one patch. It takes what Queries returned, each compiled
// for those claims; no query may have been opened since.
func (h *Hub) Refresh(g *Group, claims query.Values, queries []Query) {
	if g.ended {
		return
	}
	h.freeze(g)
	g.claims, g.latest().claims = claims, true
	for _, s := range g.sorted() {
		if s.lost {
			continue
		}
		q := s.query()
		i, ok := slices.BinarySearchFunc(queries, s.id, func(q Query, id uint32) int { return cmp.Compare(q.id, id) })
		if ok && queries[i].by == g.era.compiler {
			q = queries[i]
		} else { // the group has moved on meanwhile
			q.Compile(g.era.compiler.For(claims))
		}
		h.rebind(s, q)
	}
	h.wake(g)
}

// Leave ends a group whose socket has closed. It does nothing if the hub has ended the group itself.
// It writes no record: the client would never hear of it, and so would resume from the one before.
func (h *Hub) Leave(g *Group) {
	if g.ended {
		return
	}
	g.finish()
	if g.frozen != nil {
		for _, p := range g.frozen.parts {
			h.releaseStill(p.rows)
		}
		g.frozen = nil
	}
	for _, s := range g.sorted() {
		h.unsubscribe(s)
	}
	for id := range g.dormant {
		h.forgetDormant(g, id)
	}
	g.replica.discard(&h.views.Rows)
	delete(h.groups, g.client)
	h.leaveEra(g.era)
	g.user.groups--
	if g.user.groups == 0 {
		h.forget(g.user)
	}
	h.Stats.Groups--
}

func (g *Group) finish() {
	g.ended = true
	if g.arriving != nil {
		g.arriving.loaded()
		g.arriving = nil
	}
}

func (h *Hub) fail(g *Group, reason *protocol.Error) {
	g.socket.Send(reason)
	h.Leave(g)
}
