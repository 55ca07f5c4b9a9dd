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

// door counts connections, so that the process never runs out of files. A connection is a stranger until it has shown
// a token. When there is no room, the oldest stranger is closed: one that stays silent cannot keep others out.
type door struct {
	limit    int
	patience time.Duration
	freed    chan struct{} // signalled when there may be room

	mu        sync.Mutex
	open      map[*tcpConn]struct{}
	strangers list.List // of *tcpConn, oldest first
	evicted   int64
}

func newDoor(limit int, patience time.Duration) *door {
	return &door{limit: limit, patience: patience, freed: make(chan struct{}, 1), open: map[*tcpConn]struct{}{}}
}

// makeRoom returns 0 if there is room for one more stranger, and otherwise how long to wait before asking again.
func (d *door) makeRoom() time.Duration {
	d.mu.Lock()
	if len(d.open) < d.limit && d.strangers.Len() < maxStrangers {
		d.mu.Unlock()
		return 0
	}
	wait := d.patience
	var oldest *tcpConn
	if front := d.strangers.Front(); front != nil {
		oldest = front.Value.(*tcpConn)
		wait -= time.Since(oldest.accepted)
	}
	if wait > 0 {
		d.mu.Unlock()
		return wait
	}
	d.evicted++
	d.mu.Unlock()
	_ = oldest.Close()
	return 0
}

func (d *door) enter(conn stream) *tcpConn {
	c := &tcpConn{stream: conn, door: d, accepted: time.Now()}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open[c] = struct{}{}
	c.stranger = d.strangers.PushBack(c)
	return c
}

// know ends a connection's time as a stranger.
func (d *door) know(c *tcpConn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if c.stranger != nil {
		d.strangers.Remove(c.stranger)
		c.stranger = nil
	}
	select {
	case d.freed <- struct{}{}:
	default:
	}
}

func (d *door) closeAll() {
	d.mu.Lock()
	all := slices.Collect(maps.Keys(d.open))
	d.mu.Unlock()
	for _, c := range all {
		_ = c.Close()
	}
}

func (d *door) counts() (connections, strangers, evicted int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return int64(len(d.open)), int64(d.strangers.Len()), d.evicted
}

// stream is what the gateway needs of a *net.TCPConn. Tests on a simulated clock have one in memory.
type stream interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error
}

// tcpConn is a connection that the door counts.
type tcpConn struct {
	stream
	door     *door
	accepted time.Time
	stranger *list.Element // guarded by door.mu
}

func (c *tcpConn) Close() error {
	err := c.stream.Close()
	c.door.mu.Lock()
	delete(c.door.open, c)
	c.door.mu.Unlock()
	c.door.know(c)
	return err
}

// tcpOf returns what is under a connection that a listener accepted.
func tcpOf(conn net.Conn) *tcpConn {
	if c := carrierOf(conn); c != nil {
		conn = c.Conn
	}
	return conn.(*tcpConn)
}

// listener leaves connections in the kernel's backlog while the door has no room.
type listener struct {
	net.Listener
	door   *door
	closed <-chan struct{}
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
	for wait := l.door.makeRoom(); wait > 0; wait = l.door.makeRoom() {
		select {
		case <-l.door.freed:
		case <-time.After(wait):
		case <-l.closed:
			_ = conn.Close()
			return nil, net.ErrClosed
		}
	}
	return l.door.enter(tcp), nil
}
