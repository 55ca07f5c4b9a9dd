// Package client keeps a live replica of the rows that its open queries need, answers queries from it, and shows its
// own writes before they are saved.
//
//	c, err := client.New(client.Options{Addrs: []string{"localhost:7700"}, Token: client.StaticToken(token)})
//	q, err := c.Open(`{"from": "issue", "where": ["project_id", "=", {"param": "p"}]}`, client.Values{"p": 7})
//	for range q.Changed() {
//		draw(q.Result().Rows)
//	}
//
// This package owns the socket, the clock and the disk; every decision is made in package core. Any goroutine may use
// anything here.
package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/protocol"
)

// Options configure a Client. Addrs and Token are required.
type Options struct {
	// Addrs are nodes, or a load balancer, each as host:port or as a ws, wss, http or https URL.
	Addrs []string
	// Token is called at the start, and again before each token expires.
	Token func(ctx context.Context) (string, error)
	// Dial opens the connections, if net.Dialer should not. If it wraps a connection, give the wrapper a method NetConn, as
	// tls.Conn has. The client can then tell its own lateness from its node's silence.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// Storage keeps the replica, and the pending and kept writes, for the next Client. Without it they end with this one.
	Storage Storage
	// Store takes the place of Storage, for a large replica. All that is said of Storage holds for it.
	Store Store
	// User is the "sub" of the user's tokens. A client with Storage stores each write with its user, so set this if it must
	// write while it cannot get a token. Otherwise its writes fail with ErrNoUser until Token has given one, for which they
	// wait up to 3 s after New.
	User string
	// Tables names those that the program may write offline before it has ever queried them. With over 64 synced tables, a
	// client is told only of these and of its queries' tables, and can show no write to another.
	Tables []string
	// Mutators guess the effects of named mutators. One that has no guess is shown when it is saved.
	Mutators map[string]Mutator
	// NoRetry makes it final when a node refuses a query, unless as protocol.Migrating. Otherwise the client tries the query
	// again with back-off. Meanwhile it is Refused, or Partial if the Reason is protocol.Overloaded.
	//
	// It lets the caller see and count each refusal, and spares the node the retries; that gain was not measured. It is
	// off because a list would stay empty after what was only a delay: with retries, 100 refused queries were all
	// complete in 8 to 16 s. Turn it on in a load test, or if you retry by yourself. See
	// journal/0563-a-refusal-for-load-is-no-answer.md.
	NoRetry bool
	// Relays is for a host that passes results on to its app later. A result then counts as handed to the app, for
	// Op.IfUnchanged, only from Query.Handed on.
	Relays bool
	// Recover has a panic end only the client, with ErrPanic. It is for a host that is not written in Go.
	Recover bool
	// Logger is told when a query starts to wait for an overloaded node. The default is slog.Default().
	Logger   *slog.Logger
	Observer Observer
}

// StaticToken is an Options.Token that always gives the same one.
func StaticToken(token string) func(context.Context) (string, error) {
	return func(context.Context) (string, error) { return token, nil }
}

// SignedOut is the Options.Token of a client with no user. It reads the tables that the rules make public, and cannot write.
func SignedOut(context.Context) (string, error) { return protocol.SignedOut, nil }

// Observer sees all that a client does, in order. Any field may be nil. The client waits for each call, which may read
// results and snapshots but must not open, close or write.
type Observer struct {
	// Sent and Received see the frames of the socket that serves the client, and not those that prepare a hand-over.
	// A message or a patch that came in several frames is seen whole.
	Hello    func(addr string) // comes before each hello: the frames that follow are those of a socket to addr
	Sent     func(frame []byte)
	Received func(frame []byte, binary bool)

	// Applied sees each patch. Those that come while the client is at work, or drains a long queue, are stored and shown together.
	Applied func(patch *protocol.Patch, to protocol.Position)
	// Stepwise is for tests that check a snapshot after each patch. Each is then stored by itself, which is slow for a large replica.
	Stepwise bool

	Shown        func(s *Snapshot, changed []uint32) // after patches, and whenever else a result changes
	Settled      func(Outcome)                       // also for an earlier Client's writes; after a crash, one may come twice
	Disconnected func(addr string, reason error)     // not for a hand-over

	// Acknowledges keeps each outcome in Storage until Client.Acknowledge, and not only until Settled has returned.
	// Likewise it keeps a Snapshot's Notice until Client.AcknowledgeNotice.
	Acknowledges bool
}

// Types of package core that are part of this API.
type (
	Result   = core.Result
	State    = core.State
	Outcome  = core.Outcome
	Stats    = core.Stats
	Progress = core.Progress
)

// The states of a query.
const (
	Partial  = core.Partial
	Complete = core.Complete
	Refused  = core.Refused
)

// ErrClosed is returned by a Client, or a Query, that has been closed.
var ErrClosed = errors.New("closed")

// Client is one group: one replica, one socket and one sequence of writes.
type Client struct {
	options  Options
	http     *http.Client
	ctx      context.Context
	cancel   context.CancelCauseFunc
	workers  sync.WaitGroup
	snapshot atomic.Pointer[Snapshot]
	handed   atomic.Pointer[Snapshot] // the latest that the app has had whole
	lastRead atomic.Pointer[handed]   // the latest result that it has had otherwise
	// firstToken ends when Options.Token has first returned, or is late, or the client has ended.
	firstToken context.Context
	tokenCame  context.CancelFunc

	mu        sync.Mutex
	core      *core.Core
	timer     *time.Timer
	sockets   map[uint64]*socket // the present one and the spare, by number
	present   *socket            // or the last that was
	asking    uint64             // numbers the calls of Options.Token, of which only the latest counts
	queries   map[uint32]*Query
	writes    map[uint64]*Write
	rooms     map[*Room]struct{}
	closed    []*handed // the last results of closed queries, oldest first
	former    []*handed // the results that the app had when Postgres's history last changed
	forgotten forgotten

	untold    []Outcome     // that an observer has yet to deal with
	unflushed chan struct{} // has a value after a write to Options.Store
}

const firstTokenWait = 3 * time.Second

// New returns at once, and connects in the background until Close.
func New(options Options) (*Client, error) {
	if len(options.Addrs) == 0 || options.Token == nil {
		return nil, errors.New("client: Options needs Addrs and Token")
	}
	if err := CheckAddrs(options.Addrs); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	state, err := load(options)
	if err != nil {
		return nil, err
	}
	c := &Client{
		options: options, core: state, queries: map[uint32]*Query{}, writes: map[uint64]*Write{},
		sockets: map[uint64]*socket{}, rooms: map[*Room]struct{}{},
		http: &http.Client{Transport: wholeFrames{&http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: options.Dial, DisableKeepAlives: true,
		}}},
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.firstToken, c.tokenCame = context.WithTimeout(c.ctx, firstTokenWait)
	c.snapshot.Store(&Snapshot{Status: state.Status(), kept: c.listKept(), next: make(chan struct{})})
	c.mu.Lock()
	defer c.mu.Unlock()
	if options.Store != nil {
		c.unflushed = make(chan struct{}, 1)
		c.spawn(c.keepFlushing)
	}
	c.timer = time.AfterFunc(0, func() { c.tell(c.core.Tick) })
	return c, nil
}

// CheckAddrs returns the error that New would for these Options.Addrs.
func CheckAddrs(addrs []string) error {
	for _, addr := range addrs {
		if _, err := endpoint(addr, ""); err != nil {
			return err
		}
	}
	return nil
}

func load(options Options) (*core.Core, error) {
	config := core.Config{
		Addrs: options.Addrs, Mutators: guesses(options.Mutators), RetryRefused: !options.NoRetry,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), EarlyHello: true, Stored: options.stores(),
		User: options.User, Stepwise: options.Observer.Stepwise, Received: options.Observer.Received,
		Tables: options.Tables, IDs: temporaryIDs,
	}
	return options.restore(config)
}

// Close ends the client, and waits for its goroutines. Pending and kept writes stay in Storage.
func (c *Client) Close() {
	c.mu.Lock()
	c.end(ErrClosed)
	c.mu.Unlock()
	c.workers.Wait()
}

func (c *Client) end(cause error) {
	c.cancel(cause)
	c.timer.Stop()
	for _, q := range c.queries {
		q.end()
	}
	for r := range c.rooms {
		r.end()
	}
}

// RefreshToken calls Options.Token now, as when the user's claims have changed.
func (c *Client) RefreshToken() { c.tell(c.core.RefreshToken) }

// Resume connects again, with a fresh token, after the error in Snapshot.Stopped. It also ends a Pause.
func (c *Client) Resume() { c.tell(c.core.Resume) }

// Stats counts sockets, resets and bad patches.
func (c *Client) Stats() Stats { return c.snapshot.Load().Stats }

// step gives the core an input and carries out the effects. It fails if the input does, or the client has ended.
func (c *Client) step(input func(now time.Time) error) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.endOnPanic(&err)
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	now := time.Now()
	c.core.Tick(now)
	c.noteUnheard(now)
	err = input(now)
	effects := c.core.Take()
	// Only an observer hears of the writes of an earlier Client, so only for one are outcomes kept until they are told.
	if c.options.Observer.Settled != nil && c.options.stores() {
		c.untold = append(c.untold, effects.Settled...)
	}
	if effects.Save && !c.save() {
		return context.Cause(c.ctx)
	}
	c.communicate(effects)
	c.show(effects)
	for r := range c.rooms {
		r.show()
	}
	if !c.options.Observer.Acknowledges {
		c.core.NoticeTold(c.snapshot.Load().Notice) // which the next step stores
	}
	if len(c.untold) > 0 && !c.options.Observer.Acknowledges {
		if c.untold = nil; !c.save() {
			return err // the client has ended, but a write that this step made is stored
		}
	}
	if deadline := c.core.Deadline(); !deadline.IsZero() {
		c.timer.Reset(time.Until(deadline))
	}
	return err
}

// tell is step for news, which a client that has ended no longer needs.
func (c *Client) tell(news func(now time.Time)) {
	_ = c.step(func(now time.Time) error { news(now); return nil })
}

func (c *Client) show(effects core.Effects) {
	old, status, observer := c.snapshot.Load(), c.core.Status(), &c.options.Observer
	if status == old.Status && len(effects.Changed)+len(effects.Settled) == 0 && len(old.Results) == len(c.queries) &&
		!effects.Kept {
		return
	}
	next := &Snapshot{Status: status, Results: old.Results, number: old.number + 1, kept: old.kept, next: make(chan struct{})}
	if was := old.Position.Epoch; was != "" && was != status.Position.Epoch {
		c.former = c.allHanded()
	}
	if effects.Kept {
		next.kept = c.listKept()
	}
	changed := make([]uint32, len(effects.Changed))
	if len(changed) > 0 || len(old.Results) != len(c.queries) {
		next.Results = make(map[uint32]Result, len(c.queries))
		maps.Copy(next.Results, old.Results)
		maps.DeleteFunc(next.Results, func(id uint32, _ Result) bool { return c.queries[id] == nil })
		for i, change := range effects.Changed {
			next.Results[change.ID], changed[i] = change.Result, change.ID
			if r := change.Result; r.State == Partial && r.Reason != nil && old.Results[change.ID].Reason == nil {
				c.options.Logger.Warn("levada: a query waits for an overloaded node, and is tried again",
					"query", c.queries[change.ID].text, "reason", r.Reason.Message)
			}
		}
	}
	for _, applied := range effects.Applied {
		if observer.Applied != nil {
			observer.Applied(applied.Patch, applied.To)
		}
	}
	c.snapshot.Store(next)
	if observer.Shown != nil && len(changed)+len(effects.Applied) > 0 {
		observer.Shown(c.hand(next), changed)
	}
	for _, id := range changed {
		signal(c.queries[id].changed)
	}
	for _, outcome := range effects.Settled {
		c.settle(outcome)
	}
	close(old.next)
}

// Snapshot is all that a client shows at one moment. It is never changed.
type Snapshot struct {
	core.Status
	Results map[uint32]Result // of every open query, by id

	number uint64
	kept   []KeptWrite
	next   chan struct{}
}

// Next is closed when there is a newer snapshot.
func (s *Snapshot) Next() <-chan struct{} { return s.next }

// Snapshot returns what is shown now. Use it to read several queries at one position.
// The app then counts as having all its results, as Op.IfUnchanged describes.
func (c *Client) Snapshot() *Snapshot { return c.hand(c.snapshot.Load()) }

// whyInVain is the error of a wait whose context has ended. It also wraps Status.Unauthorized, if there is one.
func (c *Client) whyInVain(ctx context.Context) error {
	if refusal := c.snapshot.Load().Unauthorized; refusal != nil {
		return fmt.Errorf("%w, after %w", context.Cause(ctx), refusal)
	}
	return context.Cause(ctx)
}

// Wait returns the first snapshot that it sees and done accepts. It fails if the client is closed or has stopped.
func (c *Client) Wait(ctx context.Context, done func(*Snapshot) bool) (*Snapshot, error) {
	return c.wait(ctx, func(s *Snapshot) bool { return done(c.hand(s)) })
}

func (c *Client) wait(ctx context.Context, done func(*Snapshot) bool) (*Snapshot, error) {
	for {
		s := c.snapshot.Load()
		if done(s) {
			return s, nil
		}
		if s.Stopped != nil {
			return s, s.Stopped
		}
		select {
		case <-s.next:
		case <-ctx.Done():
			return s, c.whyInVain(ctx)
		case <-c.ctx.Done():
			return s, context.Cause(c.ctx)
		}
	}
}
