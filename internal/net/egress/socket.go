package egress

import (
	"errors"
	"hash/maphash"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/net/wire"
	"github.com/levada-sync/levada/internal/sys/clock"
	"github.com/levada-sync/levada/protocol"
)

const (
	// A socket is busy with this much queued. Less is worth adding to: it all leaves in one write.
	BusyBytes = 4 << 10
	// MaxQueuedFrames is how far a client may fall behind on frames that cannot be merged before it is `slow`.
	MaxQueuedFrames = 4096
	// A socket that has been busy is given as long again for what has waited meanwhile, up to longestExcuse.
	longestExcuse = 3 * time.Second
)

// peerSeed differs between nodes, so that they do not all write to the same address first.
var peerSeed = maphash.MakeSeed()

// ErrSlow closes the socket of a client that has kept the node waiting.
var ErrSlow = protocol.Errorf(protocol.Slow, "the client does not read what it is sent")

// Socket is the sending side of one WebSocket, and a group.Socket. Any goroutine may queue frames or close it, without
// blocking. Whoever set writing owns the connection's writes: a sender, or the goroutine of a write that blocked.
type Socket struct {
	// What sending a frame touches comes first.
	mu       sync.Mutex
	queued   *wire.Frames
	flushed  chan struct{} // nil while it is open; then closed when the last frame has been written or given up
	priority priority      // of the most urgent that is queued
	queuedAt time.Duration // of the first that somebody waits for
	writing  bool
	blocked  bool
	// A load is among the queued, or is nearly all that is being written. It may keep a link full for minutes.
	queuedLoad, writingLoad bool
	heartbeat               heartbeat
	unsent                  unsent
	parts                   parts

	compress  bool          // there is a large patch among the queued, for a client that can decompress it
	busySince time.Duration // an uptime, like the next
	excused   time.Duration // until when what has waited for the socket may still be on its way

	paced bool
	// Deflate has large patches compressed. It is set before the first patch.
	Deflate bool
	busy    atomic.Bool
	queues  uint8  // those of the outbox that it is in; guarded by outbox.mu
	aside   int32  // bytes of the queued that do not make it busy
	peer    uint32 // a hash of the address of its proxy, or zero
	outbox  *Outbox
	Conn    wire.Conn

	owner Owner
	// FirstPatch, if set, is called when the first patch is queued. It must not block.
	FirstPatch func()
}

// Owner is the session of a Socket.
type Owner interface {
	// Closed is called once, under the socket's lock.
	Closed()
	// Review may close the socket. It is called before each write while the node is late, and not under the lock.
	Review()
	// MayRest reports whether a rest of that length may begin, and how far behind the client is. It is called under the lock too.
	MayRest(time.Duration) (behind time.Duration, may bool)
}

// Init takes over a connection, as wire.Conn does.
func (s *Socket) Init(conn net.Conn, o *Outbox, owner Owner) {
	s.Conn.Init(conn, !o.cfg.Portable)
	peer, _ := conn.RemoteAddr().(*net.TCPAddr)
	s.outbox, s.owner, s.paced = o, owner, o.cfg.PaceLoopback || peer == nil || !peer.IP.IsLoopback()
	if peer != nil && o.cfg.BehindProxies {
		s.peer = uint32(maphash.Bytes(peerSeed, peer.IP))
	}
	s.heartbeat.turn = uint8(o.sockets.Add(1) - 1)
	s.promise(true)
	s.heartbeat.startSilence(clock.Uptime())
}

// Busy reports whether a further patch would only wait behind others.
func (s *Socket) Busy() bool { return s.busy.Load() }

// SendPatch copies the frame. A burst is a patch that thousands of others get at the same time.
func (s *Socket) SendPatch(frame []byte, burst bool) {
	u := priorityOf(burst)
	if u == prompt && !protocol.Answers(frame) {
		u = change
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.heartbeat.patched && s.FirstPatch != nil {
		s.FirstPatch()
	}
	if s.heartbeat.patched {
		s.announce(frame, u)
	}
	s.heartbeat.patched, s.heartbeat.quickLeft = true, QuickHeartbeats
	s.sendBinary(frame, u)
	s.restAfterPatch(u)
}

// SendAhead is SendPatch for a frame that belongs to the patch which follows it.
func (s *Socket) SendAhead(frame []byte, burst bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sendBinary(frame, priorityOf(burst))
}

// SendLoad queues a frame of rows that no patch is to wait for. It does not make the socket busy, so the caller must bound it.
func (s *Socket) SendLoad(frame []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.aside, s.queuedLoad = s.aside+int32(len(frame)+ws.MaxHeaderSize), true
	s.sendBinary(frame, prompt)
}

func priorityOf(burst bool) priority {
	if burst {
		return inBurst
	}
	return prompt
}

func (s *Socket) sendBinary(frame []byte, u priority) {
	if len(frame) >= BusyBytes && s.flushed == nil {
		s.unsent.add(&s.unsent.queued, len(frame))
	}
	s.sendLocked(ws.OpBinary, frame, u)
	if s.Deflate && isWorthCompressing(frame) && s.queued != nil {
		s.compress = true
	}
}

// Send queues a message. An error closes the socket.
func (s *Socket) Send(m protocol.Message) {
	switch m := m.(type) {
	case *protocol.Error:
		s.Close(m)
	case *protocol.Beat:
		var buffer [64]byte
		s.send(ws.OpText, appendHeartbeat(buffer[:0], m), idle)
	case *protocol.Welcome:
		s.send(ws.OpText, welcomeFrame(*m), prompt)
	case *protocol.Schema:
		s.send(ws.OpText, schemaFrame(m), prompt)
	default:
		if text, err := protocol.Marshal(m); err != nil {
			s.Close(protocol.Errorf(protocol.Internal, "cannot encode a message: %v", err))
		} else if _, stored := m.(*protocol.Stored); stored {
			s.send(ws.OpText, text, idle)
		} else {
			s.send(ws.OpText, text, prompt)
		}
	}
}

// SendAside queues a text frame that no patch is to wait for. It does not make the socket busy, so the caller must bound it.
func (s *Socket) SendAside(text []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.aside += int32(len(text))
	s.announce(text, inBurst)
	s.sendLocked(ws.OpText, text, inBurst)
}

// Pong answers a ping.
func (s *Socket) Pong(payload []byte) { s.send(ws.OpPong, payload, prompt) }

func (s *Socket) send(op ws.OpCode, payload []byte, u priority) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sendLocked(op, payload, u)
}

func (s *Socket) sendLocked(op ws.OpCode, payload []byte, u priority) {
	switch {
	case s.flushed != nil:
	case s.queued != nil && s.queued.Count() >= MaxQueuedFrames:
		s.closeLocked(ErrSlow)
	default:
		s.queue(op, payload, u)
	}
}

func (s *Socket) queue(op ws.OpCode, payload []byte, u priority) {
	if s.queued == nil {
		s.priority, s.compress, s.parts.queued = u, false, false
	}
	if s.queued == nil || s.priority == idle {
		s.queuedAt = clock.Uptime()
	}
	s.queued = s.queued.WithRoom(len(payload))
	s.queued.Add(op, payload)
	if len(payload) > protocol.PartBytes {
		s.parts.queued = s.parts.taken
	}
	s.priority = min(s.priority, u)
	s.promise(false)
	s.settle()
}

// settle does what follows from any change made under mu.
func (s *Socket) settle() {
	if s.queued == nil {
		s.unsent.release(&s.unsent.queued)
	}
	if busy := s.blocked && !s.writingLoad || s.queued != nil && s.queued.Len()-int(s.aside) >= BusyBytes; busy != s.busy.Load() {
		if s.busy.Store(busy); busy {
			s.busySince = clock.Uptime()
		} else {
			now := clock.Uptime()
			s.excused = max(s.excused, now+min(now-s.busySince, longestExcuse))
		}
	}
	switch {
	case s.writing:
	case s.queued != nil:
		s.outbox.push(s, s.priority)
	case s.flushed != nil:
		close(s.flushed) // once: a closed socket queues nothing more, and so is not written again
	}
}

// take makes the caller the socket's writer, unless there is nothing for it to write.
func (s *Socket) take(now time.Duration) (f *wire.Frames, compress bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f = s.queued; f == nil || s.writing {
		return nil, false
	}
	s.outbox.counters.waits[s.priority].Add(now - s.queuedAt)
	s.queuedLoad, s.writingLoad = false, s.queuedLoad && f.Len()-int(s.aside) < BusyBytes
	s.queued, s.writing, s.aside, s.parts.cutting = nil, true, 0, s.parts.queued
	s.unsent.queued, s.unsent.writing = 0, s.unsent.queued
	if s.heartbeat.startSilence(now); s.priority == inBurst {
		s.heartbeat.leaveBurst()
	}
	return f, s.compress
}

// write never blocks: what the connection does not take at once is left to a goroutine.
func (s *Socket) write(w *wire.Writer, f *wire.Frames) {
	if s.parts.cutting {
		f = s.cut(f)
	}
	rest, err := w.Write(&s.Conn, f)
	if rest == nil {
		s.finish(err)
		return
	}
	if s.Conn.Raw() != nil {
		s.outbox.counters.blockedWrites.Add(1)
	}
	go s.writeRest(rest)
}

func (s *Socket) writeRest(rest *wire.Frames) {
	s.mu.Lock()
	s.blocked = true
	s.settle()
	s.mu.Unlock()
	s.finish(s.Conn.WriteRest(rest, s.outbox.cfg.Patience, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unsent.lastRead = clock.Uptime()
	}))
}

// finish ends the write that take began.
func (s *Socket) finish(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		if errors.Is(err, os.ErrDeadlineExceeded) {
			s.closeLocked(ErrSlow)
		}
		s.closeLocked(nil)
		s.dropQueued() // nothing can follow a part of a frame
	}
	s.writing, s.blocked = false, false
	s.unsent.release(&s.unsent.writing)
	s.settle()
}

func (s *Socket) dropQueued() {
	if s.queued != nil {
		s.queued.Release()
		s.queued = nil
	}
}

// Close queues the reason, if there is one, as the last message, and tells the Owner. The first call wins.
func (s *Socket) Close(reason *protocol.Error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked(reason)
}

// CloseIfFree is Close without the frames that are queued, unless the client itself has kept a patch from being sent.
func (s *Socket) CloseIfFree(reason *protocol.Error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flushed == nil && s.heartbeat.patched && !s.Busy() && clock.Uptime() >= s.excused {
		s.dropQueued()
		s.closeLocked(reason)
	}
}

// Abandon is Close for a client that has hung up. It sends nothing more, which the client's kernel would only refuse.
func (s *Socket) Abandon() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flushed == nil {
		s.dropQueued()
		s.flushed = make(chan struct{})
		s.settle()
		s.owner.Closed()
	}
}

func (s *Socket) closeLocked(reason *protocol.Error) {
	if s.flushed != nil {
		return
	}
	farewell := idle // to a client that has gone, or may have, as thousands can at once
	if reason != nil {
		farewell = prompt
		s.outbox.counters.countClose(reason.Code)
		text, _ := protocol.Marshal(reason) // it has no raw JSON
		s.queue(ws.OpText, text, prompt)
	}
	s.queue(ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, ""), farewell)
	s.flushed = make(chan struct{})
	s.owner.Closed()
}

// HangUp frees the connection of a closed socket, and waits for that.
func (s *Socket) HangUp(linger time.Duration) {
	s.mu.Lock()
	flushed := s.flushed
	s.mu.Unlock()
	s.Conn.HangUp(flushed, linger)
}
