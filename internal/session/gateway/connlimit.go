package gateway

import (
	"container/list"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// connLimiter counts connections, so that the process never runs out of files. A connection is unauthenticated until it
// has shown a good token. When there is no room, the oldest unauthenticated connection is closed, so connections that
// stay silent cannot keep clients out.
type connLimiter struct {
	limit    int
	patience time.Duration
	freed    chan struct{} // signalled when there may be room

	mu              sync.Mutex
	open            map[*tcpConn]struct{}
	unauthenticated list.List // of *tcpConn, oldest first
	evicted         int64
}

func newConnLimiter(limit int, patience time.Duration) *connLimiter {
	return &connLimiter{limit: limit, patience: patience, freed: make(chan struct{}, 1), open: map[*tcpConn]struct{}{}}
}

// makeRoom returns 0 if there is room for one more connection, and otherwise how long to wait before asking again.
func (l *connLimiter) makeRoom() time.Duration {
	l.mu.Lock()
	if len(l.open) < l.limit && l.unauthenticated.Len() < maxUnauthenticated {
		l.mu.Unlock()
		return 0
	}
	wait := l.patience
	var oldest *tcpConn
	if front := l.unauthenticated.Front(); front != nil {
		oldest = front.Value.(*tcpConn)
		wait -= time.Since(oldest.accepted)
	}
	if wait > 0 {
		l.mu.Unlock()
		return wait
	}
	l.evicted++
	l.mu.Unlock()
	_ = oldest.Close()
	return 0
}

func (l *connLimiter) enter(conn stream) *tcpConn {
	c := &tcpConn{stream: conn, limiter: l, accepted: time.Now()}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[c] = struct{}{}
	c.pending = l.unauthenticated.PushBack(c)
	return c
}

// markAuthenticated spares a connection from being closed to make room.
func (l *connLimiter) markAuthenticated(c *tcpConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.pending != nil {
		l.unauthenticated.Remove(c.pending)
		c.pending = nil
	}
	select {
	case l.freed <- struct{}{}:
	default:
	}
}

func (l *connLimiter) closeAll() {
	l.mu.Lock()
	all := slices.Collect(maps.Keys(l.open))
	l.mu.Unlock()
	for _, c := range all {
		_ = c.Close()
	}
}

func (l *connLimiter) counts() (connections, unauthenticated, evicted int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int64(len(l.open)), int64(l.unauthenticated.Len()), l.evicted
}

// stream is what the gateway needs of a *net.TCPConn. Tests on a simulated clock have one in memory.
type stream interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error
}

// tcpConn is a connection that the connLimiter counts.
type tcpConn struct {
	stream
	limiter  *connLimiter
	accepted time.Time
	pending  *list.Element // its place in limiter.unauthenticated, or nil; guarded by limiter.mu
}

func (c *tcpConn) Close() error {
	err := c.stream.Close()
	c.limiter.mu.Lock()
	delete(c.limiter.open, c)
	c.limiter.mu.Unlock()
	c.limiter.markAuthenticated(c)
	return err
}

// tcpOf returns what is under a connection that a listener accepted.
func tcpOf(conn net.Conn) *tcpConn {
	if c := tlsTransportOf(conn); c != nil {
		conn = c.Conn
	}
	return conn.(*tcpConn)
}

// listener leaves connections in the kernel's backlog while the connLimiter has no room.
type listener struct {
	net.Listener
	limiter *connLimiter
	closed  <-chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	tcp, ok := conn.(stream)
	if !ok {
		_ = conn.Close()
		return nil, fmt.Errorf("clients must connect over TCP, not %s", l.Addr().Network())
	}
	for wait := l.limiter.makeRoom(); wait > 0; wait = l.limiter.makeRoom() {
		select {
		case <-l.limiter.freed:
		case <-time.After(wait):
		case <-l.closed:
			_ = conn.Close()
			return nil, net.ErrClosed
		}
	}
	return l.limiter.enter(tcp), nil
}
