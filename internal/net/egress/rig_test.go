package egress

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"
)

// sink is a connection that takes everything, and counts its writes.
type sink struct {
	net.Conn
	writes *sync.WaitGroup
}

func (c sink) Write(bytes []byte) (int, error)           { c.writes.Done(); return len(bytes), nil }
func (sink) RemoteAddr() net.Addr                        { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }
func (sink) SetWriteDeadline(time.Time) error            { return nil }
func (sink) SyscallConn() (syscall.RawConn, error)       { return nil, errors.ErrUnsupported }
func (sink) CloseWrite() error                           { return nil }
func (sink) SetLinger(int) error                         { return nil }
func (sink) Closed()                                     {}
func (sink) Review()                                     {}
func (sink) MayRest(time.Duration) (time.Duration, bool) { return 0, false }

func newOutbox(t *testing.T, mostWrites int) *Outbox {
	o := New(Config{MostWrites: mostWrites})
	t.Cleanup(o.Stop)
	return o
}

// sendToNew sends a patch to each of so many new sockets, and waits until all have been written.
func sendToNew(o *Outbox, sockets int) {
	c := sink{writes: new(sync.WaitGroup)}
	c.writes.Add(sockets)
	for range sockets {
		s := new(Socket)
		s.Init(c, o, c)
		s.SendPatch([]byte("hot"), false)
	}
	c.writes.Wait()
}
