package gateway

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/sys/clock"
)

// simulated runs a test on a network in memory, and on a clock that moves only while every goroutine waits. Such a test
// can use the real timeouts, and assert exactly when something happens. It cannot be parallel, as it moves the process's start.
//
// The node reads and writes as it does on systems other than Linux. Tests of the poller and of TLS use real sockets.
func simulated(t *testing.T, test func(*testing.T, *rig), tune ...func(*Config)) {
	undo := func() {}
	defer func() { undo() }()
	synctest.Test(t, func(t *testing.T) {
		undo = clock.Simulate(time.Now().Add(-time.Hour))
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for goroutines that end at their next timer
		network := &memoryListener{conns: make(chan net.Conn, 4096), closed: make(chan struct{})}
		defaults := func(cfg *Config) { cfg.portable = true }
		r := startRig(t, network, append([]func(*Config){defaults}, tune...))
		r.dialTCP = network.dial
		test(t, r)
	})
}

// elapsed returns how long a step takes.
func elapsed(step func()) time.Duration {
	began := time.Now()
	step()
	return time.Since(began)
}

var loopback = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}

type memoryListener struct {
	conns  chan net.Conn // its capacity is the backlog
	closed chan struct{}
	once   sync.Once
}

func (l *memoryListener) dial() (net.Conn, error) {
	there, back := newPipe(), newPipe()
	l.conns <- &memoryConn{in: there, out: back}
	return &memoryConn{in: back, out: there}, nil
}

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Addr() net.Addr { return loopback }

func (l *memoryListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

// pipe is one direction of a connection. Unlike net.Pipe it has a buffer, and can be closed by itself, as in TCP.
type pipe struct {
	mu                          sync.Mutex
	changed                     sync.Cond
	buffer                      bytes.Buffer
	readerGone, writerGone      bool
	readDeadline, writeDeadline time.Time
}

const pipeBytes = 256 << 10

func newPipe() *pipe {
	p := new(pipe)
	p.changed.L = &p.mu
	return p
}

func (p *pipe) change(change func()) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.changed.Broadcast()
	return nil
}

// await waits, with the lock held, until ready holds or the deadline has passed.
func (p *pipe) await(deadline *time.Time, ready func() bool) error {
	for deadline.IsZero() || time.Now().Before(*deadline) {
		if ready() {
			return nil
		}
		if deadline.IsZero() {
			p.changed.Wait()
			continue
		}
		timer := time.AfterFunc(time.Until(*deadline), func() { _ = p.change(func() {}) })
		p.changed.Wait()
		timer.Stop()
	}
	return os.ErrDeadlineExceeded
}

type memoryConn struct{ in, out *pipe }

func (c *memoryConn) Read(into []byte) (n int, err error) {
	p := c.in
	_ = p.change(func() {
		if err = p.await(&p.readDeadline, func() bool { return p.buffer.Len() > 0 || p.readerGone || p.writerGone }); err != nil {
			return
		} else if p.readerGone {
			err = net.ErrClosed
		} else {
			n, err = p.buffer.Read(into)
		}
	})
	return n, err
}

func (c *memoryConn) Write(data []byte) (n int, err error) {
	p := c.out
	for n < len(data) && err == nil {
		_ = p.change(func() {
			err = p.await(&p.writeDeadline, func() bool { return p.buffer.Len() < pipeBytes || p.readerGone || p.writerGone })
			if p.readerGone || p.writerGone {
				err = io.ErrClosedPipe
			} else if err == nil {
				more, _ := p.buffer.Write(data[n:min(len(data), n+pipeBytes-p.buffer.Len())])
				n += more
			}
		})
	}
	return n, err
}

func (c *memoryConn) CloseWrite() error { return c.out.change(func() { c.out.writerGone = true }) }

func (c *memoryConn) Close() error {
	return errors.Join(c.CloseWrite(), c.in.change(func() { c.in.readerGone = true }))
}

func (c *memoryConn) SetReadDeadline(t time.Time) error {
	return c.in.change(func() { c.in.readDeadline = t })
}

func (c *memoryConn) SetWriteDeadline(t time.Time) error {
	return c.out.change(func() { c.out.writeDeadline = t })
}

func (c *memoryConn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *memoryConn) LocalAddr() net.Addr                   { return loopback }
func (c *memoryConn) RemoteAddr() net.Addr                  { return loopback }
func (c *memoryConn) SetLinger(int) error                   { return nil }
func (c *memoryConn) SyscallConn() (syscall.RawConn, error) { return nil, errors.ErrUnsupported }
