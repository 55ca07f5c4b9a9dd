// Package wire is a client's connection after its upgrade: WebSocket frames, TLS, and the system calls that read and
// write it without blocking, and so without a goroutine.
//
// It decides nothing. A Conn has one reader and one writer at a time, and its owner sees to that. Any goroutine may ask
// the kernel about it, or set its deadlines.
package wire

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/unread"
)

const (
	// ReadBytes take a usual message in one read.
	ReadBytes      = 4 << 10
	writeChunk     = 32 << 10
	maxLingerBytes = 3 << 20 // that a client may still send after the last message; more than the longest write
)

// Stream is what a Conn needs of a *net.TCPConn. Tests on a simulated clock have one in memory.
type Stream interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error
}

// Waker is told that a connection has input. It must not block.
type Waker interface{ Wake() }

// Conn is one connection.
type Conn struct {
	raw       syscall.RawConn // nil if every read and write must go through conn
	tls       *tlsTransport   // if there is TLS as well as raw
	footprint footprint

	conn       net.Conn // below TLS, if that is in tls
	tcp        Stream
	descriptor int32 // guarded by Poller.mu
}

// Init takes over a Stream, or what Secure has made of one. Unless direct is set, every read and write may block.
func (s *Conn) Init(conn net.Conn, direct bool) {
	s.conn, s.tcp = conn, Under(conn).(Stream)
	if direct {
		s.raw = prepare(s.tcp)
	}
	if secure, ok := conn.(*tls.Conn); ok && s.raw != nil {
		s.conn, s.tls = s.tcp, secure.NetConn().(*tlsTransport)
		s.tls.detached = true
		s.tls.forgetHandshake()
	}
	s.footprint = footprintOf(s)
}

// TCP returns the connection below TLS.
func (s *Conn) TCP() Stream { return s.tcp }

// Raw returns the way to ReadNow, or nil if only Read will do.
func (s *Conn) Raw() syscall.RawConn { return s.raw }

// Read blocks. It is for a connection without Raw.
func (s *Conn) Read(into []byte) (int, error) { return s.conn.Read(into) }

// ReadNow reads what has come, within a call of Raw. At the end of the input it returns 0 and true.
func (s *Conn) ReadNow(fd uintptr, into []byte) (n int, ready bool) {
	if s.tls != nil {
		return s.tls.open(fd, into)
	}
	return readNow(fd, into)
}

// EndReading is the reader's last call. It gives back the buffer that TLS may still have.
func (s *Conn) EndReading() {
	if s.tls != nil && s.tls.lent != nil {
		s.tls.dropReadBuffers()
	}
}

// InputWaits reports whether the kernel has bytes that nobody has read.
func (s *Conn) InputWaits() bool { return unread.Waits(s.tcp) }

// Fetch brings what a write will read into the processor's cache.
func (s *Conn) Fetch() { mapped.Fetch(s.footprint[:]...) }

// Writer makes writes that neither block nor allocate. It belongs to one goroutine.
type Writer struct {
	bytes   []byte
	written int
	call    func(fd uintptr)
}

// NewWriter returns a Writer for any connections.
func NewWriter() *Writer {
	w := new(Writer)
	w.call = func(fd uintptr) { w.written = sendNow(fd, w.bytes) }
	return w
}

// Write takes over the frames. It returns what the connection did not take at once, which must go to WriteRest, or nil.
func (w *Writer) Write(s *Conn, f *Frames) (rest *Frames, err error) {
	if s.raw == nil {
		return f, nil
	}
	if s.tls != nil {
		if f = s.tls.seal(f); f == nil {
			return nil, net.ErrClosed
		}
	}
	w.bytes, w.written = f.bytes, 0
	_ = s.raw.Control(w.call) // if the connection has failed, the write of the rest says how
	if w.bytes = nil; w.written < len(f.bytes) {
		f.written = w.written
		return f, nil
	}
	f.Release()
	return nil, nil
}

// WriteRest blocks. It gives the client patience for each chunk, and calls took after each.
func (s *Conn) WriteRest(f *Frames, patience time.Duration, took func()) (err error) {
	defer f.Release()
	for rest, n := f.bytes[f.written:], 0; len(rest) > 0 && err == nil; rest = rest[n:] {
		_ = s.conn.SetWriteDeadline(time.Now().Add(patience))
		n, err = s.conn.Write(rest[:min(len(rest), writeChunk)])
		took()
	}
	_ = s.conn.SetWriteDeadline(time.Time{})
	return err
}

// HangUp frees the connection, once the last frame has been flushed. It first reads until the client hangs up, because
// closing with unread input resets the connection, and the client may then lose the message that says why.
func (s *Conn) HangUp(flushed <-chan struct{}, linger time.Duration) {
	defer s.tcp.Close()
	select {
	case <-flushed:
		_ = s.tcp.CloseWrite()
		_ = s.tcp.SetReadDeadline(time.Now().Add(linger))
		if _, err := io.CopyN(io.Discard, s.tcp, maxLingerBytes); errors.Is(err, io.EOF) {
			return
		}
	case <-time.After(linger):
	}
	_ = s.tcp.SetLinger(0) // or the kernel would go on keeping what the client does not read
}
