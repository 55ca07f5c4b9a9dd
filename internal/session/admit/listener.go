package admit

import (
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/levada-sync/levada/protocol"
)

const (
	// framesForArrival is about what a connection costs the link besides its frames, which are paced like any others: the
	// handshakes of TCP, TLS and WebSocket, their acknowledgements, and the close. One that gets no further than the
	// door costs framesForDial.
	framesForArrival, framesForDial = 8, 3
	// leastFreeShare of the link goes to arrivals even when the clients that are there use it all.
	leastFreeShare = 0.25
	arrivalSlack   = 100 * time.Millisecond
	// A dial may wait in the backlog for backlogTime, which leaves it time for its handshake's turn. One that does not fit is
	// ignored, and asks again only after one, two or four seconds.
	backlogTime = protocol.DialTime / 3

	// Go shares its cores equally among the goroutines that can run, so thousands at once would keep heartbeats and ticks
	// waiting for seconds. Whatever starts them does so in batches, and then goes to the back of the queue. The rest
	// wait in the kernel.
	acceptBatch = 32
)

// Link returns how many frames a second the node's link carries, and the share of that which its clients use.
type Link func() (frames, used float64)

// pacedListener takes connections no faster than the link has room for them. Otherwise the clients of a dead machine
// crowd out the heartbeats of those that are here, which then leave and come back too, until nobody is served.
//
// Its backlog is short. The kernel ignores those that do not fit, which costs nothing; in a long one, each would be
// taken only after its client had given up. One goroutine calls Accept.
type pacedListener struct {
	net.Listener
	link  Link
	paced func() // is told of each wait

	letIn atomic.Int64 // the connections that have got further, and have yet to be paid for

	paidTo   time.Time
	sized    time.Time // when the backlog was
	accepted int
}

func (l *pacedListener) Accept() (net.Conn, error) {
	if wait := time.Until(l.paidTo); wait > 0 {
		l.paced()
		time.Sleep(wait)
	}
	l.accepted++
	if l.accepted%acceptBatch == 0 {
		runtime.Gosched()
	}
	conn, err := l.Listener.Accept()
	if err != nil || IsLoopback(conn) { // which crosses no link
		return conn, err
	}
	rate, crowding := l.link()
	now := time.Now()
	if earliest := now.Add(-arrivalSlack); l.paidTo.Before(earliest) {
		l.paidTo = earliest
	}
	free := max(1-crowding, leastFreeShare)
	frame := float64(time.Second) / (rate * free)
	each := time.Duration(framesForArrival * frame)
	owed := framesForDial + (framesForArrival-framesForDial)*l.letIn.Swap(0)
	l.paidTo = l.paidTo.Add(time.Duration(float64(owed) * frame))
	if now.Sub(l.sized) >= backlogTime/10 {
		l.sized = now
		l.setBacklog(max(int(backlogTime/each), 128))
	}
	return conn, nil
}

// noteLetIn has a connection's handshakes paid for. Any goroutine may call it.
func (l *pacedListener) noteLetIn(conn net.Conn) {
	if !IsLoopback(conn) {
		l.letIn.Add(1)
	}
}

func (l *pacedListener) setBacklog(length int) {
	if socket, ok := l.Listener.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = syscall.Listen(int(fd), length) }) // the long one still works
		}
	}
}

// IsLoopback reports whether a connection crosses no link.
func IsLoopback(conn net.Conn) bool {
	peer, _ := conn.RemoteAddr().(*net.TCPAddr)
	return peer != nil && peer.IP.IsLoopback()
}
