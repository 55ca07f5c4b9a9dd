package gateway

import (
	"bytes"
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/internal/session/spare"
	"github.com/levada-sync/levada/internal/session/watch"
	"github.com/levada-sync/levada/protocol"
)

const (
	// A socket that rests has a frame every restBeats, and a spare every spareBeats. Proxies commonly wait for 30 or 60 s.
	restBeats, spareBeats = 3, 8
	// A client has a tenth of a beat to hear from a node that is said to be silent. A spare may speak no more often.
	headStartsInBeat = 10
	// A dialed spare waits for a slow node for no longer than this. Its client has by then all but given up the silent
	// socket, and one that moves by that dial has not yet given up the dial.
	longestHold = 2500 * time.Millisecond
)

var errNoSpare = admit.Overloaded(fullRetry, "this node would serve the client no better")

// spares is the gateway's part in packages watch and spare.
type spares struct {
	watcher *watch.Watcher // nil if the node has nothing to do with spares that watch
	table   *spare.Table
	inviter spare.Inviter[*session]

	taken, invited, alarms, used atomic.Int64
}

func (s *Server) startSpares() {
	sp, cfg := &s.spares, &s.cfg
	sp.table = spare.NewTable(s.ctx, spareBeats*cfg.Beat, cfg.Limits.SocketsPerUser)
	s.connLimiter.Yield = sp.table.EvictOne
	if cfg.Node == "" {
		return
	}
	sp.watcher = watch.New(s.ctx, watch.Config{
		Self: cfg.Node, Beat: cfg.Beat, Client: cfg.Peers,
		Status: func() watch.Status {
			return watch.Status{Room: s.keepsSpares(), Crowd: s.HasCrowd(), Late: s.isLate()}
		},
		Fresh: func() bool { state := cfg.Engine.State(); return state.Ready && state.Behind < cfg.Beat*2/5 },
		Silenced: func(p *watch.Peer) {
			if cfg.Silenced != nil {
				cfg.Silenced(p.ID)
			}
			told := sp.table.Alarm(p)
			if sp.alarms.Add(int64(told)); told > 0 {
				cfg.Log.Warn("another node has fallen silent, and its clients are told", "node", p.ID, "clients", told)
			}
		},
	})
	sp.inviter.Beat, sp.inviter.Clients = cfg.Beat, s.sessions.appendAll
	sp.inviter.HasRoom = func() bool { return s.evacuations.Load() == 0 && !s.HasCrowd() && sp.watcher.HasRoom() }
	go sp.inviter.Run(s.ctx)
}

// Watcher returns the node's view of the others, or nil if Config.Node is empty.
func (s *Server) Watcher() *watch.Watcher { return s.spares.watcher }

// refuseSpare answers the request for a spare that this node should not have. Otherwise it returns the node that the socket is
// to watch, if any.
func (s *Server) refuseSpare(w http.ResponseWriter, r *http.Request) (watched *watch.Peer, refused bool) {
	switch query, watcher := r.URL.Query(), s.spares.watcher; {
	case query.Has(protocol.WatchQuery):
		watched = watcher.Peer(query.Get(protocol.WatchQuery))
		refused = watched == nil || !watcher.Outlives(watched) || !s.keepsSpares()
	case query.Has(protocol.SpareQuery):
		left := watcher.Peer(query.Get(protocol.SpareQuery))
		held, cancel := context.WithTimeout(r.Context(), longestHold)
		watcher.AwaitSlow(held, left)
		cancel()
		if refused = !s.replaces(left); query.Get(protocol.SpareQuery) == "" { // so it costs no client a socket
			refused = !s.takesClients()
		}
	}
	if refused {
		s.counters.sparesRefused.Add(1)
		http.Error(w, errNoSpare.Message, http.StatusServiceUnavailable)
	}
	return watched, refused
}

// replaces reports whether a client should give up its socket to a node, which may be nil, for one to this.
func (s *Server) replaces(left *watch.Peer) bool {
	return s.takesClients() && (left.Silent() || !s.hasStalled())
}

func (s *Server) takesClients() bool {
	return s.sessions.hasRoom() && s.whyNotReady(s.cfg.Engine.State()) == ""
}

// keepsSpares leaves some files over, so that the coming and going of clients evicts none.
func (s *Server) keepsSpares() bool {
	connections, _, _ := s.connLimiter.Counts()
	hasFiles := int(connections) < s.sessions.limit-s.sessions.limit/64
	return !s.cfg.NoSpares && hasFiles && !s.HasCrowd() && s.replaces(nil)
}

// kept is a session's state for as long as it is a spare that watches.
type kept struct {
	entry     *spare.Entry
	spokeAt   time.Time
	answering atomic.Bool // a ping
}

// keep reads the token of a spare that watches.
func (c *session) keep(watched *watch.Peer) error {
	sp, k := &c.server.spares, new(kept)
	h := c.newHandshake("")
	h.register = func() *protocol.Error {
		if k.entry = sp.table.Add(&c.socket, c.credentials.account(), watched); k.entry == nil {
			return errNoSpare
		}
		c.kept, c.reader.meter.user = k, new(userQuota)
		return nil
	}
	c.reader.input.deadline = time.Now().Add(c.server.cfg.patience.hello)
	text, err := c.reader.nextText(earlyBytes)
	if err == nil && !h.authenticated() {
		token, _ := earlyToken(text)
		err = h.authenticate(token, len(text))
	}
	if err != nil {
		return err
	}
	sp.taken.Add(1)
	c.credentials = credentials{server: c.server, source: c.credentials.source} // the hello brings its own token
	c.socket.Send(&protocol.Watching{Node: sp.watcher.ID(), BeatMS: spareBeats * c.server.cfg.Beat.Milliseconds()})
	return nil
}

// receiveOnSpare handles a ping, or begins the conversation that any other socket has.
func (c *session) receiveOnSpare() error {
	s, k := c.server, c.kept
	c.reader.share.release()
	c.reader.init(s, &c.socket)
	h := c.newHandshake("")
	c.reader.input.deadline = time.Now().Add(s.cfg.patience.hello)
	text, err := c.reader.readText(protocol.MaxHelloBytes)
	if err != nil {
		return err
	}
	if isPing := bytes.Equal(text, pingText); isPing || text == nil {
		c.reader.handshake = nil
		pause(c.socket.ctx, s.cfg.Beat/headStartsInBeat-time.Since(k.spokeAt))
		if k.spokeAt = time.Now(); isPing && !k.answering.Swap(true) {
			go c.answerPing(k)
		}
		return nil
	}
	s.spares.used.Add(1)
	c.leaveSpares()
	c.socket.SendHeartbeat(0, false, 0) // the client cannot know that the socket still works, and a welcome may take seconds
	h.text = text
	defer c.reader.share.release()
	return c.arrive(s.accepted.Add(1), h)
}

var pingText, _ = protocol.Marshal(&protocol.Ping{})

func (c *session) answerPing(k *kept) {
	defer k.answering.Store(false)
	s, watched := c.server, k.entry.Watches
	// While the other node is slow there is no answer, which would cost the client either its socket or its spare.
	s.spares.watcher.AwaitSlow(c.socket.ctx, watched)
	if watched.Silent() {
		pause(c.socket.ctx, s.cfg.Beat/headStartsInBeat)
		s.spares.watcher.AwaitSlow(c.socket.ctx, watched)
	}
	if s.replaces(watched) {
		s.spares.table.Send(k.entry, &protocol.Ready{})
	} else {
		s.spares.table.Send(k.entry, errNoSpare)
	}
}

func (c *session) leaveSpares() {
	if c.kept != nil {
		c.server.spares.table.Remove(c.kept.entry)
		c.kept = nil
	}
}

// Evict is that of a spare.Socket.
func (s *socket) Evict() {
	_ = s.Conn.TCP().Close()
	s.Close(nil)
}

// takeWatcher begins the rest at once. The heartbeat would otherwise come with only 600 ms in hand, which one lost packet can use up.
func (c *session) takeWatcher(id string) {
	if c.cover.Answer(c.server.spares.watcher.Peer(id)); c.cover.Watched() && !c.reader.input.buffered() {
		c.beat(true)
	}
}

// mayRest returns how long the socket may be silent while its client is not in use, or 0 if it needs quick heartbeats. Those
// serve only to go elsewhere sooner.
func (c *session) mayRest() time.Duration {
	switch s := c.server; {
	case s.spares.watcher == nil || !c.cover.Begun():
	case c.cover.Watched():
		return restBeats * s.cfg.Beat
	case s.spares.watcher.Alone():
		return s.cfg.Beat
	}
	return 0
}

// MayRest is false unless the socket is being read, since the node would not hear that the client is in use.
func (s *socket) MayRest(rest time.Duration) (behind time.Duration, may bool) {
	c := s.session
	return c.behind(), c.mayRest() == rest && c.reader.input.doing.Load() == listening
}

// Cover is that of a spare.Client, like the next two.
func (c *session) Cover() *spare.Cover { return &c.cover }

func (c *session) Invite() bool {
	if !c.socket.Patched() || c.isAskedToMove() || c.server.hasStalled() {
		return false
	}
	c.server.spares.invited.Add(1)
	c.socket.Send(&protocol.Invite{})
	return true
}

func (c *session) Rouse() { c.sendHeartbeat() }
