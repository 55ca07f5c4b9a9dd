package gateway

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/levada-sync/levada/internal/session/admit"
)

// maxReplyBytes bounds what TLS may write by itself between two of our writes, such as answers to key updates.
const maxReplyBytes = 4 << 10

var errTooManyReplies = errors.New("the client asks TLS for more answers than it is sent frames")

// tlsListener puts TLS over each connection, with a tlsTransport between the two.
type tlsListener struct {
	net.Listener
	config   *tls.Config
	line     *admit.Handshakes
	counters *counters
}

func newTLSListener(l net.Listener, config *tls.Config, line *admit.Handshakes, c *counters) *tlsListener {
	secure := &tlsListener{Listener: l, config: config.Clone(), line: line, counters: c}
	secure.config.NextProtos = []string{"http/1.1"}  // an HTTP/2 connection cannot be taken over
	secure.config.DynamicRecordSizingDisabled = true // a part of a frame is of no use to a client
	secure.config.GetConfigForClient = secure.takeTurn
	return secure
}

func (l *tlsListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &tlsTransport{Conn: conn, listener: l}
	c.conn = tls.Server(c, l.config)
	return c.conn, nil
}

// takeTurn is called when a client's first message has been read, and before anything is computed for it. It passes
// over a client that has given up meanwhile, or a node that fell behind would spend all its time on those.
func (l *tlsListener) takeTurn(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c := hello.Conn.(*tlsTransport)
	peer, _ := c.RemoteAddr().(*net.TCPAddr)
	hasTurn := l.line.TakeTurn(admit.NetworkOf(peer.AddrPort().Addr().Unmap()))
	if c.hasTurn.Store(hasTurn); !hasTurn || peerHasClosed(c.Conn.(*admit.Conn)) {
		l.counters.handshakesSkipped.Add(1)
		return nil, errGone
	}
	return nil, nil
}

// tlsTransport is what crypto/tls takes for its network connection. Until the upgrade it only passes bytes on. From
// then on it never blocks: TLS writes into a buffer, and reads only what has already come. TLS then merely transforms
// bytes, and its socket is polled, and written by the senders, like any other.
type tlsTransport struct {
	net.Conn
	conn *tls.Conn

	listener *tlsListener
	hasTurn  atomic.Bool // its handshake has one of the line's turns

	detached   bool
	descriptor uintptr           // during a call of open
	lent       *[inputBytes]byte // from readBuffers, while TLS may have input in it

	mu      sync.Mutex // reading can make TLS write
	sealed  *frames
	sealing bool
}

// tlsTransportOf returns nil if the connection has no TLS.
func tlsTransportOf(conn net.Conn) *tlsTransport {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn().(*tlsTransport)
	}
	return nil
}

// endTurn comes before each read or write of a handshake, so that no turn is spent on waiting for a client.
func (c *tlsTransport) endTurn() {
	if c.hasTurn.Swap(false) {
		c.listener.line.EndTurn()
	}
}

func (c *tlsTransport) Close() error {
	c.endTurn()
	return c.Conn.Close()
}

// open is like readNow. TLS reads ahead, so only a false result shows that nothing more has come.
func (c *tlsTransport) open(fd uintptr, buffer []byte) (n int, ready bool) {
	c.descriptor = fd
	c.lendReadBuffer()
	n, err := c.conn.Read(buffer)
	if ready = n > 0 || err != syscall.EAGAIN; !ready {
		c.releaseReadBuffers()
	}
	return n, ready
}

// Read fails with EAGAIN if nothing has come. TLS takes that for a timeout, and can go on later.
func (c *tlsTransport) Read(into []byte) (int, error) {
	if !c.detached {
		c.endTurn()
		return c.Conn.Read(into)
	}
	switch n, ready := readNow(c.descriptor, into); {
	case !ready:
		return 0, syscall.EAGAIN
	case n == 0:
		return 0, net.ErrClosed
	default:
		return n, nil
	}
}

// seal exchanges frames for their records, or for nil if TLS has failed. Only the socket's writer may call it.
func (c *tlsTransport) seal(plain *frames) *frames {
	defer plain.release()
	c.mu.Lock()
	c.sealed, c.sealing = c.sealed.withRoom(len(plain.bytes)+len(plain.bytes)/512+32), true
	c.mu.Unlock()

	_, err := c.conn.Write(plain.bytes)

	c.mu.Lock()
	defer c.mu.Unlock()
	sealed := c.sealed
	c.sealed, c.sealing = nil, false
	if err != nil {
		return nil
	}
	return sealed
}

func (c *tlsTransport) Write(record []byte) (int, error) {
	if !c.detached {
		c.endTurn()
		return c.Conn.Write(record)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sealed = c.sealed.withRoom(len(record))
	if !c.sealing && len(c.sealed.bytes) > maxReplyBytes {
		return 0, errTooManyReplies
	}
	c.sealed.bytes = append(c.sealed.bytes, record...)
	return len(record), nil
}

// tcpOf returns what is under a connection that a listener accepted.
func tcpOf(conn net.Conn) *admit.Conn {
	if c := tlsTransportOf(conn); c != nil {
		conn = c.Conn
	}
	return conn.(*admit.Conn)
}
