// Package core is the Go client without its sockets, clock and goroutines: messages and the time go in, and Effects
// come out. Package client runs it for real; a simulation can run it from a seed, and gets the same effects each time.
//
// It promises that the replica only ever moves by whole, checked patches, that all queries change in one step, and that
// nothing is sent or shown that a restart could contradict. One goroutine at a time may use a Core.
package core

import (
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
	// User, if set, is the "sub" that every token must have.
	User string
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
	Send   []protocol.Message // on Socket

	Spare     uint64           // a second socket that may take the place of the present one, or 0
	DialSpare string           // if set, open Spare to this address
	SendSpare protocol.Message // if set, on Spare

	NeedToken bool // answer with SetToken or TokenFailed

	Applied []Applied
	Changed []Change // in the order of their ids; to be shown together
	Settled []Outcome
}

// Applied is a patch, and the position to which it took the replica.
type Applied struct {
	Patch *protocol.Patch
	To    protocol.Position
}

// Stats counts what should be rare.
type Stats struct {
	Sockets    int // that were dialed
	Resets     int // patches that emptied a replica which had a position
	BadPatches int // malformed, or with the wrong start or digest: each is a bug
}

// Core is one group's client.
type Core struct {
	config Config
	now    time.Time
	out    Effects
	stats  Stats

	client   string
	position protocol.Position
	schema   schema
	replica  *replica.Replica // nil before the first patch
	salt     protocol.Salt    // of every content that it sends
	run      string           // names the origins of its writes
	claims   replica.Values   // that the replica's rows follow
	tracker  tracker
	distrust bool // the replica is not offered for a resume, until a patch has reset it

	link          *link.Link
	socket, spare uint64            // the link's, as followLink last saw them
	welcome       *protocol.Welcome // of the present socket
	stopped       *protocol.Error

	token   token
	queries queries
	writes  writes
	seats   []*Seat
}

type schema struct {
	id   string
	text json.RawMessage
}

// New returns the client of a new group.
func New(config Config, now time.Time) *Core {
	c := &Core{config: config, now: now}
	c.link, c.salt = link.New(config.Addrs, config.Rand, now), protocol.Salt(config.Rand.Uint64()|1)
	c.link.EarlyHello, c.run = config.EarlyHello, runName(uint64(c.salt), now)
	c.token.refreshAt, c.token.user, c.token.vouched = now, config.User, config.User != ""
	c.queries.open, c.queries.byWire = map[uint32]*openQuery{}, map[uint32]*openQuery{}
	return c
}

// Take returns the effects of all inputs since the last call.
func (c *Core) Take() Effects {
	c.runTimers()
	c.showWrites()
	if c.welcome != nil {
		c.sendToken()
	}
	if c.live() {
		c.sendQueries()
		c.sendWrites()
	}
	c.sendSeats()
	c.writes.takenRef = c.writes.lastRef
	c.refreshAnswers()
	out := c.out
	out.Socket, out.Spare, c.out = c.socket, c.spare, Effects{}
	return out
}

// Tick tells the time. It must be called, followed by Take, when Deadline has come.
func (c *Core) Tick(now time.Time) { c.now = now }

// Deadline returns when the core next wants a Tick, or zero if it waits for nothing but input.
func (c *Core) Deadline() time.Time {
	return link.Earliest(link.Earliest(c.token.refreshAt, link.Earliest(c.queries.nextRetry(), c.nextSeat())), c.link.Deadline(c.mayDial()))
}

func (c *Core) runTimers() {
	if c.due(c.token.refreshAt) {
		c.token.refreshAt, c.out.NeedToken = time.Time{}, true
	}
	c.retryQueries()
	c.link.Tick(c.now, c.mayDial())
	c.followLink()
	c.stats.Sockets = c.link.Dialed()
}

func (c *Core) due(t time.Time) bool { return !t.IsZero() && !t.After(c.now) }

// between draws a duration from [low, high].
func (c *Core) between(low, high time.Duration) time.Duration {
	return low + time.Duration(c.config.Rand.Int64N(int64(high-low)+1))
}

// Status is how the client stands.
type Status struct {
	Client    string // the group's id; empty until a node has issued one
	Position  protocol.Position
	Addr      string          // of the node that it has or tries
	Live      bool            // a node keeps the replica current; a hand-over does not interrupt that
	Stopped   *protocol.Error // why it waits for Resume
	Pending   int             // writes not yet settled
	LastWrite uint64          // the id of the latest write, settled or not
	Stats     Stats

	// Unauthorized is why a node last refused the token, until the client is live again. It keeps trying, with fresh tokens.
	Unauthorized *protocol.Error
}

// Status returns how the client stands.
func (c *Core) Status() Status {
	return Status{
		Client: c.client, Position: c.position, Addr: c.link.Addr(), Live: c.link.Online(),
		Stopped: c.stopped, Unauthorized: c.token.refusal, Pending: len(c.writes.pending), Stats: c.stats,
		LastWrite: c.writes.settled + uint64(len(c.writes.pending)),
	}
}

// Confirmed yields the replica's rows without pending writes, in a fixed order. They must not be changed.
func (c *Core) Confirmed() iter.Seq2[replica.Item, []byte] {
	if c.replica == nil {
		return func(func(replica.Item, []byte) bool) {}
	}
	return c.replica.Confirmed()
}
