package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/auth"
	"github.com/levada-sync/levada/internal/group"
	"github.com/levada-sync/levada/internal/record"
	"github.com/levada-sync/levada/protocol"
)

var errTooManyQueries = protocol.Errorf(protocol.TooLarge, "a message may have %d queries", maxQueries)

// arrive takes a client from its upgrade into the engine. Whatever waits on the client, the log or a database comes
// before the client's turn to load, so that a turn is spent on the engine alone.
func (c *session) arrive() error {
	if c.server.cfg.Engine.State().Overloaded { // before its hello costs anything
		return c.server.refuseOverloaded()
	}
	if reason := c.server.Unfit(); reason != "" {
		return c.server.redirect(unavailable("this node is not ready: %s", reason))
	}
	hello, preparing, err := c.readHello()
	if err != nil {
		return err
	}
	if err := c.server.steer(hello); err != nil {
		return err
	}
	if preparing {
		if err := c.prepare(hello); err != nil {
			return err
		}
		c.share.release()
		c.handshake = handshake{looked: true}
		if hello, _, err = c.readHello(); err != nil {
			return err
		}
	}
	r, err := c.load(hello)
	if err != nil {
		return err
	}
	for _, m := range r.early {
		if err := c.handle(m.text, m.heard); err != nil {
			return err
		}
	}
	return nil
}

// load welcomes a client and joins it to the engine: in its turn, unless it has had that for a prepare message.
func (c *session) load(hello *protocol.Hello) (resumption, error) {
	prepared := c.prepared.covers(hello)
	if !prepared {
		if err := c.server.admission.enter(); err != nil {
			return resumption{}, err
		}
		defer c.server.admission.leave()
	}
	node, err := c.reach(hello.Position)
	if err != nil {
		return resumption{}, err
	}
	if admit := c.server.cfg.Admit; admit != nil && hello.Client != "" && !c.who.SignedOut {
		if err := admit(c.socket.ctx, c.client, c.issued); err != nil {
			return resumption{}, err
		}
	}
	c.welcome(hello, node)
	if prepared {
		r, err := c.resume(hello, node, func() {})
		if err != nil {
			return r, err
		}
		return r, c.join(hello, node, r, func() {})
	}
	line, cancel := context.WithTimeout(c.socket.ctx, c.server.cfg.patience.line)
	defer cancel()
	stepAside, refusal := c.approach(line)
	if refusal != nil {
		return resumption{}, refusal
	}
	defer func() { <-c.userRates.joining }()
	defer stepAside()
	r, err := c.resume(hello, node, stepAside)
	if err != nil {
		return r, err
	}
	stopReadAhead := c.input.startReadAhead(c.server.cfg.patience.readAheadGap)
	loaded, refusal := c.server.admission.takeTurn(line)
	stopReadAhead()
	stepAside()
	if refusal != nil {
		return r, refusal
	}
	return r, c.join(hello, node, r, loaded)
}

// approach takes one of the user's places for joining, and then a place near the front of the admission queue, which
// stepAside gives back.
func (c *session) approach(line context.Context) (stepAside func(), refusal *protocol.Error) {
	defer c.input.startReadAhead(c.server.cfg.patience.readAheadGap)()
	a := c.server.admission
	a.behindOwn.Add(1)
	select {
	case c.userRates.joining <- struct{}{}:
		a.behindOwn.Add(-1)
	case <-line.Done():
		a.behindOwn.Add(-1)
		return nil, a.refusal()
	}
	if a.front.Acquire(line, 1) != nil {
		<-c.userRates.joining
		return nil, a.refusal()
	}
	return sync.OnceFunc(func() { a.front.Release(1) }), nil
}

// readHello reads a hello, or if the socket has had none, a prepare message, which has the same fields.
func (c *session) readHello() (hello *protocol.Hello, preparing bool, err error) {
	c.input.deadline = time.Now().Add(c.server.cfg.patience.hello)
	text, err := c.helloText()
	if err != nil {
		return nil, false, err
	}
	// Decoded JSON can be many times its text, so a large hello is only skimmed until its token has been checked.
	var first struct {
		Type string
		protocol.Hello
	}
	var head struct {
		Type, Token string
		Protocol    int
		Queries     []struct{}
	}
	large := len(text) > smallMessageBytes
	if err := c.payForHello(text); err != nil {
		return nil, false, err
	}
	if large {
		err = c.decode(text, &head)
	} else {
		err = c.decode(text, &first)
		head.Type, head.Token, head.Protocol = first.Type, first.Token, first.Protocol
		head.Queries = make([]struct{}, len(first.Queries))
	}
	preparing = head.Type == "prepare" && c.prepared == nil
	isHello := head.Type == "hello" || preparing
	switch {
	case err == errGone:
		return nil, false, err
	case isHello && head.Protocol != protocol.Version && (err == nil || head.Protocol != 0):
		return nil, false, protocol.Errorf(protocol.OldProtocol, "this node speaks protocol %d", protocol.Version)
	case err != nil:
		return nil, false, protocol.Errorf(protocol.BadMessage, "the first message must be a hello: %.200s", err)
	case !isHello:
		return nil, false, protocol.Errorf(protocol.BadMessage, "the first message must be a hello")
	case len(head.Queries) > maxQueries:
		return nil, false, errTooManyQueries
	}
	if c.userRates == nil {
		if err := c.authenticate(head.Token, len(text)); err != nil {
			return nil, false, err
		}
		c.server.skimmed.refund(int(c.handshake.skimmed))
	} else if c.prepared != nil {
		if err := c.reauthenticate(head.Token); err != nil {
			return nil, false, err
		}
	}
	if large {
		if !c.throttle(messages, len(text)/messageUnit) {
			return nil, false, errGone
		}
		if err := c.decode(text, &first); err != nil {
			return nil, false, protocol.Errorf(protocol.BadMessage, "hello message: %.200s", err)
		}
	}
	return &first.Hello, preparing, c.identify(&first.Hello)
}

// helloText takes the hello from the upgrade request if that had one, and otherwise waits for the next message.
func (c *session) helloText() ([]byte, error) {
	if c.earlyHello == "" {
		return c.nextText(protocol.MaxHelloBytes)
	}
	text, err := c.earlyHello.Text()
	if c.earlyHello = ""; err != nil {
		return nil, protocol.Errorf(protocol.BadMessage, "the hello in the upgrade request cannot be read: %v", err)
	}
	c.server.counters.earlyHellos.Add(1)
	return text, c.countText(text)
}

// decode reads one small hello at a time, and one large. Go shares its cores equally among goroutines that can run, so
// thousands of hellos at once would leave the engine a thousandth. It passes over one whose client has given up
// meanwhile, or a node that fell behind would spend all its time on those.
func (c *session) decode(text []byte, into any) error {
	turn := &c.server.smallHello
	if len(text) > smallMessageBytes {
		turn = &c.server.largeHello
	}
	turn.Lock()
	defer turn.Unlock()
	if c.input.hungUp() {
		return errGone
	}
	return protocol.Decode(text, into)
}

func (c *session) authenticate(token string, helloBytes int) (err error) {
	if c.who, err = c.verify(token); err != nil {
		return err
	}
	c.expires.Store(c.who.Expires.UnixMilli())
	if err := c.server.sessions.add(c, c.account()); err != nil {
		return err
	}
	c.server.connLimiter.markAuthenticated(tcpOf(c.socket.conn))
	if err := c.chargeHello(helloBytes); err != nil {
		return err
	}
	if !c.share.moveTo(&c.server.clientBytes, &c.userRates.large) {
		return errNoMemory()
	}
	return nil
}

// reauthenticate takes the token of a hello that follows a prepare message. It may be a fresher one.
func (c *session) reauthenticate(token string) error {
	who, err := c.verifySameUser(token)
	if err == nil {
		c.who = who
		c.expires.Store(who.Expires.UnixMilli())
	}
	return err
}

func (c *session) identify(hello *protocol.Hello) (err error) {
	secret := c.server.cfg.Secret()
	if secret == nil {
		return errNotReady
	}
	if c.client = hello.Client; c.client == "" {
		c.client = auth.IssueClient(secret, c.who.User, time.Now())
	}
	switch c.issued, err = auth.CheckClient(secret, c.who.User, c.client); {
	case errors.Is(err, auth.ErrForeignClient):
		return protocol.Errorf(protocol.ClientExpired, "%v", err)
	case err != nil:
		return protocol.Errorf(protocol.WrongUser, "%v", err)
	}
	return nil
}

var errNotReady = unavailable("this node is not ready")

// reach waits until the node can serve a replica at that position. It takes a replica back only if Postgres says that
// the position is in another epoch, or was lost.
func (c *session) reach(at protocol.Position) (*standing, error) {
	cfg := &c.server.cfg
	deadline := time.Now().Add(cfg.patience.version)
	for gap := 2 * time.Millisecond; ; gap = min(2*gap, 100*time.Millisecond) {
		node := &standing{State: cfg.Engine.State(), history: cfg.History()}
		switch {
		case node.Renewing: // each refusal would double the client's back-off
		case !node.Ready:
			return nil, errNotReady
		case at.Epoch == "", at.Epoch == node.Epoch.ID && at.Version <= node.Version:
			return node, nil
		case at.Epoch != node.Epoch.ID:
			if _, err := c.server.epochs.confirm(c.socket.ctx, node.Epoch.ID); err != nil {
				cfg.Log.Debug("cannot confirm the epoch", "error", err)
				return nil, unavailable("the client is from another epoch, and this node's may be the older")
			}
			return node, nil
		case time.Now().After(deadline):
			// A version beyond the end of the WAL was lost in a restore that Levada's own disks went back with.
			end, err := c.server.epochs.confirm(c.socket.ctx, node.Epoch.ID)
			if node.rewound = err == nil && node.Version <= end && end < at.Version; node.rewound {
				return node, nil
			}
			return nil, protocol.Errorf(protocol.Behind, "this node has not reached the client's version")
		}
		if !pause(c.socket.ctx, gap) {
			return nil, errGone
		}
	}
}

func (c *session) welcome(hello *protocol.Hello, node *standing) {
	cfg, state, plan := &c.server.cfg, &node.State, c.server.outbox.heartbeats
	w := &protocol.Welcome{
		Client: c.client, Epoch: state.Epoch.ID, History: node.historyName(), Rewound: node.rewound,
		SchemaID: state.SchemaID, BeatMS: cfg.Beat.Milliseconds(), GraceMS: cfg.Grace.Milliseconds(),
		QuickBeatMS: plan.quickMS(),
	}
	if hello.Schema != state.SchemaID {
		w.Schema = state.Schema
	}
	c.announced = state.SchemaID
	c.socket.Send(w)
}

// join calls endTurn when the client has been loaded, or will not be.
func (c *session) join(hello *protocol.Hello, node *standing, r resumption, endTurn func()) error {
	loaded := endTurn
	if p := c.prepared; p != nil {
		loaded = func() { endTurn(); go p.release() } // the real group holds the views from then on
	}
	defer func() {
		if c.group == nil {
			loaded()
		}
	}()
	if c.socket.isClosed() || c.input.hungUp() {
		return errGone
	}
	defer c.input.startReadAhead(c.server.cfg.patience.readAheadGap)()
	if c.server.cfg.Expired != nil && hello.Settled > 0 && !c.who.SignedOut {
		c.socket.confirm = c.confirmLedgerBehind
	}
	if c.server.cfg.History() != node.history {
		return unavailable("this node's copy or its Postgres has changed since the welcome")
	}
	c.socket.deflate = hello.Deflate && !c.server.cfg.NoCompression
	if c.share.charged() > 0 {
		// The engine keeps what the client has said of its replica until the first patch, which may be half a minute away.
		c.socket.releaseHello = c.share.handOver()
	}
	at := hello.Position
	if node.rewound {
		at.Epoch = "" // so that the group does not wait for a version that may never come
	}
	joined, refusal := c.server.cfg.Engine.Join(Arrival{
		Epoch: node.Epoch.ID, Client: c.client, User: c.account(), Claims: c.who.Claims,
		Position: at, Held: r.held, Churn: r.churn,
		Settled: hello.Settled, Queries: hello.Queries,
		Schema: hello.Schema, Announced: c.announced,
		Socket: &c.socket, Record: c.recorder(record.NextFence(r.fence, time.Now())), Loaded: loaded,
		Gone: c.socket.ctx.Done(), Serial: c.serial,
	})
	if refusal != nil {
		return refusal
	}
	c.group = joined
	c.joined.Store(true)
	if c.prepared == nil {
		c.server.sessions.countJoin(c.account())
	}
	return nil
}

// confirmLedgerBehind keeps a collected ledger row from passing for a restore, after which the client would send its
// pending writes again. The copy cannot tell the two apart.
func (c *session) confirmLedgerBehind(behind *protocol.Error) {
	c.socket.close(cmp.Or(c.server.cfg.Expired(c.socket.ctx, c.who.User, c.client, c.issued), behind))
}

func (c *session) recorder(fence record.Fence) func(*group.Record) {
	records := c.records()
	if records == nil {
		return func(*group.Record) {}
	}
	return func(r *group.Record) {
		records.Put(r, fence, func() {
			if !c.isUnserved() { // any frame counts as a heartbeat
				c.socket.Send(&protocol.Stored{Step: r.Position.Step})
			}
		})
	}
}
