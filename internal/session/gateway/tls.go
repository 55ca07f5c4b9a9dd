package gateway

import (
	"crypto/tls"
	"net"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/session/admit"

	"github.com/levada-sync/levada/internal/net/wire"
	"github.com/levada-sync/levada/internal/sys/stack"
)

// tlsListener puts TLS over each connection.
type tlsListener struct {
	net.Listener
	config   *tls.Config
	queue    *admit.Controller
	counters *counters
}

func newTLSListener(l net.Listener, config *tls.Config, queue *admit.Controller, c *counters) *tlsListener {
	secure := &tlsListener{Listener: l, config: config.Clone(), queue: queue, counters: c}
	secure.config.NextProtos = []string{"h2", "http/1.1"}
	secure.config.DynamicRecordSizingDisabled = true // a part of a frame is of no use to a client
	secure.config.GetConfigForClient = secure.takeTurn
	return secure
}

func (l *tlsListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return wire.Secure(&handshaking{Stream: conn.(wire.Stream), queue: l.queue}, l.config), nil
}

// handshaking is a connection below TLS. Its handshake gives up its turn before each read or write, so that no turn is
// spent on waiting for a client.
type handshaking struct {
	wire.Stream
	queue   *admit.Controller
	hasTurn atomic.Bool
}

func (c *handshaking) endTurn() {
	if c.hasTurn.Swap(false) {
		c.queue.EndHandshake()
	}
}

func (c *handshaking) Read(into []byte) (int, error) {
	c.endTurn()
	return c.Stream.Read(into)
}

func (c *handshaking) Write(record []byte) (int, error) {
	c.endTurn()
	return c.Stream.Write(record)
}

func (c *handshaking) Close() error {
	c.endTurn()
	return c.Stream.Close()
}

// takeTurn is called when a client's first message has been read, and before anything is computed for it. It passes
// over a client that has given up meanwhile, or a node that fell behind would spend all its time on those.
func (l *tlsListener) takeTurn(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c := wire.Under(hello.Conn).(*handshaking)
	hasTurn := l.queue.Handshake(tcpOf(c).Network())
	if c.hasTurn.Store(hasTurn); !hasTurn || wire.PeerHasClosed(c) {
		l.counters.handshakesSkipped.Add(1)
		return nil, errGone
	}
	stack.Grow()
	return nil, nil
}

// tcpOf returns what is under a connection that a listener accepted.
func tcpOf(conn net.Conn) *admit.Conn {
	conn = wire.Under(conn)
	if c, ok := conn.(*handshaking); ok {
		conn = c.Stream
	}
	return conn.(*admit.Conn)
}
