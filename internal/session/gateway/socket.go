package gateway

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/session/admit"
	"github.com/levada-sync/levada/protocol"
)

const (
	// A socket is busy with this much queued. Less is worth adding to: it all leaves in one write.
	busyBytes = 4 << 10
	// maxQueuedFrames is how far a client may fall behind on frames that cannot be merged before it is `slow`.
	maxQueuedFrames = 4096
	writeChunk      = 32 << 10
	// largeFrameBytes take half a second at 256 kbit/s, which is about the slack that a client gives a quick heartbeat.
	largeFrameBytes = 16 << 10
	maxLingerBytes  = 1 << 20 // that a client may still send after the last message
)

// peerSeed differs between nodes, so that they do not all write to the same address first.
var peerSeed = maphash.MakeSeed()

var errSlow = protocol.Errorf(protocol.Slow, "the client does not read what it is sent")

// socket is the sending side of one WebSocket, and a group.Socket. Any goroutine may queue frames or close it, without
// blocking. Whoever set writing owns the connection's writes: a sender, or the goroutine of a write that blocked.
type socket struct {
	// What sending a frame touches comes first.
	mu        sync.Mutex
	queued    *frames
	flushed   chan struct{} // nil while it is open; then closed when the last frame has been written or given up
	priority  priority      // of the most urgent that is queued
	writing   bool
	blocked   bool
	heartbeat heartbeat
	unsent    unsent

	paced      bool
	deflate    bool // large patches are compressed; set before the engine gets the socket
	busy       atomic.Bool
	held       atomic.Bool  // mayWrite has held its frames, so it is in no queue
	roundsLeft atomic.Int32 // of the heartbeat loop, until a heartbeat is due
	queues     uint8        // those of the outbox that it is in; guarded by outbox.mu
	peer       uint32       // a hash of the address of its proxy, or zero
	outbox     *outbox
	raw        syscall.RawConn // nil if every read and write must go through conn
	tls        *tlsTransport   // if there is TLS as well as raw
	footprint  footprint

	conn         net.Conn        // below TLS, if that is in tls
	ctx          context.Context // ends when the socket closes
	cancel       context.CancelFunc
	parked       func() // under mu: what to run at input or a close; nil while the session runs
	confirm      func() // if set, closes the socket of a client that the ledger seems to be behind
	isUnserved   func() bool
	releaseHello func() // if set, gives back the memory of a large hello; set before the engine gets the socket
	descriptor   int32  // guarded by poller.mu
}

func (s *socket) init(conn net.Conn, o *outbox, direct bool) {
	tcp := tcpOf(conn)
	s.conn, s.outbox, s.paced = conn, o, o.paceLoopback || !admit.IsLoopback(tcp)
	if peer, ok := tcp.RemoteAddr().(*net.TCPAddr); ok && o.behindProxies {
		s.peer = uint32(maphash.Bytes(peerSeed, peer.IP))
	}
	s.promise(true)
	s.roundsLeft.Store(s.heartbeat.rounds)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if direct {
		s.raw = prepare(tcp)
	}
	if c := tlsTransportOf(conn); c != nil && s.raw != nil {
		s.conn, s.tls, c.detached = tcp, c, true
	}
	s.footprint = footprintOf(s)
}

// Busy is false while frames are held, since the hold may wait for the very patch that a busy socket is not sent.
func (s *socket) Busy() bool { return s.busy.Load() && !s.held.Load() }

func (s *socket) SendPatch(frame []byte, burst bool) {
	u := prompt
	if burst {
		u = inBurst
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.heartbeat.patched && s.releaseHello != nil {
		s.releaseHello()
	}
	if s.heartbeat.patched && len(frame) >= largeFrameBytes {
		notice, _ := protocol.Marshal(&protocol.Large{Bytes: len(frame)}) // it holds no raw JSON
		s.sendLocked(ws.OpText, notice, u)
	}
	s.heartbeat.patched, s.heartbeat.quickLeft = true, quickHeartbeats
	if len(frame) >= busyBytes && s.flushed == nil {
		s.unsent.add(&s.unsent.queued, len(frame))
	}
	s.sendLocked(ws.OpBinary, frame, u)
	if s.deflate && len(frame) >= leastCompressedBytes && s.queued != nil {
		s.queued.compress = true
	}
}

func (s *socket) Send(m protocol.Message) {
	switch m := m.(type) {
	case *protocol.Error:
		if m.Code == protocol.LedgerBehind && s.confirm != nil {
			go s.confirm()
		} else {
			s.close(m)
		}
	case *protocol.Beat:
		var buffer [64]byte
		s.send(ws.OpText, appendHeartbeat(buffer[:0], m), idle)
	case *protocol.Welcome:
		s.send(ws.OpText, welcomeFrame(*m), prompt)
	case *protocol.Schema:
		s.send(ws.OpText, schemaFrame(m), prompt)
	default:
		if text, err := protocol.Marshal(m); err != nil {
			s.close(protocol.Errorf(protocol.Internal, "cannot encode a message: %v", err))
		} else if _, stored := m.(*protocol.Stored); stored {
			s.send(ws.OpText, text, idle)
		} else {
			s.send(ws.OpText, text, prompt)
		}
	}
}

func (s *socket) send(op ws.OpCode, payload []byte, u priority) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sendLocked(op, payload, u)
}

func (s *socket) sendLocked(op ws.OpCode, payload []byte, u priority) {
	switch {
	case s.flushed != nil:
	case s.queued != nil && s.queued.count >= maxQueuedFrames:
		s.closeLocked(errSlow)
	default:
		s.queue(op, payload, u)
	}
}

func (s *socket) queue(op ws.OpCode, payload []byte, u priority) {
	if s.queued == nil {
		s.priority = u
	}
	s.queued = s.queued.withRoom(len(payload))
	s.queued.add(op, payload)
	if s.outbox.cpu.starved.Load() && s.queued.since == 0 {
		s.queued.since = uptime()
	}
	s.priority = min(s.priority, u)
	s.promise(false)
	s.settle()
}

// settle does what follows from any change made under mu.
func (s *socket) settle() {
	if s.queued == nil {
		s.unsent.release(&s.unsent.queued)
	}
	if busy := s.blocked || s.queued != nil && len(s.queued.bytes) >= busyBytes; busy != s.busy.Load() {
		s.busy.Store(busy)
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
func (s *socket) take() *frames {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.queued
	if f == nil || s.writing {
		return nil
	}
	s.queued, s.writing = nil, true
	s.unsent.queued, s.unsent.writing = 0, s.unsent.queued
	s.roundsLeft.Store(s.heartbeat.rounds)
	return f
}

// write never blocks: what the connection does not take at once is left to a goroutine.
func (s *socket) write(w *directWriter, f *frames) {
	if s.tls != nil {
		if f = s.tls.seal(f); f == nil {
			s.finish(errGone)
			return
		}
	}
	if s.raw == nil {
		go s.writeRest(f, 0)
	} else if written := w.write(s.raw, f.bytes); written < len(f.bytes) {
		s.outbox.counters.blockedWrites.Add(1)
		go s.writeRest(f, written)
	} else {
		f.release()
		s.finish(nil)
	}
}

// finish ends the write that take began.
func (s *socket) finish(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		if errors.Is(err, os.ErrDeadlineExceeded) {
			s.closeLocked(errSlow)
		}
		s.closeLocked(nil)
		s.queued = nil // nothing can follow a part of a frame
	}
	s.writing, s.blocked = false, false
	s.unsent.release(&s.unsent.writing)
	s.settle()
}

// writeRest finishes a write that may block, on a goroutine of its own.
func (s *socket) writeRest(f *frames, written int) {
	s.mu.Lock()
	s.blocked = true
	s.settle()
	s.mu.Unlock()
	var err error
	for rest := f.bytes[written:]; len(rest) > 0 && err == nil; rest = rest[written:] {
		_ = s.conn.SetWriteDeadline(time.Now().Add(s.outbox.patience))
		written, err = s.conn.Write(rest[:min(len(rest), writeChunk)])
		s.mu.Lock()
		s.unsent.lastRead = uptime()
		s.mu.Unlock()
	}
	_ = s.conn.SetWriteDeadline(time.Time{})
	f.release()
	s.finish(err)
}

// close queues the reason, if there is one, as the last message and interrupts the session. The first call wins.
func (s *socket) close(reason *protocol.Error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked(reason)
}

func (s *socket) closeLocked(reason *protocol.Error) {
	if s.flushed != nil {
		return
	}
	farewell := idle // to a client that has gone, or may have, as thousands can at once
	if reason != nil {
		farewell = prompt
		s.outbox.counters.countClose(reason.Code)
		text, _ := protocol.Marshal(reason) // it holds no raw JSON
		s.queue(ws.OpText, text, prompt)
	}
	s.queue(ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, ""), farewell)
	s.flushed = make(chan struct{})
	_ = s.conn.SetReadDeadline(time.Unix(1, 0))
	s.cancel()
	s.wakeLocked()
}

// park leaves the session to the next wake, unless the socket has closed.
func (s *socket) park(resume func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flushed == nil {
		s.parked = resume
	}
	return s.flushed == nil
}

func (s *socket) wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wakeLocked()
}

func (s *socket) wakeLocked() {
	if s.parked != nil {
		runWarm(s.parked)
		s.parked = nil
	}
}

func (s *socket) isClosed() bool { return s.ctx.Err() != nil }

// readUntil sets the deadline for reading, but never undoes the one by which close interrupts it.
func (s *socket) readUntil(deadline time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flushed == nil {
		_ = s.conn.SetReadDeadline(deadline)
	}
}

// hangUp frees the connection of a closed socket. It first reads until the client hangs up, because closing with unread
// input resets the connection, and the client may then lose the message that says why.
func (s *socket) hangUp(linger time.Duration) {
	s.mu.Lock()
	flushed := s.flushed
	s.mu.Unlock()
	tcp := tcpOf(s.conn)
	defer tcp.Close()
	select {
	case <-flushed:
		_ = tcp.CloseWrite()
		_ = tcp.SetReadDeadline(time.Now().Add(linger))
		if _, err := io.CopyN(io.Discard, tcp, maxLingerBytes); errors.Is(err, io.EOF) {
			return
		}
	case <-time.After(linger):
	}
	_ = tcp.SetLinger(0) // or the kernel would go on holding what the client does not read
}
