// Package groups connects client groups to the views that their queries need, and decides when each is sent a patch.
//
// A Hub joins four parts that know nothing of each other's work: the queue of tasks (package sched), the shared views
// (views), the schemas that clients are on (rollover), and the making of patches (patch). What it adds is two state
// machines. A subscription (subscription.go) takes one query from its text to its views. A Group (group.go) is one task,
// which compiles its client's queries (compile.go) and sends it patches (patcher.go).
//
// A patch is always made at one whole version, at which every one of the group's complete queries has a result. A group
// waits only for its own views to reach that version.
//
// The package has no clock, lock or goroutine. Its owner takes one lock around every call, and runs workers like this:
//
//	lock; SetTime; fiber := Next; unlock; fiber.Slice; lock; SetTime; End(fiber)
package groups

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/pace"
	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/engine/rollover"
	"github.com/levada-sync/levada/internal/engine/rooms"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/engine/waits"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/protocol"
)

// Config is what a Hub needs to know.
type Config struct {
	Epoch row.Epoch // with the schema of the first tick
	// Compiler makes the compiler for a schema. It is called once for each.
	Compiler func(*row.Schema) *compile.Compiler
	Views    views.Config
	Limits   Limits

	Grace time.Duration // for which a closed query stays synced

	// As in a sched.Queue.
	Cores int
	Clock func() time.Duration

	// Recover has a panic in the work for one query refuse that query, instead of ending the process.
	Recover bool
	// RecordSoon, if set, has any change of keys recorded within twice this time, so that tiny tests have records.
	RecordSoon time.Duration
}

// Limits bounds what clients can ask of a node. None may be zero.
type Limits struct {
	Queries   int           // that one group has open
	Closed    int           // room for further ones, in their grace period
	UserBytes int           // of the queries and rows of all of one user's groups
	NodeBytes int           // that all views and queries retain
	Wait      time.Duration // for which a query may wait for the node, before it is refused as overloaded
}

// mostWeight bounds one user's queries apart from their rows. They are retained before any work is done for them, so unlike
// rows they do not come at the pace that the queue allows that user.
func (l Limits) mostWeight() int { return max(l.UserBytes/16, 4<<20) }

// userMemory bounds the memory of one user's views. UserBytes alone would not, since it may count only what a client is
// sent: not a view that is part way through or waits for a patch, nor any hidden row that a view has to remember.
// A small UserBytes gets more room for those, if the node has it.
func (l Limits) userMemory() int {
	const ample = 256 << 20
	return max(4*l.UserBytes, min(l.NodeBytes/8, ample))
}

// Hub is every group and view of one node.
type Hub struct {
	Stats Stats
	Times waits.Patches
	// Pacer says when news is due. The owner replaces it as the load changes.
	Pacer pace.Pacer

	config   Config
	queue    sched.Queue
	registry *views.Registry
	schemas  *rollover.Versions
	groups   map[string]*Group // by client id
	all      []*Group          // the same, in an order that a simulation can repeat
	users    users
	migrator migrator
	rooms    rooms.Node
	refusals refusals
	waits    waits.Log
	survey   lagSurvey
	round    round
	zones    zoneWaits

	// patchAlarms ring when a patch is due. The alarms for other chores are many and far off, and would make that heap deep.
	patchAlarms, choreAlarms sched.Alarms[*Group]

	staged     store.Tick // until it is published
	version    uint64     // the latest that is whole
	searchAt   int64      // the registry's Stats.Charged at which freeMemory next looks for a user who retains too much
	outOfTurn  int        // groups that are loading without a turn, and whose users are not far in debt
	damage     error
	patchSteps []*patchStep // spare ones
}

// Arrival is a client whose socket is to be served.
type Arrival struct {
	Client   string
	User     string
	Claims   query.Values
	Position protocol.Position
	Replica  resume.Replica // what the replica has at Position; nil if it is to be reset
	Churn    int            // how many of those keys its record does not account for
	Settled  uint64         // the last write that the client has seen settled
	Queries  []protocol.Query
	// The ids of the replica's schema, and of the one that the client expects the next patch under.
	Schema, Announced string
	Edits             bool // as in the hello

	// With a Loader, large queries are left loading. Post then has a function called under the lock, and does not wait for that.
	Loader patch.Loader
	Post   func(func())

	Socket patch.Socket
	Serial uint64              // higher for a socket that was accepted later
	Record func(*patch.Record) // takes a record to store
	// Loaded is called once: at the first patch, when the group ends, or when it waits for its socket or its user's share.
	Loaded func()
	Drops  *Drops // optional
	// Unsent, if set, counts the bytes of the user's patches that still wait for their sockets.
	Unsent *atomic.Int64
	// Lag, if set, is kept at how much further behind the client is than the node as a whole, as a time.Duration.
	Lag *atomic.Int64
	// Succeeds names a group that has only kept the views of this one open, as in a hand-over, and is about to leave.
	Succeeds string
}

// New starts at a whole version, and takes over the tick's snapshot. The Hub is to be shut down and closed.
func New(config Config, first store.Tick) *Hub {
	h := &Hub{config: config, groups: map[string]*Group{}, version: first.Version}
	h.queue.Recover, h.queue.Deadline, h.migrator.hub = config.Recover, config.Limits.Wait, h
	h.queue.MuchMemory, h.queue.Cores, h.queue.Clock = config.Limits.userMemory()/4, config.Cores, config.Clock
	h.registry = views.New(config.Views, &h.queue, first)
	h.schemas = rollover.New(config.Epoch.Schema, config.Compiler)
	h.rooms = rooms.Node{Queue: &h.queue, Views: h.registry, Schemas: h.schemas, Leave: h.migrator.leave}
	return h
}

// Shutdown ends every group with a reason. After it, only End may be called, for the fibers that are out, and then Close.
func (h *Hub) Shutdown(reason *protocol.Error) {
	for len(h.all) > 0 {
		h.all[len(h.all)-1].fail(reason)
	}
	h.registry.Stop()
}

// Abandon is Shutdown for a hub that a panic has left in an unknown state. Every client is sent the reason, whatever else fails.
// The function that it is given must call its argument, and recover from any panic of that.
func (h *Hub) Abandon(reason *protocol.Error, try func(func())) {
	all := slices.Clone(h.all)
	for _, g := range all {
		try(func() { g.patcher.socket.Send(reason) })
		try(g.arrival.endLoading)
	}
	for _, g := range all {
		try(g.Leave)
	}
	try(h.registry.Stop)
}

// Close releases every snapshot and every row.
func (h *Hub) Close() {
	h.registry.Close()
	h.schemas.Close()
	if h.queue.Close(); invariants.Enabled && h.Err() == nil {
		h.config.Views.Env.Rows.CheckEmpty()
	}
}

// Err returns the first failed read of the copy. After one, no further patch is made, and the hub must be shut down.
func (h *Hub) Err() error { return cmp.Or(h.damage, h.registry.Err()) }

// SetTime tells the present, as any duration that only grows.
func (h *Hub) SetTime(now time.Duration) { h.queue.Now = max(h.queue.Now, now) }

func (h *Hub) now() time.Duration { return h.queue.Now }

// Queue returns the queue of tasks, to be looked at.
func (h *Hub) Queue() *sched.Queue { return &h.queue }

// Views returns the registry, to be looked at.
func (h *Hub) Views() *views.Registry { return h.registry }

// Version returns the latest whole version.
func (h *Hub) Version() uint64 { return h.version }

// Public returns what clients get of the schema of that version.
func (h *Hub) Public() *row.Public { return h.schemas.Latest.Whole }

// Compiler returns the compiler for the schema of that version.
func (h *Hub) Compiler() *compile.Compiler { return h.schemas.Latest.Compiler }

// Poll queues the work whose time has come, and returns when more may.
func (h *Hub) Poll() (next time.Duration) {
	now := h.now()
	h.waits.NoticeLateness(now, h.queue.Late())
	for g, ok := h.ringPatchAlarm(now); ok; g, ok = h.ringPatchAlarm(now) {
		g.patcher.enqueue()
	}
	for g, ok := h.choreAlarms.Ring(now); ok; g, ok = h.choreAlarms.Ring(now) {
		g.doChores()
	}
	h.freeMemory()
	h.registry.ReviewPayers()
	next = h.round.poll(&h.queue, h.endIdleDelays, h.survey.poll(h, h.zones.poll(now, h.migrator.poll())))
	return h.patchAlarms.Next(h.choreAlarms.Next(next))
}

// ringPatchAlarm returns a group whose patch is due by some time. It starts to fetch those that follow, and then their
// accounts, since hundreds fall due together.
func (h *Hub) ringPatchAlarm(by time.Duration) (g *Group, ok bool) {
	const ahead = 4
	if g, ok = h.patchAlarms.Ring(by); ok {
		if later := h.patchAlarms.Upcoming(2 * ahead); later != nil {
			mapped.Prefetch(later, sched.TaskCacheLines)
		}
		if later := h.patchAlarms.Upcoming(ahead); later != nil {
			later.upkeep.Prefetch()
		}
	}
	return g, ok
}

// Next returns the slice of work that is most urgent, as sched.Queue.Next does.
func (h *Hub) Next() *sched.Fiber { return h.queue.Next() }

// End follows each slice of a fiber that Next has returned.
func (h *Hub) End(f *sched.Fiber) {
	job := f.Job()
	h.queue.End(f)
	if v, ok := job.(*views.View); ok {
		v.SliceEnded()
	}
}

// Stage takes over a tick and its snapshot. Views().Match, without the lock, and Publish must follow in turn, until that
// reports true. Together they only find out which views and groups have work, and queue that.
func (h *Hub) Stage(t store.Tick) {
	for i := 0; t.Schema != nil && i < len(h.all); i++ {
		h.all[i].patcher.noteMigration()
	}
	last, before := h.registry.Latest()
	t, migrated, err := h.schemas.Translate(h.now(), t, last+1, before)
	h.damage = cmp.Or(h.damage, err)
	if migrated {
		h.registry.Retire(h.schemas.Gone)
	}
	h.registry.Stage(t)
	if h.staged = t; migrated {
		h.migrator.begin()
	}
}

// Publish reports whether clients may now be shown the staged tick.
func (h *Hub) Publish() bool {
	if !h.registry.Publish() {
		return false
	}
	if !h.staged.More {
		h.version = h.staged.Version
		h.round.begin(h.now())
	}
	number, _ := h.registry.Latest()
	h.followLedger(h.staged, number)
	if h.staged = (store.Tick{}); invariants.Enabled {
		h.check()
	}
	return true
}

// Join starts serving a group, in place of any older socket of the same.
func (h *Hub) Join(a Arrival) *Group {
	if older := h.groups[a.Client]; older != nil {
		reason := protocol.Errorf(protocol.Replaced, "this group has connected again")
		if older.serial > a.Serial {
			// This hello is from a socket that the client has most likely given up, so the one in use must not stop it.
			reason = protocol.Errorf(protocol.Unavailable, "a hello on an earlier socket of this group came late")
		}
		older.fail(reason)
	}
	if standIn := h.groups[a.Succeeds]; standIn != nil {
		standIn.waiveCharges()
	}
	g := h.newGroup(h.users.join(a.User), a.Claims, &arrival{replica: a.Replica, settled: a.Settled, loaded: a.Loaded})
	g.client, g.patcher.socket, g.serial, g.recorder.store, g.drops = a.Client, a.Socket, a.Serial, a.Record, a.Drops
	g.patcher.unsent, g.lag, g.patcher.loader, g.patcher.post = a.Unsent, a.Lag, a.Loader, a.Post
	g.patcher.replica = replica{position: a.Position, churn: a.Churn, schema: a.Schema, announced: a.Announced, edits: a.Edits}
	g.patcher.tables = row.SubsetOf(a.Announced)
	g.place, h.all, h.groups[a.Client] = len(h.all), append(h.all, g), g
	g.user.groups = append(g.user.groups, g)
	h.Stats.Groups++
	h.queue.BeginLoad(&g.opening)
	h.startLedger(g)
	g.Open(a.Queries)
	g.patcher.sendSoon()
	g.arrival.reviewTurn(g)
	g.bindSession()
	return g
}

func (h *Hub) remove(g *Group) {
	last := len(h.all) - 1
	h.all[g.place] = h.all[last]
	h.all[g.place].place = g.place
	h.all[last], h.all = nil, h.all[:last]
	delete(h.groups, g.client)
	g.user.groups = slices.DeleteFunc(g.user.groups, func(other *Group) bool { return other == g })
	h.users.leave(h.now(), g.user)
	h.Stats.Groups--
}
