package admit

import (
	"container/list"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// MaxUnauthenticated bounds the connections that have not shown a token yet. As many again may be within the process.
const MaxUnauthenticated = 4096

// Conns counts connections, so that the process never runs out of files. A connection is unauthenticated until it
// has shown a good token. When there is no room, the oldest unauthenticated connection is closed, so connections that
// stay silent cannot keep clients out. Before that, a connection that is idle between HTTP requests is closed, or else
// a dial that waits at the door, which has cost nothing yet.
type Conns struct {
	// Yield, if set, closes a connection that can be spared, and reports whether there was one. It is set before the first comes.
	Yield func() bool
	// ShedDial, likewise, is that of the Controller.
	ShedDial func(waited time.Duration) bool

	limit    int
	patience time.Duration
	freed    chan struct{} // signalled when there may be room
	probers  probers
	gaveUp   atomic.Int64 // dials that were closed at the door

	mu              sync.Mutex
	open            map[*Conn]struct{}
	unauthenticated list.List                 // of *Conn, oldest first
	idle            list.List                 // likewise
	inProcess       int                       // of the open, which take no file
	strangers       map[netip.Addr]*list.List // those of them that have shown no token, oldest first
	strangerCount   int
	evicted         int64
	pacedAt         time.Time // when the link last had no room for another
}

// NewConns takes the most connections, and how long one may be without a token before it is closed for room.
func NewConns(limit int, patience time.Duration) *Conns {
	return &Conns{
		limit: limit, patience: patience, freed: make(chan struct{}, 1),
		open: map[*Conn]struct{}{}, strangers: map[netip.Addr]*list.List{},
		probers: probers{known: map[netip.Addr][]prober{}},
	}
}

// makeRoom returns 0 if there is room for one more connection, and otherwise how long to wait before asking again.
func (l *Conns) makeRoom() time.Duration {
	if open, _, _ := l.Counts(); int(open) >= l.limit && l.Yield != nil {
		l.Yield()
	}
	l.mu.Lock()
	full := len(l.open)-l.inProcess >= l.limit
	if !full && l.unauthenticated.Len() < MaxUnauthenticated {
		l.mu.Unlock()
		return 0
	}
	if front := l.idle.Front(); full && front != nil {
		l.mu.Unlock()
		_ = front.Value.(*Conn).Close()
		return l.makeRoom()
	}
	if l.mu.Unlock(); full && l.ShedDial != nil && l.ShedDial(l.patience) {
		return 0
	}
	l.mu.Lock()
	wait := l.patience
	var oldest *Conn
	if front := l.unauthenticated.Front(); front != nil {
		oldest = front.Value.(*Conn)
		wait -= time.Since(oldest.accepted)
	}
	if wait > 0 {
		l.mu.Unlock()
		return min(wait, l.patience/8) // a dial at the door may be old enough sooner
	}
	l.evicted++
	l.mu.Unlock()
	_ = oldest.Close()
	return 0
}

func (l *Conns) enter(conn Stream) *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.add(&Conn{Stream: conn})
	c.pending = l.unauthenticated.PushBack(c)
	return c
}

// awaitToken counts a dial that has been let in as unauthenticated again, from now.
func (l *Conns) awaitToken(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, open := l.open[c]; open {
		c.accepted, c.pending = time.Now(), l.unauthenticated.PushBack(c)
	}
}

// GaveUp returns how many dials have left the door without a turn.
func (l *Conns) GaveUp() int64 { return l.gaveUp.Load() }

// add is called with the lock.
func (l *Conns) add(c *Conn) *Conn {
	c.limiter, c.accepted = l, time.Now()
	l.open[c] = struct{}{}
	if c.inProcess {
		l.inProcess++
	}
	return c
}

// EnterKnown counts a connection that takes no file, and whose client has been identified.
func (l *Conns) EnterKnown(conn Stream) *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.add(&Conn{Stream: conn, inProcess: true})
}

// EnterStranger counts a connection that takes no file, and has shown no token. One request makes such a connection, so
// they have room of their own, and are no crowd. It returns nil if the address's network has had its share of that
// room.
func (l *Conns) EnterStranger(conn Stream, from netip.Addr) *Conn {
	const share = 8 // a network may have this part of what the others leave
	network := NetworkOf(from)
	l.mu.Lock()
	own := l.strangers[network]
	if own == nil {
		own = new(list.List)
	}
	var oldest *Conn
	if own.Len()*(share-1) >= MaxUnauthenticated-l.strangerCount {
		if oldest = l.strangerToClose(own); oldest == nil {
			l.mu.Unlock()
			return nil
		}
		l.evicted++
		l.forget(oldest)
	}
	c := l.add(&Conn{Stream: conn, inProcess: true, network: network})
	c.pending, l.strangers[network], l.strangerCount = own.PushBack(c), own, l.strangerCount+1
	if oldest != nil {
		defer oldest.Close()
	}
	l.mu.Unlock()
	return c
}

// strangerToClose returns one whose place a network may have, or nil: its own that is late, or else one of a network
// that has more. It is called with the lock.
func (l *Conns) strangerToClose(own *list.List) *Conn {
	if front := own.Front(); front != nil && time.Since(front.Value.(*Conn).accepted) >= l.patience {
		return front.Value.(*Conn)
	}
	for _, other := range l.strangers {
		oldest := other.Front().Value.(*Conn)
		if other.Len() > own.Len()+1 || own.Len() == 0 && time.Since(oldest.accepted) >= l.patience {
			return oldest
		}
	}
	return nil
}

// dequeue takes a connection out of the list that has it, if any. It is called with the lock.
func (l *Conns) dequeue(c *Conn) {
	switch {
	case c.pending == nil:
	case c.inProcess:
		own := l.strangers[c.network]
		if own.Remove(c.pending); own.Len() == 0 {
			delete(l.strangers, c.network)
		}
		l.strangerCount--
	default:
		l.unauthenticated.Remove(c.pending) // a list ignores another's element
		l.idle.Remove(c.pending)
	}
	c.pending = nil
}

// MarkIdle has a connection that was authenticated closed first when files run short, until it is authenticated again.
func (l *Conns) MarkIdle(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, open := l.open[c]; open && c.pending == nil {
		c.pending = l.idle.PushBack(c)
		l.signal()
	}
}

// Authenticated reports whether a connection has shown a good token, and is still open.
func (l *Conns) Authenticated(c *Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, open := l.open[c]
	return open && c.pending == nil
}

// MarkAuthenticated spares a connection from being closed to make room.
func (l *Conns) MarkAuthenticated(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dequeue(c)
	l.signal()
}

func (l *Conns) signal() {
	select {
	case l.freed <- struct{}{}:
	default:
	}
}

// CloseAll closes every connection.
func (l *Conns) CloseAll() {
	l.mu.Lock()
	all := slices.Collect(maps.Keys(l.open))
	l.mu.Unlock()
	for _, c := range all {
		_ = c.Close()
	}
}

// Counts returns how many connections are open, how many of those have shown no token, and how many were closed for room.
func (l *Conns) Counts() (connections, unauthenticated, evicted int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int64(len(l.open) - l.inProcess), int64(l.unauthenticated.Len() + l.strangerCount), l.evicted
}

// HasCrowd reports whether far more connections have just come than do at ordinary times, or are waiting in the kernel.
// Those that stay silent soon cease to count.
func (l *Conns) HasCrowd() bool {
	const lately = 500 * time.Millisecond
	l.mu.Lock()
	defer l.mu.Unlock()
	place := l.unauthenticated.Back()
	for i := 0; i < crowd && place != nil; i++ {
		place = place.Prev()
	}
	return place != nil && time.Since(place.Value.(*Conn).accepted) < lately || time.Since(l.pacedAt) < lately
}

func (l *Conns) notePaced() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pacedAt = time.Now()
}

// Stream is what the gateway needs of a *net.TCPConn. Tests on a simulated clock have one in memory.
type Stream interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error
}

// Conn is a connection that Conns counts.
type Conn struct {
	Stream
	limiter   *Conns
	accepted  time.Time
	pending   *list.Element // its place in one of the limiter's lists, or nil; guarded by limiter.mu
	inProcess bool
	// Waited says that it came by the door, and did not pass that.
	Waited  bool
	unread  uint8 // of the opening
	opening opening
	network netip.Addr
}

// Network returns the one with which the connection shares the turns for handshakes. Probes have one of their own.
func (c *Conn) Network() netip.Addr {
	if !c.Waited {
		return netip.Addr{}
	}
	return c.network
}

// Read begins with what the door has read.
func (c *Conn) Read(into []byte) (int, error) {
	if c.unread == 0 {
		return c.Stream.Read(into)
	}
	n := copy(into, c.opening[len(c.opening)-int(c.unread):])
	c.unread -= uint8(n)
	return n, nil
}

// Close also frees the connection's place.
func (c *Conn) Close() error {
	err := c.Stream.Close()
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	c.limiter.forget(c)
	return err
}

// forget is called with the lock.
func (l *Conns) forget(c *Conn) {
	if _, open := l.open[c]; open && c.inProcess {
		l.inProcess--
	}
	delete(l.open, c)
	l.dequeue(c)
	l.signal()
}

// listener leaves connections in the kernel's backlog while Conns has no room.
type listener struct {
	net.Listener
	limiter *Conns
	closed  <-chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	tcp, ok := conn.(Stream)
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
