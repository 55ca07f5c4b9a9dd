// Package core is the Go client without its sockets, clock and goroutines: messages and the time go in, and Effects
// come out. Package client runs it for real; a simulation can run it from a seed, and gets the same effects each time.
//
// It promises that the replica only ever moves by whole, checked patches, that all queries change in one step, and that
// nothing is sent or shown that a restart could contradict. One goroutine at a time may use a Core.
package core

import (
	"cmp"
	"encoding/json"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/levada-sync/levada/client/link"
	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/protocol"
)

// Config is what a Core needs from its surroundings.
type Config struct {
	Addrs    []string // at least one
	Rand     *rand.Rand
	Mutators map[string]Mutator
	// RetryRefused opens a refused query again with back-off, and keeps it Partial if the reason is protocol.Overloaded.
	// Without it every refusal but protocol.Migrating is final, and a query's id is always the one in the protocol.
	RetryRefused bool
	// EarlyHello lets Send have the hello together with Dial, so that it can travel in the upgrade request.
	EarlyHello bool
	// Stored says that the caller keeps what Save returns, so that it may come back from a backup.
	Stored bool
	// Stepwise has every patch in the next Effects. Otherwise some are gathered while a long queue of writes drains.
	Stepwise bool
	// User, if set, is the "sub" that every token must have.
	User string
	// Tables are to be known before any query names them, though the schema is large.
	Tables []string
	// IDs, if set, is shared with the program, which draws from it for its inserts.
	IDs *TemporaryIDs
	// Received, if set, sees each whole message and patch of the present socket, just before it is handled.
	Received func(frame []byte, binary bool)
	// Toll, if set, is that of the replica.
	Toll replica.Toll
}

// Effects is what the caller must do after an input, in the order of the fields.
type Effects struct {
	// Save asks that the result of Core.Save be durable before anything below is done. A caller that never restores a
	// Core may ignore it.
	Save bool

	Hangup error // the present socket has ended for this reason

	// The caller keeps its connections by number, and closes each one that is neither Socket nor Spare.
	Socket uint64             // the present socket, or 0; it may be the former Spare
	Dial   string             // if set, open Socket to this address
	Query  string             // and give its URL this query
	Send   []protocol.Message // on Socket
	// TakesParts says that Socket's node takes a message in parts. Got, if set, is its latest receipt for those.
	TakesParts bool
	Got        *protocol.Got

	Spare      uint64           // a second socket that may take the place of the present one, or 0
	DialSpare  string           // if set, open Spare to this address
	SpareQuery string           // likewise
	SendSpare  protocol.Message // if set, on Spare

	NeedToken bool // answer with SetToken or TokenFailed

	Applied []Applied
	Changed []Change // in the order of their ids; to be shown together
	Settled []Outcome
	Kept    bool // Core.Kept may have changed
}

// Applied is a patch, and the position to which it took the replica.
type Applied struct {
	Patch *protocol.Patch
	To    protocol.Position
}

// Stats counts what should be rare.
type Stats struct {
	Sockets    int // that were dialed, apart from idle spares
	Resets     int // patches that emptied a replica which had a position
	BadPatches int // malformed, or with the wrong start or digest: each is a bug
}

// Core is one group's client. It passes each input to the parts that it concerns.
type Core struct {
	config Config
	driver driver
	stats  Stats

	client   string
	position protocol.Position

	socket, spare uint64            // the link's, as followLink last saw them
	welcome       *protocol.Welcome // of the present socket
	stopped       *protocol.Error
	notice        notice
	paused        bool
	stored        *stored // nil unless the state is stored in parts

	inbox   inbox
	synced  syncedRows
	token   token
	queries queries
	writes  writes
	rooms   rooms

	gathering gathering
}

type schema struct {
	id   string
	text json.RawMessage
}

// New returns the client of a new group.
func New(config Config, now time.Time) *Core {
	c := &Core{config: config, driver: driver{now: now, stored: config.Stored, random: config.Rand, link: link.New(config.Addrs, config.Rand, now)}}
	d := &c.driver
	c.synced = syncedRows{driver: d, toll: config.Toll, salt: protocol.Salt(config.Rand.Uint64() | 1)}
	d.link.EarlyHello = config.EarlyHello
	c.token = token{driver: d, refreshAt: now, user: config.User, vouched: config.User != ""}
	c.queries = queries{
		driver: d, synced: &c.synced, retryRefused: config.RetryRefused,
		open: map[uint32]*openQuery{}, byWire: map[uint32]*openQuery{},
	}
	c.writes = writes{driver: d, synced: &c.synced, mutators: config.Mutators, seen: seenTypes{}, launch: launchName(uint64(c.synced.salt), now)}
	c.writes.ids = cmp.Or(config.IDs, NewTemporaryIDs(uint64(c.synced.salt)))
	c.rooms, c.inbox = rooms{driver: d}, inbox{driver: d}
	return c
}

// Take returns the effects of all inputs since the last call.
func (c *Core) Take() Effects {
	c.runTimers()
	gathers := c.gathering.goesOn(&c.writes, &c.queries)
	if !gathers {
		c.writes.showAll()
		c.writes.acknowledged = c.writes.settled
	}
	if c.welcome != nil {
		c.token.send()
	}
	if c.driver.live() {
		c.queries.send()
	}
	if (c.driver.live() || c.welcome != nil && c.writes.early.sending) && !c.token.waits() {
		c.writes.send(gathers)
	}
	c.rooms.send(c.welcome)
	var gathered Effects
	if out := &c.driver.out; gathers {
		gathered.Applied, gathered.Settled, out.Applied, out.Settled = out.Applied, out.Settled, nil, nil
	} else {
		if !c.config.Stepwise {
			c.writes.markAhead()
		}
		c.writes.stampRows()
		c.queries.refreshAnswers()
		out.Kept, c.writes.kept.changed = c.writes.kept.changed, false
		c.gathering.shown, out.Save = c.Status(), out.Save || len(out.Applied) > 0
	}
	out := c.driver.out
	out.TakesParts = c.welcome != nil && c.welcome.Parts
	out.Socket, out.Spare, c.driver.out = c.socket, c.spare, gathered
	return out
}

// Tick tells the time. It must be called, followed by Take, when Deadline has come.
func (c *Core) Tick(now time.Time) { c.driver.now = now }

// Deadline returns when the core next wants a Tick, or zero if it waits for nothing but input.
func (c *Core) Deadline() time.Time {
	return link.Earliest(c.tokenDue(), c.queries.nextRetry(), c.rooms.next(c.welcome), c.gathering.until,
		c.driver.link.Deadline(c.mayDial()))
}

func (c *Core) runTimers() {
	if c.driver.due(c.tokenDue()) {
		c.token.refreshAt, c.driver.out.NeedToken = time.Time{}, true
	}
	c.queries.retry()
	c.driver.link.Tick(c.driver.now, c.mayDial())
	c.followLink()
	c.stats.Sockets = c.driver.link.Dialed()
}

// Status is how the client stands.
type Status struct {
	Client    string // the group's id; empty until a node has issued one
	Position  protocol.Position
	Addr      string          // of the node that it has or tries
	Live      bool            // a node keeps the replica current; a hand-over does not interrupt that
	Paused    bool            // it waits for Resume, after Pause
	Stopped   *protocol.Error // why it waits for Resume
	Pending   int             // writes not yet settled
	Held      int             // writes that wait for Retry or Discard
	LastWrite uint64          // the id of the latest write, settled or not
	Shown     Span            // the pending writes
	Basis     string          // names the rows, as in a write
	Progress  Progress
	Stats     Stats

	// Unauthorized is why a node last refused the token, until the client is live again. It keeps trying, with fresh tokens.
	Unauthorized *protocol.Error
	// Notice says that Postgres has lost writes which this client saw saved, as protocol.LedgerBehind, or has forgotten the
	// client, as protocol.ClientExpired. The client has gone on by itself. It stays set, unless the client is restarted.
	Notice *protocol.Error
	// Outdated asks for a new version of the app: the node has refused a query as undeclared, and has not answered it since.
	// Or the rows of a query no longer fit what the program knows of them.
	Outdated *protocol.Error
}

// Progress is how far a large load or change has come, in bytes of rows. It is zero while there is none.
type Progress struct{ Received, Total int }

// Status returns how the client stands.
func (c *Core) Status() Status {
	if !c.gathering.until.IsZero() {
		return c.gathering.shown
	}
	return Status{
		Client: c.client, Position: c.position, Addr: c.driver.link.Addr(), Live: c.driver.link.Online(),
		Notice: c.notice.reason,
		Paused: c.paused, Stopped: c.stopped, Unauthorized: c.token.refusal, Pending: len(c.writes.pending), Stats: c.stats,
		Outdated: cmp.Or(c.queries.outdated, c.queries.misfit), Shown: c.writes.span(), Basis: c.writes.basis(),
		Progress: Progress{c.inbox.waiting.Bytes, c.inbox.waiting.Bytes + c.inbox.waiting.Left},
		Held:     c.writes.kept.held, LastWrite: c.writes.settled + uint64(len(c.writes.pending)),
	}
}

// Confirmed yields the replica's rows without pending writes, in a fixed order. They must not be changed.
func (c *Core) Confirmed() iter.Seq2[replica.Item, []byte] { return c.synced.confirmed() }
