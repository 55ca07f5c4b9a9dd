package network

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/levada-sync/levada/internal/sys/unread"
	"github.com/levada-sync/levada/protocol"
)

const (
	readBytes     = 2048 // most patches fit; a larger frame borrows a buffer
	maxFrameBytes = 1 << 30
	maxUnsent     = 64 << 20 // a socket with more is closed
)

var processStart = time.Now()

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Socket is a thin device's WebSocket. One goroutine reads it. Any may send, and never waits.
type Socket struct {
	Conn   net.Conn
	reader *bufio.Reader
	header [ws.MaxHeaderSize]byte
	readAt atomic.Int64 // when bytes last came, since processStart

	mu      sync.Mutex
	unsent  net.Buffers // frames, which other sockets may share
	backlog int         // their bytes
	sending bool
}

// DialSocket waits for as long as the context lasts. If a hello is given, it sends that as a browser does.
func DialSocket(ctx context.Context, uplink *Uplink, addr, query string, hello []byte) (*Socket, error) {
	conn, err := uplink.Dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	s := &Socket{Conn: conn}
	s.reader = bufio.NewReaderSize(s, readBytes)
	defer context.AfterFunc(ctx, s.Close)()
	// One byte at a time from the buffer, so that the handshake takes none of the first frame.
	target := &url.URL{Scheme: "ws", Host: addr, Path: "/sync", RawQuery: query}
	var dialer ws.Dialer
	if hello != nil {
		dialer.Protocols = protocol.OfferHello(hello)
	}
	_, agreed, err := dialer.Upgrade(handshake{s.reader, conn}, target)
	if err != nil {
		s.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	if hello != nil && agreed.Protocol != protocol.Subprotocol {
		s.SendFrame(ws.NewTextFrame(hello))
	}
	return s, nil
}

type handshake struct {
	reader *bufio.Reader
	io.Writer
}

func (h handshake) Read(into []byte) (int, error) { return h.reader.Read(into[:1]) }

// Read fills the socket's own buffer.
func (s *Socket) Read(into []byte) (int, error) {
	n, err := s.Conn.Read(into)
	s.readAt.Store(int64(time.Since(processStart)))
	return n, err
}

// Unread reports whether the kernel has bytes that have yet to be read.
func (s *Socket) Unread() bool { return unread.Waits(s.Conn) }

// LastRead returns when bytes last came.
func (s *Socket) LastRead() time.Time { return processStart.Add(time.Duration(s.readAt.Load())) }

// Receive passes the next message to take, which must not keep it.
func (s *Socket) Receive(take func(message []byte, binary bool) error) error {
	var whole *[]byte
	var binary bool
	for {
		header, err := ws.ReadHeaderBuffer(s.reader, s.header[:])
		switch {
		case err != nil:
			return err
		case header.OpCode == ws.OpClose:
			return io.EOF
		case header.Masked || header.Length > maxFrameBytes:
			return fmt.Errorf("the node sent a masked frame, or one of %d bytes", header.Length)
		case header.OpCode.IsControl():
			if err := s.control(header); err != nil {
				return err
			}
			continue
		case whole == nil && header.Fin && header.Length <= readBytes:
			message, err := s.reader.Peek(int(header.Length))
			if err != nil {
				return err
			}
			_, _ = s.reader.Discard(len(message)) // they stay in the buffer until the next read
			return take(message, header.OpCode == ws.OpBinary)
		case whole == nil:
			whole, binary = buffers.Get().(*[]byte), header.OpCode == ws.OpBinary
			*whole = (*whole)[:0]
			defer buffers.Put(whole)
		}
		had := len(*whole)
		*whole = slices.Grow(*whole, int(header.Length))[:had+int(header.Length)]
		if _, err := io.ReadFull(s.reader, (*whole)[had:]); err != nil {
			return err
		} else if header.Fin {
			return take(*whole, binary)
		}
	}
}

func (s *Socket) control(header ws.Header) error {
	payload := make([]byte, min(header.Length, ws.MaxControlFramePayloadSize))
	_, err := io.ReadFull(s.reader, payload)
	if header.OpCode == ws.OpPing {
		s.SendFrame(ws.NewPongFrame(payload))
	}
	return err
}

func compileFrame(frame ws.Frame) []byte { return ws.MustCompileFrame(ws.MaskFrameInPlace(frame)) }

// CompileMessage returns a frame for SendBytes.
func CompileMessage(m protocol.Message) []byte {
	text, _ := protocol.Marshal(m) // all raw JSON in it has been decoded once
	return compileFrame(ws.NewTextFrame(text))
}

// Send queues a message.
func (s *Socket) Send(m protocol.Message) { s.SendBytes(CompileMessage(m)) }

// SendFrame masks a frame, and queues it.
func (s *Socket) SendFrame(frame ws.Frame) { s.SendBytes(compileFrame(frame)) }

// SendBytes leaves the writing to a goroutine that lives only while there is something to write, so that a node that
// holds one socket back holds up no other.
func (s *Socket) SendBytes(frame []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent, s.backlog = append(s.unsent, frame), s.backlog+len(frame); s.backlog > maxUnsent {
		s.Close()
	}
	if !s.sending {
		s.sending = true
		go s.flush()
	}
}

// flush leaves a failure for the reader to find, which may first get the node's error.
func (s *Socket) flush() {
	for {
		s.mu.Lock()
		frames := s.unsent
		s.unsent, s.backlog, s.sending = nil, 0, frames != nil
		s.mu.Unlock()
		if frames == nil {
			return
		}
		_, _ = frames.WriteTo(s.Conn)
	}
}

// Close ends the connection without a goodbye.
func (s *Socket) Close() { _ = s.Conn.Close() }
