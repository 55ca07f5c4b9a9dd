package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/internal/session/place"
	"github.com/levada-sync/levada/internal/session/record"
	"github.com/levada-sync/levada/protocol"
)

var errTooManyQueries = protocol.Errorf(protocol.TooLarge, "a message may have %d queries", maxQueries)

// arrival takes a client from its hello into the engine, and is then of no more use. Whatever waits on the client, the log
// or a database comes before the client's turn to load, so that a turn is spent on the engine alone.
type arrival struct {
	*credentials
	socket *socket
	reader *reader
	serial uint64

	place        *admit.Place  // nil unless it waits for a turn, or has had one
	prepared     *preparation  // nil unless the socket began with a prepare message
	announced    string        // the id of the welcome's schema
	verification *verification // nil unless the client has given a brief content
	group        Group         // once it has joined
	seat         *place.Seat   // likewise, if it takes a place
	visit        bool          // see isVisit
}

// run also returns the messages that came too early to be handled.
func (c *arrival) run(h *handshake) (early []message, err error) {
	if reason := c.server.Unfit(); reason != "" {
		return nil, c.server.redirect(unavailable("this node is not ready: %s", reason))
	}
	hello, preparing, err := h.readHello()
	if err != nil {
		return nil, err
	}
	if err := c.server.steer(hello); err != nil {
		return nil, err
	}
	if !preparing {
		if err := c.sendHome(hello); err != nil {
			return nil, err
		}
	}
	defer func() {
		if c.prepared != nil && c.group == nil {
			c.prepared.release()
		}
	}()
	if preparing {
		if err := c.prepare(hello); err != nil {
			return nil, err
		}
		c.reader.share.release()
		if hello, _, err = h.readHello(); err != nil {
			return nil, err
		}
	}
	if c.visit = c.isVisit(hello); c.visit && !c.reader.meter.payToVisit(c.server.sessions.perUser) {
		return nil, errGone
	}
	r, err := c.load(hello)
	if err == nil {
		c.seat = c.takeSeat(hello)
	}
	return r.early, err
}

// isVisit reports whether a user's client comes with nothing to resume, and wants no record. It then costs Postgres
// nothing, so it is charged for the node's time and does not count as a join.
func (c *arrival) isVisit(hello *protocol.Hello) bool {
	resumes := hello.Client != "" || hello.Position.Epoch != "" || hello.Held != nil || len(hello.Content) > 0 ||
		hello.Settled > 0 || len(hello.Former) > 0
	return hello.Once && !resumes && c.prepared == nil && !c.who.SignedOut
}

// load welcomes a client and joins it to the engine: in its turn, unless it has had that for a prepare message.
func (c *arrival) load(hello *protocol.Hello) (r resumption, err error) {
	if !c.prepared.covers(hello) {
		if err := c.enter(); err != nil {
			return r, err
		}
		defer c.place.Leave()
	}
	stay := func() {}
	if c.prepared == nil { // or the client has just left another node for this one, and counts as connected
		stay = c.server.waitingList.add(c.socket, hello.Movable)
	}
	defer stay()
	node, err := c.welcome(hello)
	if err != nil {
		return r, err
	}
	if c.place == nil {
		if r, err = c.resume(hello, node, c.fetchRecord(hello, node), func() {}); err != nil {
			return r, err
		}
		return r, c.join(hello, node, r, func() {})
	}
	if err := c.approach(); err != nil {
		return r, err
	}
	defer func() {
		if c.group != nil {
			return
		}
		// Or a user could have its record read without end, by never getting as far as the engine.
		if c.place.Loaded(); hello.Held != nil || len(hello.Content) > 0 {
			c.server.sessions.countJoin(c.account())
		}
	}()
	fetched := c.fetchRecord(hello, node)
	err = c.takeTurn()
	if stay(); err != nil {
		return r, err
	}
	asked := false
	r, err = c.resume(hello, node, fetched, func() { asked = true; c.place.StepAside() })
	if asked && err == nil {
		err = c.takeTurn()
	}
	if err != nil {
		return r, err
	}
	return r, c.join(hello, node, r, c.place.Loaded)
}

// enter takes a place among those who wait.
func (c *arrival) enter() error {
	turn, refusal := c.server.admission.Enter(c.socket.ctx.Done(), c.socket.session.dialed)
	if refusal != nil {
		return c.server.redirect(refusal)
	}
	c.place = turn
	return nil
}

// approach waits until the user has few enough other sockets in the queue.
func (c *arrival) approach() error {
	defer c.startReadAhead()()
	if refusal := c.place.Approach(&c.reader.meter.user.queue); refusal != nil {
		return refusal
	}
	return nil
}

// takeTurn waits for a turn to load. It passes over a client that has given up meanwhile.
func (c *arrival) takeTurn() error {
	stop := c.startReadAhead()
	refusal := c.place.Load()
	switch stop(); {
	case refusal != nil:
		return refusal
	case c.isGone():
		return errGone
	}
	return nil
}

func (c *arrival) isGone() bool { return c.socket.isClosed() || c.reader.input.hungUp() }

const copyReview = 20 * time.Millisecond

var errNotReady = unavailable("this node is not ready")

// awaitCopy keeps a client waiting while the other nodes lack a copy too. It would only go from one to another, and
// cost each a handshake and a hello. One client looks for all, since thousands would take the cores from the copy.
func (c *arrival) awaitCopy(at protocol.Position) error {
	cfg, looking := &c.server.cfg, c.server.looking
	mustWait := func() bool {
		node := cfg.Engine.State()
		return node.Renewing || !node.Ready && at.Epoch != "" && cfg.Outage != nil && cfg.Outage()
	}
	if !mustWait() {
		return nil
	}
	queue, cancel := context.WithTimeout(c.socket.ctx, cfg.patience.queue)
	defer cancel()
	if looking.Acquire(queue, 1) == nil {
		defer looking.Release(1)
		for mustWait() && pause(queue, copyReview) {
		}
	}
	if c.socket.isClosed() {
		return errGone
	}
	return nil
}

func (c *arrival) reach(at protocol.Position, line string) (*standing, error) {
	if err := c.awaitCopy(at); err != nil {
		return nil, err
	}
	return c.server.reach(c.socket.ctx, at, line)
}

// reach waits until the node can serve a replica at that position. It takes a replica back only if Postgres says that
// the position is in another epoch, or was lost.
func (s *Server) reach(ctx context.Context, at protocol.Position, line string) (*standing, error) {
	cfg := &s.cfg
	deadline := time.Now().Add(cfg.patience.version)
	var rewinds uint64
	at.Epoch, rewinds = cutRewinds(at.Epoch)
	for gap := 2 * time.Millisecond; ; gap = min(2*gap, 100*time.Millisecond) {
		node := &standing{State: cfg.Engine.State(), history: cfg.History()}
		if at.Epoch == node.Epoch.ID {
			node.rewinds = rewinds
		}
		foreign, check := node.isForeign(line), s.epochs
		if foreign {
			check = s.primary
		}
		switch {
		case !node.Ready:
			return nil, errNotReady
		case at.Epoch == "", at.Epoch == node.Epoch.ID && at.Version <= node.Version && !foreign:
			return node, nil
		case at.Epoch != node.Epoch.ID || at.Version <= node.Version:
			_, err := check.confirm(ctx, node.Epoch.ID)
			if errors.Is(err, epochs.ErrStandbyAway) {
				check.warnings.Do(func() { cfg.Log.Warn("clients that have followed another Postgres server wait", "reason", err) })
				return nil, unavailable("the client has followed another Postgres server, and this node's may be a former primary")
			} else if err != nil {
				cfg.Log.Debug("cannot confirm the epoch", "error", err)
				return nil, unavailable("the client is from another epoch, and this node's may be the older")
			}
			return node, nil
		case time.Now().After(deadline):
			// A version beyond the end of the WAL was lost in a restore that Levada's own disks went back with.
			end, err := s.primary.confirm(ctx, node.Epoch.ID)
			if node.rewound = err == nil && node.Version <= end && end < at.Version; node.rewound {
				node.rewinds++
				return node, nil
			}
			return nil, protocol.Errorf(protocol.Behind, "this node has not reached the client's version")
		}
		if !pause(ctx, gap) {
			return nil, errGone
		}
	}
}

// welcome waits until the node can serve the client, and then tells it so.
func (c *arrival) welcome(hello *protocol.Hello) (*standing, error) {
	node, err := c.reach(hello.Position, hello.Line)
	if err != nil {
		return nil, err
	}
	if err := c.identify(c.socket.ctx, hello); err != nil { // again, since a copy that it has waited for may be another installation's
		return nil, err
	}
	if admit := c.server.cfg.Admit; admit != nil && hello.Client != "" && !c.who.SignedOut {
		if err := admit(c.socket.ctx, c.client, c.issued); err != nil {
			return nil, err
		}
	}
	former, err := c.lastWrites(hello.Former)
	if err != nil {
		return nil, err
	}
	cfg, state, plan := &c.server.cfg, &node.State, c.server.heartbeats
	w := &protocol.Welcome{
		Client: c.client, Epoch: node.epochName(), History: node.historyName(), Rewound: node.rewound, Line: node.history.Line,
		BeatMS: cfg.Beat.Milliseconds(), GraceMS: cfg.Grace.Milliseconds(),
		QuickBeatMS: plan.quickMS(), TimeMS: time.Now().UnixMilli(), Former: former, Presence: cfg.Rooms != nil,
	}
	w.Parts, c.reader.upload.allowed = hello.Parts, hello.Parts
	if cfg.Tried != nil && !c.who.SignedOut {
		w.Tried = cfg.Tried(c.socket.ctx, c.who.User, hello.HeldRuns)
	}
	if w.Schema, w.SchemaID = state.schemaFor(hello); hello.Schema == w.SchemaID {
		w.Schema = nil
	}
	if w.Node = cfg.Node; hello.Spare && !cfg.NoSpares {
		c.socket.session.cover.Begin()
	}
	if c.announced = w.SchemaID; hello.Parts {
		c.socket.SendInParts()
	}
	c.socket.line.Store(c.server.shareLine(w.Line))
	c.socket.Send(w)
	return node, nil
}

// join calls endTurn when the client has been loaded, or will not be.
func (c *arrival) join(hello *protocol.Hello, node *standing, r resumption, endTurn func()) (err error) {
	loaded, succeeds := endTurn, ""
	if p := c.prepared; p != nil {
		succeeds = c.placeholderID()
		loaded = func() { endTurn(); go p.release() } // the real group has the views from then on
	}
	defer func() {
		if c.group == nil {
			loaded()
		}
	}()
	if c.isGone() {
		return errGone
	}
	defer c.startReadAhead()()
	if c.server.cfg.Retire != nil && hello.Settled > 0 && !c.who.SignedOut {
		c.socket.confirm = confirmLedgerBehind(c.socket, c.credentials, hello.Settled)
	}
	if !node.outlasts(c.server.cfg.History()) {
		return unavailable("this node's copy or its Postgres has changed since the welcome")
	}
	if hello.Parts {
		if c.socket.courier, err = newCourier(&c.socket.Socket, hello.Ahead); err != nil {
			return err
		}
	}
	c.socket.Deflate = hello.Deflate && !c.server.cfg.NoCompression
	if c.reader.share.charged() > 0 {
		// The engine keeps what the client has said of its replica until the first patch, which may be half a minute away.
		c.socket.FirstPatch = c.reader.share.handOver()
	}
	at := hello.Position
	if at.Epoch, _ = cutRewinds(at.Epoch); node.rewound {
		at.Epoch = "" // so that the group does not wait for a version that may never come
	}
	c.socket.ChargeTo(&c.reader.meter.user.unsent)
	var socket patch.Socket = c.socket
	if c.verification != nil {
		socket = c.verification
	}
	var loader patch.Loader
	if hello.Parts && !hello.Once { // a visit waits for all its answers anyway
		loader = c.socket.courier
	}
	joined, refusal := c.server.cfg.Engine.Join(Arrival{
		Epoch: node.Epoch.ID, Client: c.client, User: c.account(), Claims: c.who.Claims,
		Position: at, Replica: r.replica, Churn: r.churn,
		Settled: hello.Settled, Queries: hello.Queries,
		Schema: hello.Schema, Announced: c.announced, Edits: hello.Edits,
		Socket: socket, Loader: loader, Record: c.recorder(record.NextFence(r.fence, time.Now())), Loaded: loaded,
		Gone: c.socket.ctx.Done(), Serial: c.serial, Succeeds: succeeds, Unsent: &c.reader.meter.user.unsent, Lag: c.socket.Lag(),
	})
	if refusal != nil {
		return refusal
	}
	c.group = joined
	if c.prepared == nil && !c.visit {
		c.server.sessions.countJoin(c.account())
	}
	return nil
}

// confirmLedgerBehind leaves it to Postgres whether the ledger is behind a client, which would then send its pending
// writes again. The copy may be stale, and cannot tell a restore from a ledger row that was collected.
func confirmLedgerBehind(s *socket, c *credentials, settled uint64) func() {
	retire, w := c.server.cfg.Retire, Writer{Client: c.client, User: c.who.User, Issued: c.issued}
	return func() { s.Close(retire(s.ctx, w, settled)) }
}

func (c *arrival) recorder(fence record.Fence) func(*patch.Record) {
	records, socket := c.records(), c.socket
	if records == nil || c.visit {
		return func(*patch.Record) {}
	}
	return func(r *patch.Record) {
		records.Put(r, fence, func() { socket.Send(&protocol.Stored{Step: r.Position.Step}) })
	}
}
